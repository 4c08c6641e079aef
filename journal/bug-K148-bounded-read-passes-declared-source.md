# K148: a bounded read misses a new source

Found by an independent tester (a model).

**How it showed.** For about 100 ms after `OpenStream` with `follows_source` had returned, reads with `max_staleness` of 1 s succeeded, although the manual said that they fail from the declaration on.

**Cause.** Such a read is answered from what the gateway knew at a time within its bound, and at that time no source was declared.

**Not changed in the code.** To see every declaration, each bounded read would need a round trip to the outbox, and could not outlast an outage of the coordinators, which is its purpose.
The manual now says that a declaration is a write like any other in this respect.
