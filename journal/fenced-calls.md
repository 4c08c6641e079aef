# Fenced calls

**Problem.** The clients retry and hedge every call that looks idempotent. `Erase`, a recall, snapshots and moves are idempotent only while nothing else changes
their target. An attempt that was given up could arrive after the call had succeeded, and undo the next call (K1302, K1303, K1428).

**Invariant.** A call takes effect at most once, and never after its caller has been told that it succeeded.

## Erase

| Option | Result |
|---|---|
| No hedges or retries | Safe, but every failover fails a call. It is what the clients do before format version 5 |
| A random request id that the outbox remembers | An attempt that outlasts the memory is applied again. An application that repeats a failed call draws a new id, so the failed call's attempt still deletes its later write. Released clients gain nothing |
| A temporary stream for each call | No new format, but three commits for each call, and it evicts the users' temporary streams |
| A stream for each client | Exact, but needs a pool of streams in both clients, and HTTP callers would have to do the same |
| **A source marker, and the digest of the ids** | Chosen |

The options were compared by reasoning. Only the first and the last were built.

The caller takes a source marker first, which is a generation that has every acknowledged write. The digest of the ids selects the partition. Its log records the digest with
the generation that the leader knew. A request is a duplicate if that generation is at least its marker: such an erasure follows every write from before the call, so it
does all that the call asks for, whoever sent it. A partition keeps 4,096 records and the highest generation that it has forgotten. It refuses a marker at or below that with
`STALE_REQUEST`, so forgetting never admits an attempt. A digest would confirm a guess of an erased id, so each round of erasure removes the older records.

A request without a marker gets one when it arrives at an outbox node. That fences whatever delays it from then on: the scan, the forwarding, and a partition's election.
So the released Python client passes the three scripts of K1302 against the new servers. A delay before the first node cannot be told from a new call.
`Erase` also waited 1 s for the status of a silent node, which is exactly when Python hedges. It now takes the first answer of a coordinator leader.

**Cost.** One more call and up to one more cut. The median of 200 erasures from Python, alternately on a shared machine: 15.7, 16.9 and 16.9 ms before, and 15.7, 18.9 and
17.0 ms after. An erasure now waits for its own partition's election.

## Recall, snapshots and moves

A recall is a blind write whose history the schema already has. The request names the schema's generation, and does not replace a later recall. Nothing new is stored.

Snapshots and moves are not blind writes, so they carry the version that they expect. The first design had only that, and the client read the version again after a refusal.
That keeps the second half of the invariant, but not the first: after a lost response, the retry would delete a snapshot that someone had created meanwhile. Request ids alone
are forgotten, and a call that changes nothing records none. So `ChangeCondition` has both. Each such call costs one more round trip.

A gateway retries too, so it adds the condition for a caller that sends none.

## What remains

- A client of `d64f3d93`, or an HTTP caller that retries without these fields, is fenced only from its attempt's arrival. That Python client still fails the script of K1303.
- Such an `Erase` gets its marker from the sequencer, so an attempt at a node that is cut from it is fenced only from the end of the cut.
- A leader of `d64f3d93` ignores the fields, and the snapshots have no version before format version 5.
- A retry after more than 256 changes of snapshots or moves, or after its erasure was forgotten, applies the call again. That happens before the call returns.
- A call that has failed with an unknown outcome can still take effect once. A delayed `OpenStream` of a failed call then fences no later producer, [if it has `max_epoch`](bugs/bug-k1873-abandoned-open-fences-a-producer.md).

## Why an attempt without the fields cannot be fenced (K1303)

Take two runs of one caller. In the first it sets the recall 0.5, repeats that on another connection because the attempt is delayed, and sets 1; the delayed attempt then arrives.
In the second it sets 0.5, then 1, and then 0.5 again. The servers receive the same bytes, on the same connections and at the same times: the requests have no id and no time of sending, and their timeout is relative.
The first run must end with 1 and the second with 0.5, so no server is right in both. The same holds for `Erase`, snapshots and moves.

| Option | Result |
|---|---|
| Refuse such calls | Safe, but it breaks every released client and every caller that never retries |
| Drop a repetition of a recent request | Wrong in the second run |
| Refuse what a gateway reads just after its own pause | Would pass the first script, which pauses a gateway, but not a slow link or a proxy. Not built |

`test/knownissues` has the case with a slow link.
