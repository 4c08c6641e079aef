# The independent audit

## Problem

`genpin-bench` checks answers too, but it shares the Go client and its authors' assumptions with the servers. The audit's recorder and checker were written
from the promises and the user documentation, and were pushed (9895311) before their author read the servers or the client. The author is a model, like those of the code.

## Design

- **Receipts give the order, markers check it.** Every write has a key that nothing else writes. Its `written_generation` in the final scan shows whether a write
  with an unknown outcome was applied, and when a backfill chunk became visible. No search over orders is needed, so the model is a plain map.
- **One-off appends move to new keys after a timeout**, because such a write has no known position inside its generation.
- **Vectors are integers with a norm of 1,024 or 2,048.** Inner products and cosines are then exact in float32 in any order, so scores are compared without a tolerance.
  Variants of 24 prototypes give ties at rank k in 59% of the searches, and differences below the resolution of int8.
- **Each replica is scanned alone at the end**, since a gateway hides a wrong replica that it does not choose.
- **Checking time.** 155,460 reads took about 110 s with the documents in a map and one core. An array, with the score tested before the filters, and a range of
  generations for each of 4 cores took 29 s (71 s of CPU). The two changes were not timed apart, and the machine was busy.

## Does it detect faults?

The checker's tests reject a fixed history for each promise. To test the recorder and the faults as well, the servers were built with one deliberate bug each,
and audited for 70 s with about 100 faults.

| Bug | Violations |
|---|---|
| Raft members skip recovery | P1 2, P2 40, P6 2, P8 9 |
| The log is not synced | P3 1,593, P5 13, and no recovery |
| The floor rises after 90% of a lease | P5 2,227 |
| No tombstone for an absent key during a backfill | P2 3,693, P8 2,873 |
| The int8 bound has no radius | P8 4,073 |
| Checkpoints are not deduplicated | streams 129 |
| The gateway trusts a leader without a quorum | **none** |

The last one needs a gateway that hears only a deposed leader which has not noticed yet. A fault that builds this was added (611188d). It then found the bug in one of
three runs of 150 s (P3 34). `TestQuorumNeverConfirmsSupersededGeneration` is the stronger test of that rule.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A Raft member that had lost its oldest log segment took that for trimming. It served on, and an empty member that chose it as its source never finished copying. | Seed 403, one run in 33 | 07e3deb: opening the log checks the oldest position that the index refers to. |
| A request without transactions had no number, so a delayed attempt replaced a later, acknowledged checkpoint. Change capture would then find its slot ahead of the saved position, and refuse to start. | Reading; the audit now reproduces it | da6c24c: `checkpoint_sequence`. An empty transaction would have needed no new field, but `next_sequence` would no longer count source transactions. |
| The gateway read a replica's durable generation and its schema in two calls. After a restart from an old disk between them, it refused valid groups. | Reading | 990812f |
| A failed schema fetch gave `STORE_UNAVAILABLE` without a store, against P4. | Reading | 990812f |
| Direct streams ignored `grpc.WaitForReady`, which Raft links and the conformance suite pass. | A store test that failed sometimes | a4994d8 |

The 32 other runs on virtual machines checked 4.2 million reads under about 6,700 faults, and found no wrong answer.

Reading found no mismatch in the handling of Raft's asynchronous writes, the fsyncs of files and directories, the confirmation quorum, retention, trimming against
backups, backfill tombstones, the document cache, or capture's use of commit and keepalive positions. This was checked against the libraries' known contracts, not
line by line against their sources. The vector kernels, the memory engine's internals and the `postgres` engine were not read.

Two changes to tests were reviewed. The slow-client test now counts executed reads in the gateway instead of queries in the stores, with the same bound, which is as strict.
The same commit had halved the pagination test's seeds; they are restored. Closing direct streams in `Dialer.Close` changed no test.

## Open

- **Nothing scrubs old Raft entries.** A flipped bit before the last snapshot is found only when it is read, and then the member discards its whole log. If that read is
  the copy for a second member that has lost its disk, entries that only those two had are lost. That is two lost disks at one time, but an operator cannot see the first.
  Verifying the log at every start would add a read of all retained entries to each restart; a paced background scan would shorten the exposure without ending it.
- `StageBackfillChunk` can return `BACKFILL_ENDED` for a chunk that it has staged, if that backfill ends and the next begins before it answers.
