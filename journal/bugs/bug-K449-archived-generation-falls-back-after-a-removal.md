# K449: `genpin_outbox_archived_generation` fell back to an old trim generation

- **Found by** an independent tester (a model). A regression of [K423](bug-K423-archived-generation-ignores-gaps.md).
- **How it showed.** Without a fault, the gauge of the nodes that do not write the archive fell to their trim generation for 1 to 2 s after a removal of segments.
- **Cause.** A node listed the archive before it had confirmed the writer's newer trim generation, and took the removed segments for a gap.
- **Fix.** `findArchivedGeneration` starts at the trim generation of the head, if that is newer. The writer confirms none above it.
- **Test.** `TestArchivedGenerationIgnoresRemovalByAnotherNode`.
- **Cost.** If backups are lost as well, the gauge does not show a gap before the head's trim generation. The stall detector still does.
