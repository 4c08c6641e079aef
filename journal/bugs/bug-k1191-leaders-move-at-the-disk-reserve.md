# K1191: leaders moved 1,054 times in an initial load

**Found** on real machines: 150 million customers, four outbox sets, and outbox disks of 8 GiB.

**How it showed.** The load fell from 370,000 to 240,000 customers/s once the disks were at their reserve. No append was lost.

**Cause.** Nothing slowed a load that outran the archive, except `DISK_FULL`. A leader at the reserve hands over, and its successor reaches the reserve a moment later.

**Fix.** A closed cluster's leader admits a twentieth of its spare space a second. See [bulk transfers](../bulk-transfers.md).

**Test.** `TestInitialLoadSettlesAtTheRateOfTheArchive` models the rate. It does not cover the call from an append.
