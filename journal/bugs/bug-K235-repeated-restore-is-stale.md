# K235: a repeated restore reports its earlier result after the source has advanced

- **Found by** an independent tester (a model).
- **How it showed.** After a rehearsal into the same `cluster_id`, the real restore exited with 0 and had generation 59 instead of 404.
- **Cause.** A finished restore that had not been started was returned without a look at the source.
- **Fix.** The manifest records where each set's archive ended, and a repetition fails if one has grown. It does not copy again, because nodes may be starting from the first copy.
- **Test.** `TestRepeatedRestoreIsRefusedOnceItsSourceHasAdvanced`.
- **Cost.** One optional field in the manifest, and one listing for each set.
