# K1060 to K1064: wrong results of a load, and a token without its limits

An independent tester (a model) found the last in a rolling upgrade, and the others by reading the code. Each has a test that failed before its fix.

| Bug | Cause | Fix |
|---|---|---|
| K1060: over HTTP, a token with a tab or a no-break space beside it had no limits on writes | Authorization trims the header. The transcoder drops one that is not printable ASCII, and a call without a token counts as one with a certificate | The header is always passed on. A second header, `Grpc-Metadata-Authorization`, was the first guess, but the library is safe against that |
| K1061: of two rows with one id, `--replace` kept the earlier document | The later one equalled the stored document, and was left out | Only an id's first row can be left out. That needs the rows in order, so the comparison is no longer parallel |
| K1062: a resumed `--replace` of documents kept what another load had written since the interruption | The staged parts lack the rows that were equal at the time | The resume position has a digest of the listing, and a different one begins again |
| K1063: a load saved rows of a file that was being rewritten, and a later load of the original kept them | The digest was compared after the last row, which a syntax error or a crash never reaches | Each batch is compared before it is saved |
| K1064: `--replace` during an upgrade made every load wait for an hour | An outbox of `1f8b8a7` began an ordinary backfill, and the error only asked to cancel it | The client cancels it |

On real processes, with each of the three engines and two outbox sets, a snapshot from before a replacement and an erasure gave the same reads and
row counts of exports after a split, a drain, a restart, and the loss of one and of all replicas. Restores at the generation of a replacement and at the one before
it had the new and the old rows, and accepted the next replacement.

Thirty approximate, keyword and hybrid searches at a snapshot gave the same hits and scores after all documents were replaced and the indexes trained again,
after a split, and after the loss of the only replica. `genpin replay` accepted all 41 logged reads of that generation on its restore.
