# K299: a replica whose old disk is ahead of the outbox answers reads

- **Found by** an independent tester (a model), who tested the fix of [K276](bug-K276-replica-continues-old-disks.md).
- **How it showed.** The right disks ended at generation 20, and one replica kept an old disk that had run to 25. The outbox halted, but 200 of 200 reads at generation 20 had a discarded node and lacked an acknowledged one.
- **Cause.** The outbox refuses a subscription above its head before it sends a term, and the replica only logged that.
- **Fix** (`internal/store/shard/term_check.go`). A shard above the head in a refusal from set 0 refuses reads and transfers, until a subscription has reached its generation without a term mismatch.
  It may have the right disk, so it keeps its data, and serves again without a restart once the outbox has its own back.
- **Not chosen.** Stopping the shard as for K276. It would no longer report its generation, and that report is what halts an outbox on old disks.
- **Test.** `TestReplicaAheadOfTheOutboxRefusesReadsAndKeepsItsData`.
- **Cost.** While the outbox alone is on old disks, every replica is ahead, so reads now fail as well as appends, even on a valid lease ([K309](bug-K309-old-outbox-disks-fail-leased-reads.md), fixed later). `genpin status` still shows such a replica as `serving`, beside `disk problem`.
  A subscription that is refused for another history id no longer has generations in its metadata.
- **Not covered.** The time before the refusal is [K292](bug-K292-replica-serves-before-the-comparison.md).
  Shards of one host that are at most 8 generations apart subscribe from the lowest. If that one is not above the head, the outbox refuses none of them, and reads are wrong ([K306](bug-K306-host-serves-discarded-backup.md), fixed later).
  The remedy that `genpin status` prints does not end the halt ([K308](bug-K308-remedy-omits-coordinators.md), fixed later).
