# K370: capture stays with a server that it took while the primary was unreachable

Open. Found by a developer while fixing [K362](bug-K362-capture-prefers-promoted-fenced-standby.md); [K348](bug-K348-role-setting-hides-fence.md) lists it as not covered.

**How it shows.** The primary is unreachable, and another listed server is outside recovery: unfenced, accepted by `target_session_attrs=primary`, or with a hidden fence and not below the saved timeline.
Capture copies its old rows, and they count as fresh, also after the primary has returned.

**Cause.** While the primary is unreachable, nothing tells this from a failover. Capture compares the servers only when it starts or loses its own.

**No fix was tried.** A periodic comparison would end the wrong answers when the primary returns, not before. It would also stop capture whenever a former primary starts after an ordinary failover.

**Test.** `TestFencedServerIsLeftWhenThePrimaryReturns`, an expected failure.
