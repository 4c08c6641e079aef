# What a restore discards, and how it treats failures

## Discarded writes (K133)

[No restore can keep both](bugs/bug-K133-appends-beside-a-lost-set.md) a write that followed a lost one and the order of the two. The bug was that it chose silently.
The manifest now counts what the archive has after the restored generation, and `--keep-later-writes` continues the shorter archives with empty generations.

Letting `deriveEmptySegment` run on was not enough. Three things would have broken transactions apart or hidden their loss:

- The stores had usually received the lost writes, so a backup after them has one shard's part of a transaction. Only earlier backups are used.
- The lost set's archive can end inside a span. It is first cut back to its last complete generation.
- A writer's first stream table can be ahead of its segment. Under cuts that advance, it would pass for valid, and a producer would skip the lost
  transactions. The table is now collected at the archive's real end.

The archive merges a generation's transactions, and has only each stream's last position. So the report has events, and transactions by stream.
A transaction count for appends without a stream would need a new field in every log entry, and would be unknown for existing archives.

The report comes after the copy, so a restore that has not been started can be repeated with other flags under the same `cluster_id`.
`--max-generation` uses the same truncation. It is the way to go back on purpose, now that old disks are refused.

## Failures of the location (K475, K476)

`io.ReadFull` reports a truncated file as `io.ErrUnexpectedEOF`, and so does `net/http` for a closed connection. The checkpoint reader now takes only a clean
`io.EOF` for corruption. Two more errors were blamed on the source: a damaged copy in the target, and a missing object after a lost mount.

Every operation is now repeated, with an idle timeout. The limit of 5 minutes counts only the delays, because one attempt can copy 100 GiB.

| Rejected | Why |
|---|---|
| Retrying without a limit, as nodes do | A script would hang on a lasting fault |
| Retrying every error | A wrong key or permission would take 5 minutes to report |
| Resuming a download with a range | The driver does not check that a server has honored the range, so a proxy that ignores it would look like corruption again |

## Credentials (K468)

Reopening the archive's client after an error would still fail an hour-long upload or restore. Instead every S3 client resolves its credentials anew after a second,
or at their stated expiry. Capture and the `postgres` engine had the same fault with the password file. pgx already loads client certificates for each connection.
