# K113: a blocked capture kept the source from shutting down

Found by an independent tester (a model).

**How it showed.** While the outbox was unreachable, a fast shutdown hung and a second instance could not get the slot.

**Cause.** Status updates kept the sender alive while nothing was read. On 8aafbad the catalog watcher ended this after 30 s, but no watcher runs while a copy reads the slot.

**Fix.** Every replication connection is closed as soon as an ordinary connection to the same server ends, and when the stream's partition has not answered for three times `--timeout`.

**Test.** `TestSourceShutsDownWhileTheOutboxIsUnreachable`, `TestSlotIsReleasedWhileTheOutboxIsUnreachable`.

**Also considered.** The successor could terminate the sender, but a fenced instance could then do the same to its successor.

**Cost.** One `GetStream` a second.
