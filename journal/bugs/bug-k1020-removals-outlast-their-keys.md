# K1020: removals outlasted their keys

`TestFilesStayProportionalToTheData` failed in about one run of six: after all keys were deleted, 66 to 106 KB of files remained, against a limit of 100 KiB. The hash seed is random.

A removal stays for as long as an older segment may have its key. Removals did not count as garbage, so a segment that held only them diluted the share of garbage. That kept a few
segments without a live block, and those kept the removals.

A segment's removals are now garbage once no segment is as old as the newest that they concern, and a segment with nothing to move is always deleted. No file remained in 30 runs.
