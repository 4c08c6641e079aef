# A kind for each cell

**Problem.** `load` gave each column one kind, from all its rows. So one cell changed the others: a string made lists into text, `[]` made a vector column unusable, and `12345678901234567.89` went through the float that its column was.
Parquet and Kafka also had their own texts for times and decimals. [The bugs](bugs/bug-k1359-files-changed-values.md) were found one by one.

**Rule.** A value of Parquet or JSON Lines keeps its own kind. The column's kind only gives a new feature its type, and says whether CSV cells are strings. Package `values` has PostgreSQL's text for times, intervals, floats and decimals.

| Question | Options | Choice |
|---|---|---|
| CSV cells | A kind for each; the column's | The column's, unless the target has a type. `10115` beside `01067` is a postal code, and only the other rows show it. |
| `7.0` as a CSV id | Always `7`; always the text; by its column | By its column, as before. pandas writes `7.0` for an integer, and `1.0` beside `1.1` is a version. Nothing in the cell tells them apart. |
| A decimal that no float64 has as its shortest form | Round; refuse | Refuse, unless it is what `printf` gives for a float with 17 digits or more and 10 places or more. Refusing those too would refuse the scores of C and numpy, and `--group` has no `types`. The first rule tried had no bound on the places, and took the amount 90071992547409.91 for the float that reads back as …409.9. |
| A double for an existing float32 feature | Round; refuse | `load` rounds a fraction, as an append does. Capture refuses, because its mapping can declare the type. |
| A column without a value | String; refuse; leave out | Leave out, as Kafka capture does. |
| Deltas of 33 bits | Refuse the encoding; decode pages; read the chunk as INT64 | The last. The library cannot be given a decoder, and refusing would also refuse the files that it reads correctly. |
| CRLF in a quoted cell | A parser of our own; a filter before `encoding/csv` | The filter. With strict quoting, the parity of the quotes says whether a line break is in a cell. |

**What cannot be known.** CSV has no types: the labels `1.10` and `1.1` are one number unless their column has a text, an empty string is a null, and `t` is a letter unless its feature is a boolean.
Debezium's records give `money` as a decimal and `hstore` as JSON, without a trace of the column's type.

**Left as it is.** A boolean in an id or a string feature is `t` from PostgreSQL and `true` from Kafka. Changing either would orphan stored items.

**Test.** `TestAwkwardValuesGiveTheSameItemsFromEverySource` reads 37 values of 10 types as a feature, a property and a label. It compares PostgreSQL capture with Debezium's snapshot and log, Avro, CSV, JSON Lines and Parquet.

**Cost.** CPU time of `genpin load --group` in µs for each row: 2 million rows with an id, two doubles, an integer and a string. The versions ran alternately on a busy machine, with `GOMAXPROCS=4`.

| Format | Before, three runs | After, three runs |
|---|---|---|
| Parquet | 5.8, 5.6, 4.8 | 5.8, 5.3, 4.7 |
| CSV | 5.9, 5.6, 4.2 | 7.2, 6.8, 5.7 |
| JSON Lines | 8.0, 8.3, 6.0 | 9.1, 8.5, 6.7 |

The text formats now classify each cell in every pass, and parse and print each number of more than 15 characters to see whether it is a float. That work is in the parallel converters. Each load took 12 to 22 s, in both versions.

**Saved forms of CSV.** 73 variants of one file, as spreadsheets and people save them, gave no misread value. Lines that end with CR alone, title rows and thousands separators are refused with their cause.
