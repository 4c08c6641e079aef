# K372: a leader with older segments in its mount point asked no peer

- **Found by** an independent tester (a model), as the rest of K346.
- **How it showed.** All machines were rolled back. The sequencer's leader lacked its mount, and had once written segments to the mount point. It acknowledged appends for 4 s if both peers listed the archive, and without end if one did.
- **Cause.** Any segment counted as proof of the mount, and ended the search for a listing.
- **Fix** (`internal/outbox/archive_lister.go`). The first cut waits for the listings of all members, and the one with the highest generation is compared with the head. Reads still go on once one listing has a segment.
- **Test.** `TestOldDisksHaltIfOtherMountPointsHaveOlderSegments`. The reproduction acknowledges no append.
- **Cost.** After a majority of set 0 restarts, the first append waits up to 10 s for a peer that is recovering or whose location hangs.
  Segments above the head in one node's mount point now halt the right disks at such a restart, whichever node leads, until they are deleted. They cannot be told from the archive.
