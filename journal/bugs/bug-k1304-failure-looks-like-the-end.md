# K1304, K1353 to K1357, K1426, K1427: a failure or a change looks like the end of the data

**Found by** two models that tested loads, exports and restores. Each had a script on real processes.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1304 | `restore` dropped writes, a cluster without disks started empty, `load --replace` deleted rows, and an export overwrote another | The error of a closed connection wraps `io.EOF`, which also ends a listing and a file | The S3 client returns no error that wraps `io.EOF`. `ListObjects` is the only listing, and compares with the iterator's sentinel | `TestFailedPageIsNotTheEndOfAListing`, `TestFailedReadIsNotTheEndOfAFile` |
| K1353 | A replaced file was cut to its predecessor's size | Each pass opened the name again | Every read checks the inode, size and modification time, or the ETag and size, of the listing. The passes' row counts must agree | `TestChangedInputFailsTheRead` |
| K1354 | Unfinished output below a partition was loaded | Only the first path element was checked | Already fixed with K1150 to K1155 | `TestDiskAndS3ListTheSameFiles` |
| K1355 | An empty object hid the directory of its name | The final slash was trimmed | An empty object with children is a directory marker | The same |
| K1356 | Disk and S3 ordered files differently | A walk orders by element, and S3 by whole key | Both are sorted by the bytes of the path | The same |
| K1357 | Two exports mixed their files | The file driver lists nothing behind a link, and nothing claimed the location | A walk that follows the link, and the file `_claim`, created with `O_EXCL` or `If-None-Match` | `TestOnlyOneExportClaimsALocation` |
| K1664 | With the first fix, `../out` from a linked working directory claimed one directory and wrote another. A model found it while it tested that fix | The file driver resolves `..` by text | The path is resolved once | `TestParentOfALinkedWorkingDirectoryIsThatOfItsTarget` |
| K1426 | `file:///x` was a relative path | Anything but `s3://` was a path | `file://` works, and other schemes are refused | `TestURLIsNotARelativePath` |
| K1427 | A directory marker, or a long group name, failed the export | The marker counted as a file. Percent-encoding triples a name | Markers are ignored. A name above 255 bytes is cut and gets a digest | `TestDirectoryMarkerIsNoFile`, `TestLongNamesGetDistinctDirectories` |

## Decisions

- **Where to stop the wrapped EOF.** Changing each `errors.Is(err, io.EOF)` would leave the ones inside the CSV, gzip and Parquet decoders. All S3 errors come from one HTTP client, so it is done there. The other comparisons in the source were read from a list, with those of checkpoints, backups and loads read in context: their errors come from local files, from gRPC, whose statuses wrap nothing, or from a checkpoint reader, which has an end frame.
- **Bodies that are no listing.** The SDK decodes an empty body, or a proxy's HTML page, as an empty last page. The client now requires a `ListBucketResult`, and a token if that is truncated. Requiring `IsTruncated` itself was rejected, because servers may omit it.
- **Pinning.** An open descriptor for each file would be exact, but a table can have more files than a process has descriptors. `If-Match` was rejected for comparing the response's ETag, which also works on servers that ignore the header.
- **The claim stays.** If a finished export removed it, an export that had listed the location earlier could still claim it.

**Cost.** Each page of a listing is parsed twice, and each read of a local file has an `fstat`. Neither was measured. Of two rows with one id in `a/` and `a-b/`, a load from disk now keeps the one in `a/`, as S3 did.
