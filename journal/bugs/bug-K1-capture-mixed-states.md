# K1: capture published states that the source never had

Found by an independent check of the first release.

**How it showed.** Old rows of one table stood beside new rows of another, after DDL or a gap in the publication.

**Cause.** The catalog was polled every 5 s.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): a commit is saved only after a probe of the catalog rows' versions has covered it.

**Test.** `TestEveryGenerationEqualsTheSourceAtOneCommit`, operations `replace_table`, `unpublish_table`, `rename_enum_value`, `replace_column`, `rewrite_column`, `add_column_with_default` and `drop_primary_key`.
