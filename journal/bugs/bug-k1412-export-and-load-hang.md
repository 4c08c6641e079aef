# K1412 and K1413: `export` and `load` hung, and an export took gigabytes

**Found by** a tester (a model), on real processes.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1412 | With a shard down, an export printed nothing and renewed its snapshot for ever | The client's streams retried without the bound that its other calls have | They fail after 30 s too, naming the shard. Only a long attempt that delivered something restarts that time | `TestExportAndListingFailWhileAShardIsDown` |
| K1412 | One unanswered S3 request hung both commands | No timeout | A request ends after 30 s without progress, and the SDK repeats it twice. A stall inside a response's body fails the command | `TestFileLocationRepeatsAStalledRequest` |
| K1413 | 100,000 rows with one value took over 3 GiB once their group had 4,000 columns | A value was buffered for every null of a chunk, and the library gave each column 256 KiB twice | Values are counted beside bytes, and the columns share 16 MiB of open pages. That export takes 478 MiB | `TestMemoryDoesNotGrowWithTheNullsOfAWideGroup` |

`RunWithIdleTimeout` was not used for S3, because an export pauses inside an upload while it waits for rows. Capture still waits for a shard after its copy, which a failure would repeat, and now logs why.

**Wrong guess:** that the library's contiguous page buffer would be the small one. It took 47 KB a column, and chunks of the page's size take 23.

**Cost.** A program that called `ListItems` or `ExportShard` without a deadline, and relied on the wait, now needs a deadline. An export's time still grows with rows times columns, as its files' values do.
