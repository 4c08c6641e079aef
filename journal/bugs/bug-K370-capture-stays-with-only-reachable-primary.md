# K370: capture stays with a server that it took while the primary was unreachable

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

**Partly fixed.** Found by a developer (a model) while fixing [K362](bug-K362-capture-prefers-promoted-fenced-standby.md); [K348](bug-K348-role-setting-hides-fence.md) lists it as not covered.

**How it showed.** The primary was unreachable, and another listed server was outside recovery: unfenced, accepted by `target_session_attrs=primary`, or with a hidden fence and not below the saved timeline.
Capture copied its old rows, and they counted as fresh, also after the primary had returned.

**Cause.** Capture took any only reachable primary, and compared the servers only when it started or lost its own.

**Fix.** A selection is provisional until every other listed server has answered as a standby or as fenced.

- A server that is neither the saved one nor its successor is refused: one with another system identifier, a lower timeline, or a higher timeline and a visible fence. The refusal ends when all others have answered so, or when the server's statistics show a new write to a mapped table.
- While it follows the slot, capture compares the servers every second. It leaves its server when a mapped table is written on another primary, or when its own is read-only and the other is not. The refusal of K362 then applies.
- Beside another primary without writes, it waits for a write if its server is a promoted standby that has had no write and is not known to have the last saved commit (`pg_last_wal_replay_lsn`).

A former primary that returns after an ordinary failover gets no writes, so capture stays with the new one.
[K415](bug-K415-comparison-ends-healthy-stream.md) and [K417](bug-K417-primary-restarting-as-standby.md) correct these rules.

**What cannot be decided.** Take two histories. In one, the primary dies and a standby is promoted. In the other, the same standby is promoted for a test at the same position, and only capture loses its route to the primary.
The standby has the same WAL, timeline history, slots and settings in both, and the primary answers in neither. The first needs capture to follow the standby, and the second forbids it. So every rule either needs an operator for a failover, or is wrong until the primary answers.
The same holds for an unfenced former primary while capture has not yet followed the unreachable new one: it equals a primary that has restarted while its standby is down.

**Also considered.** Requiring capture's slot: a standby has none before version 17 or without `sync_replication_slots`, and one that is promoted for a test has it too.
Requiring the last saved commit: an asynchronous standby often lacks it in a real failover, and a test's standby has it if the tables were idle.
Requiring a write before any promoted standby is taken: bounded reads of rarely written tables would fail after each failover, and a test can write too.
Refusing whenever a second primary appears would stop capture whenever a former primary starts unfenced or with a hidden fence.

**Still open.** The undecidable cases above. Capture ends them at the first write that it sees on the returned primary, so a write before its first comparison, or during a copy, is noticed only with the next one.

**Test.** `TestFencedServerIsLeftWhenThePrimaryReturns` (no longer an expected failure), `TestWritableServerIsLeftWhenThePrimaryIsWrittenAgain`, `TestUnfencedFormerPrimaryIsRefusedWhileTheNewOneRestarts`, `TestLaggingStandbyIsFollowedAgainAfterAWrite`, and `internal/capture/selection_test.go`.
`TestServerWithAHiddenFenceIsRefusedWhileThePrimaryIsDown` is expected to fail.
`TestCatalogChangeKeepsTheFirstServerBesideAnotherPrimary` and `TestReturnToADivergedPrimaryCopiesAgain` return to a lower timeline while the other server is down. They now repeat a write there, and keep their assertions.

**Cost.** One connection each second to every other listed server, while one of them is unreachable, refuses the login, or is an unfenced primary. A server that drops packets adds a connect timeout to each comparison.
Availability: staleness grows until the next write to a mapped table after a return to a lower timeline or a move to another system while a listed server is down, and after a failover to a lagging or restarted standby
if the former primary returns without a visible fence before that write. With `track_counts = off`, such a wait ends only when the others are standbys or fenced, or the list is changed.
