# K316: after a loss of WAL, capture could take another cluster's slot

Found by a developer (a model), as the rest of [K59](bug-K59-capture-takes-other-slot.md) and [K223](bug-K223-recreated-slot-after-lost-wal.md).

**How it showed.** While capture is stopped, the source is restored to a state without the slot. Another cluster's capture of the same name creates it, and confirms it between the first one's last saved commit and its saved position. The first capture then followed that slot without a copy, and kept values that the restore had lost.

**Cause.** Only the range of its position identified a slot as capture's own, and after a loss of WAL positions are used twice.

**Fix.** The position is the only thing that a consumer can store in a slot, and it also reaches the slot's copies on standbys. After each copy, capture draws a random odd position, the tag, saves it in its checkpoint, and confirms only the tag plus multiples of 64 KiB. It commits a logical message that takes the WAL to the tag. On another run of the server, a slot beyond the last saved commit causes a copy unless it has the tag. A slot with another tag beyond capture's own is refused.

**Not covered.** Two captures draw matching tags with a probability of 1 in 32,768, and an earlier version's position matches with a similar one; the bug then remains. Another cluster's slot that is before the tag, or that its capture has not yet confirmed, causes a copy, and is dropped for it if it is inactive. That cluster's capture then refuses the new slot.

**Tried before.** Refusing the slot while the source's WAL ends before the saved position helps only until the source has written as much WAL as it lost.

**Also considered.**

| Alternative | Drawback |
|---|---|
| Timeline and system identifier | A cold copy has the same ones |
| A random suffix in the slot's name | Exact, but breaks documented statements and monitoring |
| A heartbeat message that the slot must send again | Exact, but pgoutput then sends every application's messages too, an idle source never stops writing, and a failover that loses only a heartbeat causes a copy |
| A marker in the source | A comment needs the publication's ownership. A second slot is not synchronized to standbys unless it keeps WAL |

**Test.** `TestSlotOfAnotherClusterWithinTheLostWALIsRefused`, `TestSlotOfAnIdleSourceSurvivesARestart`, `TestOnlyPositionsWithTheTagAreConfirmed`, `TestSlotTagIsAnOptionalSuffixOfTheCheckpoint`. The two tests that wait for the slot to advance now write 64 KiB of WAL.

**Cost.** 8 bytes in each checkpoint, which earlier versions ignore, and up to 64 KiB of WAL after each copy. `confirmed_flush_lsn` stays up to 64 KiB behind. So on an idle source a new connection receives the last saved commit again, and a standby's copy of the slot becomes usable only after more WAL is written. A restart of the source causes one needless copy if an earlier version confirmed the slot last, or if the source has not written the slot to its disk since a copy and no mapped row has changed.
