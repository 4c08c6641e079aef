# K373: after `pg_upgrade`, capture tried only a fenced former primary

Found by an independent tester (a model) in the fix of [K348](bug-K348-role-setting-hides-fence.md), never released.

**How it showed.** With a read-only role, capture kept refusing the first listed server for its timeline, and never mentioned the upgraded primary. No answer was wrong.

**Cause.** The ranking by timeline ignored a server with another system identifier.

**Fix.** [K362](bug-K362-capture-prefers-promoted-fenced-standby.md) removed the ranking. Capture names both servers, since the role hides which one is fenced, and copies the upgraded one once the other stops.

**Test.** `TestReadOnlyRoleRefusesEitherRemainingPrimaryUntilARestart` covers the rule, which does not read the system identifier. The tester's script covered `pg_upgrade`.

**Cost.** That of K362.
