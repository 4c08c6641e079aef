# K1359 to K1365, K1422 to K1425, K1662: `load` changed or refused the values of files

**Found** by testers (models) on real processes, with files of DuckDB, pandas and Excel. [The design](../kinds-of-cells.md) has the options and the cost.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1359 | `9007199254740993.0` and `12345678901234567.89` were rounded | Every text with a point was taken for a float | Only one that a float64 prints is; any other is an exact decimal | `TestLongDecimalsAreKeptOrInvalid` |
| K1360 | CRLF in a quoted cell became LF | `encoding/csv` removes the CR | A filter doubles it within quotes | `TestQuotedCellsKeepEveryByte` |
| K1361 | DuckDB's version 2 gave wrong integers | parquet-go unpacks deltas of 33 bits as 32, also in its newest release | Such a chunk is read as INT64, through a second footer, and truncated | `TestParquetDeltasWiderThanTheirColumnAreRead` |
| K1362 | `infinity` became the year 5881580, and durations lost their unit | Go's layouts; the unit is only in Arrow's schema | PostgreSQL's texts from package `values`. A duration is an interval, and a pandas period is refused | `TestParquetTimesHaveTheTextsOfPostgreSQL`, `TestArrowTypesKeepTheirMeaning` |
| K1363 | One string made every list one label | One kind for each column | A kind for each value | `TestValueOfAFormatWithTypesKeepsItsKind` |
| K1364 | One `""` or an empty first file made a string feature for good | The check needed a row that some texts never set | It uses the forms alone. A column without a value adds no feature | `TestNewFeatureIsNoStringIfItMayHaveNumbers` |
| K1365 | A double became `1.234567e+06` | Go's `%g`, normalized only in columns of numbers | PostgreSQL's form, and a kind for each value | `TestParquetDoubleAmongTextsHasNoExponent` |
| K1422 | `on_invalid` did not cover NaN or `[]` | The reader failed first, or retyped the column | The reader gives an invalid value. The mapping says which columns are vectors | `TestBadCellMakesOnlyItsOwnRowInvalid` |
| K1423 | Intact Parquet files were called damaged | parquet-go lacked LZ4 and unsigned deltas | Release 0.34.3, and the fix of K1361 | as for K1361 |
| K1424 | `id;Revenue, EUR` was split at its comma | Only the first physical line counted | The delimiter that fits the most records of the first 64 KiB | `TestDelimiterIsTheOneThatFitsTheRows` |
| K1425 | A partition's name stayed escaped | Only its value was decoded | Both are | `TestPartitionNameIsUnescaped` |
| K1662 | A removed input left its backfill open | Only a changed file was `ErrInputChanged` | So are a missing file, and S3's 404 and 416 | `TestChangedInputFailsTheRead` |

The last case of K1423 was a page of version 2 that has only nulls, and so no bytes to decompress. Snappy, gzip and Brotli refused it. A wrong guess had been that parquet-go takes no other codec: `FileCompressionCodecs` does.
A mere wrapper would lose the library's limit on a page's decoded size, so the three codecs keep that themselves (`TestParquetPageOfOnlyNullsNeedsNoValueBytes`, `TestPageCodecStopsAtTheDeclaredSize`).
Decoding two million values took 42, 69 and 214 ms with them, against 44, 68 and 197 ms (the best of five alternating runs).

With a kind for each value, `-0` in a column of floats became the id `-0` instead of `0`. It is now `0` in every column of numbers (`TestNegativeZeroIsTheIDZero`).

Two tests expected the old behaviour, and were corrected: the spreadsheet's cell had CRLF and expected LF, and a JSON number was expected to become a string beside a text in another file.
