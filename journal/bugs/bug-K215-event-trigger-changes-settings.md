# K215: an event trigger's `SET` changed copied values

Found by an independent tester (a model).

**How it showed.** With a trigger that runs `SET datestyle = German`, the copy stored `04.03.2020` where the slot gave `2020-03-04`.

**Cause.** `CREATE PUBLICATION` fired the `ddl_command_end` trigger on the connection that then read the copy. The tester's `login` trigger did not change the dates, because capture sets their format afterwards. But it could change the role, and every setting that capture does not list.

The same mistake was in two more places:
- The planner evaluates index and statistics expressions, and a `set_config` in one lasted for the copy.
- In the `postgres` engine, either trigger could turn `synchronous_commit` off or change the isolation level, and a DDL trigger's `search_path` could put the tables in another schema.

**Fix.**
- Every connection of capture and of the engine resets its role and all settings after the login.
- Capture opens a new connection after it has created or altered the publication. It reads a leaf with `COPY` if planning changes a setting.
- The engine qualifies the names in its DDL, and resets the session after it.

**Test.** `TestEventTriggerCannotChangeTheSession` for capture and for the engine, `TestStatisticsExpressionCannotChangeTheSession`, `TestConfiguredRoleIsKept`.

**Cost.** A role that a login trigger selects no longer applies; `role` in the URL and `ALTER ROLE ... SET role` do. Capture copies all tables once after the upgrade, which corrects the stored values.
