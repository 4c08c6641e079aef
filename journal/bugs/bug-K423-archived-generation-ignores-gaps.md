# K423: `genpin_outbox_archived_generation` ignored gaps in the archive

- **Found by** a developer (a model), from a lead.
- **How it showed.** After the loss of a segment that no log had any more, the gauge went on rising, although a restore stops at the gap.
- **Cause.** It was the end of the newest segment.
- **Fix.** It is `findGaplessEnd`, which the stall detector already uses.
- **Tests.** `TestArchivedGenerationEndsAtAGap`.
- **Cost.** The gauge stays at a gap until every shard's second-newest backup is past it. A restore may pass it one backup earlier.
