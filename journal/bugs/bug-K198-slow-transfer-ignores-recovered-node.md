# K198: a replica on a slow link does not return to a healthy outbox node

**Found by** an independent tester (a model). A large generation stayed on a link of 100 KB/s to its end, although a fast node served again. A regression from the fix of K182.

**Cause.** That fix suspended the return to the preferred node during a retried transfer, because a health check cannot tell whether a restart pays. Nothing looked at the other nodes again.

**Fix.** During such a transfer, the replica also subscribes to each other node for 1 s, every 4 to 8 s, and moves to one that sends four times as much as the current call. That covers a slow preferred node and a repaired link too. Each further move of one transfer needs twice the bytes of the last probe, so links that are fast only at first cannot restart it for ever.

Returning blindly with a doubling delay needs no probe, but multiplies the transfer time when all links are slow.

**Tests.** `TestSlowTransferMovesToANodeThatHasRecovered` in `internal/store`, and `TestProbesCannotRestartATransferForEver` in `internal/store/host`.

**Cost.** If the replica's own link is the slow one, the probes share it for about a quarter of the transfer's time.
