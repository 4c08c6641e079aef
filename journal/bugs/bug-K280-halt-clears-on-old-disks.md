# K280: a halted set resumes while set 0 still has old disks

- **Found by** an independent tester (a model), as a regression of the fix of K267.
- **How it showed.** Only set 1 had the backup mount after a rollback, and halted. Source markers took set 0 past the archive's end, and set 1 acknowledged appends for about 3 s.
- **Cause.** A halt for a listing recorded a cut without a term, which then matched any cut.
- **Fix** (`internal/outbox/archive_check.go`). The node reads the newest archived cut before it tries to resume, and the terms must be equal even if one is 0.
- **Test.** `TestOtherSetStaysHaltedWhenTheOldDiskPassesTheArchive`.
- **Cost.** A halted node that cannot read its newest segment stays halted until it can, or restarts.
