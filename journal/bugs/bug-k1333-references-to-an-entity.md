# K1333, K1334, K1335: references to an entity skipped the checks of edges

**Found** by a tester (a model) with PostgreSQL capture.

**How they showed.**

- K1333: with the templates `user-{login}` and `user-admin-{id}`, the key, own documents and features of the user `admin-7` were attached to administrator 7.
- K1334: a key with an invalid entity, whose value fitted another table's template, overwrote and then deleted that table's key.
- K1335: an `owner` of type `text` was accepted beside a node's id of type `citext`, and its documents were missing.

**Cause.** Reservation and comparison were written for edges, and skipped by kind elsewhere. A surrogate entity was taken to move a key's mark, but it is not part of the stored key.

**Fix.** `isEntityID` says which templates give an entity, and both checks use it. A named vector has the reservations of its document's mapping. Any stored key without a surrogate is checked.
`load` also reserves the ids of the mapping file's other tables.

**Stored items.** PostgreSQL capture copies a table once if another mapping can reserve its references, which deletes the misplaced items. Kafka's definition is unchanged, because a change would stop
every such capture at the upgrade, although few have such a row. Its misplaced items stay until they are deleted.

**Cost.** One match of a regular expression for each reference, only with overlapping templates.

**Tests.** `internal/capture/mapping/reservation_test.go`.
