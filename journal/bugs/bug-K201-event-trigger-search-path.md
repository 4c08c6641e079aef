# K201: an event trigger with an unqualified name ended capture

Found by an independent tester (a model). A regression from the fix of K76.

**How it showed.** `CREATE PUBLICATION` failed with `relation "ddl_log" does not exist`. A login trigger failed every connection in the same way.

**Cause.** The triggers ran with capture's `search_path = pg_catalog`.

**Fix.** Capture applies its settings after the login, as `pg_dump` does. So a login trigger has the default path, and can no longer change how values are printed. If a function fails the publication's statement, capture repeats it with those default schemas in which only members of its role can create objects. If that fails too, it prints the statement.

**Test.** `TestEventTriggerWithAnUnqualifiedNameAllowsThePublication`, `TestEventTriggerDoesNotUseTheSchemaOfAnotherUser`, `TestLoginEventTriggerHasTheDefaultSearchPathAndCannotChangeSettings`.

**Also considered.** The whole default path would let the owner of `public` overload a function that the trigger calls.

**Cost.** If the trigger needs such a schema, the operator creates the publication.
