# Calibration beside reads

**Problem (K1890).** With a million real embeddings, a cluster that meets the peak from its first search has a high p99 for 7 to 12 s, and refuses reads if it has no reserve.
Searches run at cautious efforts, which cost up to twice the CPU, until a calibration has measured a sample of them. The slow seconds end with that calibration.

**Tried, and not kept:** start the first sample's calibration at once instead of 3 s after the previous one, and give it half of the host's processors instead of a quarter. Give a periodic one an eighth.

## Measurements

`bf603020` alternated with itself plus that change, on 32 virtual CPUs of a Zen 3, with seeds 1 to 3. The warm-up is 1 s, so that the figures include the first seconds. No run had a violation.

```sh
genpin-bench run --profile local-real --details --warm-up 1s --duration 59s --set customer_count=1000000 \
  --set vector_set=/var/tmp/vectors/minilm --set document_count=1000000 --set recall=0.95   # assistant: 39s
```

Times are seconds since the first read. † marks an invalid run, whose generator was late.

| Profile | Seed | Code | Steal, cores | Errors | p50; p99, ms | Worst second's p99 until second 13 | First searches calibrated at; in | Recall |
|---|--:|---|--:|--:|---|--:|---|--:|
| `local-real` | 1 | Unchanged | 0.05 | 0 | 2.0; 7.4 | 18 | 6.8; 3.5 | 0.971 |
| | | Changed | 1.6 | 0 | 3.4; 34 | 123 | 3.0; 2.8 | 0.967 |
| | 2 | Unchanged | 0.09 | 0 | 2.9; 113 | 311 | 9.8; 6.6 | 0.976 |
| | | Changed | 0.4 | 0 | 2.7; 885 | 1,278 | 3.3 and 7.4; 3.2 and 3.9 | 0.973 |
| | 3 | Unchanged † | 3.6 | 61,229 | 8.3; failed | Failed | 12.3; 9.1 | 0.973 |
| | | Changed † | 5.8 | 71,235 | 29; failed | Failed | 4.8 and 11.2; 4.6 and 6.1 | 0.978 |
| `assistant` | 1 | Unchanged | 0.02 | 0 | 6.3; 44 | 114 | 8.2; 4.9 | 0.996 |
| | | Changed † | 0.9 | 23,436 | 29; failed | Failed | 8.0; 7.9 | 0.998 |
| | 2 | Unchanged | 0.07 | 0 | 8.4; 459 | 1,327 | 9.0; 5.8 | 0.997 |
| | | Changed † | 4.1 | 160,833 | 573; failed | Failed | 9.1; 8.9 | 0.995 |
| | 3 | Unchanged † | 1.2 | 33,181 | 78; failed | Failed | 12.5; 9.6 | 0.995 |
| | | Changed † | 2.3 | 45,028 | 70; failed | Failed | 8.7; 8.4 | 0.997 |

The change was worse in all six pairs. It also met more steal in all six, so the runs do not prove that it harms. They show no gain.

- **Wrong guess:** that more workers would end the calibration sooner. With six instead of three, `assistant`'s took 7.9 to 8.9 s instead of 4.9 to 9.6. The hosts are saturated then, so it probably waits for them and not for its workers.
- Starting at once made two calibrations out of one in two runs of `local-real`. The first probably began before the sample of filtered searches was full.
- A periodic calibration on one worker took 11 to 15 s instead of 3 to 4. On three workers it had cost a quiet run one or two seconds with a p99 of 16 to 19 ms, so there was little to gain.
- **Wrong guess:** that the calibration's own work causes the stall. The first second was among the worst in most runs, 2 s before the unchanged code begins to calibrate.
- After second 13, the seconds of the two quiet runs had a p99 of 5 to 19 ms in `local-real`, and 11 to 39 ms in `assistant`.

## What stands in the way

The efforts must be known before the load arrives, or the first searches must risk their recall. Lower cautious efforts would break `recall` for queries that are unlike the stored vectors. The cold gateways' share of those seconds was not separated.
