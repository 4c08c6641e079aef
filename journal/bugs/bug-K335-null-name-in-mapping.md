# K335: a column named `null` is dropped from a mapping

**Found by** a developer (a model), from a lead.

**How it showed.** `columns: [a, null]` mapped only `a`, without an error. An unquoted `null` or `~` was also ignored in `properties`, `labels`, `rename`, `types` and `text`, and gave the default for `schema` and `name`.

**Cause.** YAML reads these words as its null value, which the decoder skips where it expects a string.

**Fix.** The mapping file is refused with the line, and the advice to quote the name. A null in place of a whole list or mapping still means that it is absent.

**Test.** `TestUnquotedNullIsRefusedAsAName`.

**Cost.** A file with `text: null`, `schema: null` or `name: null` for an absent key must leave the key out.
