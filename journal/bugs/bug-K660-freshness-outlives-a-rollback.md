# K660: a gateway understated staleness after a rollback

- **Found by** the [record check](../record-check.md): 16 of 35,842 reads of a source's data.
- **Symptom:** every disk and the backup location were rolled back beside running gateways. Until a stalled source reported again, reads
  had a `staleness` of 3 s for data that was 14 s old, so a `max_staleness` between the two would have been broken.
- **Cause:** a gateway takes what it knows of one generation's freshness to hold for every higher one. It forgot that only when
  the numbers went down, but an epoch that replaces discarded generations usually has higher ones. The floor was kept too.
- **Fix:** a publication whose lineage skips the gateway's newest generation resets the tracker.
- **Test:** `TestFreshnessOfADiscardedGenerationIsForgotten`.
