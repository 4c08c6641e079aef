# Publishing index definitions

**Problem.** An approximate answer is a function of the query, the visible rows and a *definition*: 7 MB of centroids for a
million rows of 384 dimensions, and about 50 MB for ten million of 768. Every replica must use the same one at the same
generation, also after a restart, a restore or a shard move, and a lease must keep the previous one.

## Where the definition lives

| Option | Why not, or why |
|---|---|
| In the cut, like the schema | Every cut, archive segment and `StoreControl` would carry or refer to tens of MB, and the sequencer's log is on the path of every append |
| In the backup location, with its digest in the log | A host could not start, and no definition could change, while the location is down. It needs its own retention and restore rules |
| As rows under ordinary keys, spread over the shards | A host would need the other shards' hosts before it could serve its own, and a cache file for restarts |
| **As rows in every document shard** | Chosen. Checkpoints, backups, the archive, restores, moves, the disk engine and the floor handle them with no new code |

The cost is one copy for each shard, in the log and in each replica: 84 MB for the million rows in 12 shards, beside 1.5 GB of
vectors. With hundreds of shards it would be worth sharing the chunks within a host. The index itself is built once for a host.

The choice of the active definition is a row too, the manifest. So activation needs nothing from the sequencer or the
coordinators: it is one transaction, and "leases keep the previous one" is the multi-version map. A first plan had a
`first_generation` in the schema and the built definitions in each host's progress report. That report is sent for every generation,
and the schema would have grown with each calibration.

The rows are written by an internal call, not by a new event. An event could be sent by any client with the `append` scope.

## One writer

The outbox writes blind, so the manifest needs a single writer that knows its current value. The controller opens a stream, which
fences its predecessor, takes a marker, and waits until its own shard has that generation. It is the backup writer of document
shard 0, a role that the coordinator already assigns with hysteresis. A definition's id is listed as unused *before* its chunks are
written, so a crash leaves no row that the manifest does not name, and no scan is needed to find garbage.

A replica that was out of sync at an activation goes on applying, and refuses searches until it has built. Waiting in the apply path
would have held back publication as soon as the replica counted as in sync. A shard that is being loaded builds before it serves,
and nothing is activated during a move, so a move never releases the only host that can search.

A restart does not train, but it builds again: 25 to 60 µs of CPU a row. With one replica, publication waits for that as it does
for the load.

## Calibration

The plan was to bisect the effort on the mean recall. That needs all trials at one generation, for longer than a lease on a large
corpus, and again for each class and target. Instead each batch of 64 queries gets a *curve* for each query: recall at every second
effort, until it has found everything. Batches use different generations, and choosing efforts is a pure function of the curves.

- An effort must reach the target by two standard errors. With 512 queries that is a mean of 0.958 for 0.95.
- That left the 5th percentile of held-out queries at 0.75 to 0.80 (first table). So at most 3% of the sampled searches may be below
  0.85.
- Filtered searches get one effort, whatever their selectivity. A host knows only its own share of the matches, and an effort that
  depended on it would make the answer depend on the placement. It is the highest that any class of selectivity, or any
  *shape* of filter (the names that it uses), needs.
- At first a filtered search always got at least the *cautious* effort, at which unfiltered queries have a third of the permitted misses.
  Random filters need no more effort than no filter, so 10% of the reads then took 45% of the search time. Dropping it as soon as one
  class had 32 samples failed `test/recall`: a class that was not sampled got 0.931, and filters by topic hid behind the random ones
  of their class. So shapes are measured apart, and the cautious effort applies until 256 searches of a kind are measured.
- Stored vectors, without their own row, are queries too. They are the only ones before the first search, and the measure of drift
  that does not depend on the traffic.
- Training is repeated when half of the rows are new or gone, or stored vectors need twice the work. Recall alone is no sufficient
  trigger: new rows that crowd into a few lists cost time and no recall.
- At first only a change of the row *count* made a calibration urgent. A tester replaced all 20,000 vectors under their ids with another
  distribution: recall was 0.23, and still so 35 s later, in a full calibration that was slow because the definition no longer fitted.
  Now each poll samples which share of the rows is newer than the calibration, and a fifth starts a quick one with 64 queries a class.
  Falling back to exact search at that point was rejected: at the peak it would turn every harmless rewrite into an overload.

## Results

`test/recall` on `minilm`, 300,000 rows in two shards on two hosts, target 0.95, beside a loop of searches none of which failed. The machine
had a load of 70 to 120 on 32 cores. A topic is the nearest of 64 rows. The definition is trained on 40 topics. *Drift* adds the
other 24 and asks only about those. *Retraction* removes all but 8. Each figure is of 400 queries that the cluster had not sampled.

```sh
GENPIN_VECTOR_SETS=PREFIX GENPIN_DOCUMENT_COUNT=300000 go test ./test/recall -v
```

With the mean as the only criterion:

| Mean (5th percentile) | First definition | Drift | Retraction |
|---|---|---|---|
| No filter, at once | exact | 0.922 (0.70) | 0.982 (0.90) |
| No filter, repaired | 0.954 (0.80) | 0.953 (0.80) | 0.946 (0.75) |
| Efforts without and with a filter | 26, 36 | 32, 40 | 28, 36 |

With the bound on the worst searches, and the cautious effort for every filter:

| Mean (5th percentile) | First definition | Drift | Retraction |
|---|---|---|---|
| No filter, at once | exact | 0.931 (0.70) | 0.988 (0.95) |
| No filter, repaired | 0.955 (0.85) | 0.969 (0.85) | 0.962 (0.85) |
| 1 document in 2 | 0.988 | 0.992 | 0.989 |
| 1 in 10 | 0.991 | 0.996 | 0.996 |
| 1 in 50 | 0.993 | 0.998 | 0.997 |
| 1 in 200 | 0.992 | 0.998 | 0.998 |
| 1 in 1,000 | 0.991 | 0.999 | 0.999 |
| 1 topic | 0.980 | 0.995 | 0.989 |
| 8 topics | 0.984 | 0.992 | 0.986 |
| Efforts without and with a filter | 27, 36 | 35, 41 | 30, 36 |
| Trained again | | no | yes |

With the final rules:

| Mean (5th percentile) | First definition | Drift | Retraction |
|---|---|---|---|
| No filter, at once | exact | 0.951 (0.80) | 0.991 (0.95) |
| No filter, repaired | 0.968 (0.90) | 0.977 (0.90) | 0.960 (0.85) |
| 1 document in 2 | 0.977 | 0.981 | 0.971 |
| 1 in 10 | 0.980 | 0.991 | 0.984 |
| 1 in 50 | 0.977 | 0.992 | 0.988 |
| 1 in 200 | 0.973 | 0.992 | 0.989 |
| 1 in 1,000 | 0.963 | 0.993 | 0.996 |
| 1 topic | **0.949** | 0.985 | 0.964 |
| 8 topics | 0.967 | 0.985 | 0.960 |
| Effort, with and without a filter | 30 | 36 | 30 |
| Seconds until settled | 12 | 18 | 50 |

Each table is one run, and a mean has a standard error of about 0.004. One figure is below the target: a shape with 40 samples is
calibrated only that precisely. The 5th percentile under a filter was 0.85 or more. Retraction *raises* the recall at first, and the training
that follows saves time. On the small synthetic set it lowered it, to 0.885.

**Under faults.** `genpin-bench` with `recall=0.9` and 5,000 documents ran the schedules `random` and `empty-disk` while a loop set the recall
to 1 and back every 7 s: 12 activations, 79,521 checked reads, no violation. A planted bug that ranks by the newest manifest, whatever the
generation, fails the simulation's tests.

**Not measured:** the p99 of reads and of visibility on a quiet machine while a definition is trained and built.

## A second training at once

Under the race detector, a test found another definition active a few seconds after the first. By reading: a definition was stamped
with the published generation, but its sample has the hosts' newest rows. If publication lagged behind a load, every row then counted as
new. It now takes the controller's applied generation if that is higher. With 20 copies of the test at once, 4 of 10 failed before the change and 0 of 10 after it.

## Filters that are not known yet

With the steeper cap, `test/recall` measured 0.941 for a filter of 1 in 10 before filters had been sampled: the cautious effort gave 0.93 there, where it had given 0.96. Unknown filters now get the effort at which
unfiltered searches have a sixth of the permitted misses, not a third. Filters are also grouped by their selectivity, in steps of 3×, because 1 in 10 hid behind 1 in 2 of the same label. In ten runs after that, no filter
was below 0.96.

The first calibration with sampled searches took 11 s on one goroutine at a million rows, and until it ends a search costs twice as much. It now runs a batch for every four processors, and rests as much longer.

## The quick calibration was a periodic overload

`carrier` rewrites a fifth of the documents every minute, so a quick calibration ran every minute. With 64 queries a class it always chose cautious efforts: 39 to 46 instead of 28 to 31 in five of five
rounds on [real machines](results-carrier.md), for the 7 to 10 s until the full one ended. A step costs about 10%, so searches took up to four times as long, although the same measurement had found a recall of 0.96 to 0.97 at the old efforts.

| Option | Verdict |
|---|---|
| Delete the quick calibration | Simplest, but after a mass change the recall would stay low for a full calibration, which grows with the rows |
| A larger share of changed rows | Another threshold, and only a longer period |
| **Keep the efforts unless the small sample's mean misses the target** | Chosen. The full calibration still follows at once, and decides with its usual margin |

The price: a real shortfall of about 0.01 can go unnoticed for those seconds. At a true mean of 0.965, a few percent of the checks still raise the efforts by chance.
