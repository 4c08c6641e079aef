# K1150 to K1155: loads that saved, kept or deleted the wrong items

An independent tester (a model) found these by reading the code, and by loading about 80 files as tools write them. Each has a test that failed before its fix.

| Bug | Cause | Fix |
|---|---|---|
| K1150: after `restore --keep-later-writes`, a replaced group had none of its old rows and only some of the new ones | The chunks were in the unarchived part of set 0, and the cut that finished the replacement came from another set's archive | The restore ends before that cut, and reports what follows as discarded. Undoing the switch in the schema would hide the later live writes, which went to the new slot |
| K1151: `--replace` kept a document that had left the file | The template's pattern came from the inferred kind of the id column. Once the file had only integers, `doc-2b` no longer fitted `doc-{id}` | A placeholder of a file fits any text, as for Kafka |
| K1152: `--replace` of one table deleted another table's documents | `doc-{id}` also fits `doc-faq-1`, and a load binds only its own table | It is refused if the mapping file has such a table |
| K1153: two rows got one id, and others a wrong one | An id column of floats above 2^53, as pandas writes a SIM card's number beside a null, was rounded. R's `1e+05` and Spark's `1.2345678E7` were kept as text | Both are errors |
| K1154: `--replace` deleted the rows of a partition that was still being written | `_temporary` and `_delta_log` were recognized only at the top, and an empty Parquet file was read as CSV without rows | Refused |
| K1155: `month=7/` overwrote a JSON row's own `month` | Only a header was compared with the directories | The row's value counts |

K1150 was reproduced on real processes with two outbox sets. The same objects then gave the old group, whole.
