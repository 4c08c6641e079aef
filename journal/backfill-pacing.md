# Backfill pacing

## Problem

Every store applies generations in order, so each admitted backfill event delays the live events behind it. The sequencer
must use at least 70% of a slow store's spare apply rate and keep live visibility under 250 ms at p99. It knows neither the
store's rate nor the live load on it; it sees only the watermark.

## Design

A window limits the backfill events in cuts above the watermark. The window is the number of events that passed the
watermark in the last T. If a cut needs L to reach the watermark, a window W delivers W·T/L in that time, so it grows
while L < T and shrinks otherwise. It cannot exceed what the stores really applied in T, and it has no gain to tune. One
chunk may always be outstanding, and 250 events/s are admitted even if the watermark stops.

## Options

A real cluster (`genpin-bench run --profile local --faults backfill`) used 99% of the spare rate with a visibility p99 of 174 and 184 ms in two runs.

The other figures are from the simulation in `sequencer/pacer_test.go`, not from a cluster: 12 shards, a cut every 5 ms, 9,000 live
events/s, chunks of 1,000. A cell is the p99 from cut to watermark in ms, and the share of the spare rate that was used.
A column gives the apply rate, and the time to the watermark when nothing is queued.

| Rule | 55k/s, 10 ms | 55k/s, 30 ms | 55k/s, 60 ms | 20k/s, 30 ms | 1M/s, 20 ms |
|---|---|---|---|---|---|
| T = 80 ms (`0a73a36`) | 114, 96% | 93, 70% | 83, 26% | 105, 91% | 91, 73% |
| T = 120 ms | 134, 97% | 130, 83% | 160, 67% | 195, 97% | 163, 86% |
| T = 80 ms, a quarter of the window per cut | 108, 99% | 108, 98% | 83, 26% | 105, 91% | 95, 99% |
| **T = 100 ms, a quarter per cut** (`cb24f0c`) | 124, 100% | 135, 99% | 116, 96% | 190, 98% | 118, 100% |
| T = 100 ms, an eighth per cut | 117, 100% | 117, 99% | 116, 98% | 190, 98% | 111, 99% |
| T = 120 ms, a quarter per cut | 140, 100% | 146, 99% | 142, 98% | 197, 99% | 143, 100% |
| T = 100 ms, a quarter per cut, one more chunk | 161, 100% | 163, 100% | 158, 99% | 288, 100% | 120, 100% |

The first version put a whole window into one cut. The watermark passes a generation only as a whole, so the stores were
idle for one feedback delay in every cycle. Limiting each cut to part of the window gained more than a longer T did. An
eighth is slightly better here, but the window would shrink whenever cuts are more than T/8 = 12.5 ms apart; a quarter
tolerates 25 ms.

## Limits

A chunk is atomic, so one that takes a shard longer than the visibility target to apply breaks that target: a slow store
needs small chunks. If the watermark needs more than T even with nothing queued, the backfill proceeds one chunk at a time.
