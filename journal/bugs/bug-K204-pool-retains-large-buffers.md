# K204: messages of 16 to 32 MiB piled up in the buffer pool

**Found by** a developer (a model) who ran the case of K195 without its pause: 250 searches with results of 18 MB, from 10 streams, took a gateway to 2.7 GiB. The live heap grew with every collection.

**Cause.** `Get` allocated every buffer above 16 MiB, but `Put` rounded a capacity down, and kept those below 32 MiB. A pooled buffer survives one collection and counts as live, so each collection raised the goal of the next. All roles and the Go client use this pool.

**Fix.** `Put` drops a buffer above 16 MiB.

**Test.** `TestBufferPoolDropsBuffersAboveItsLargestSize`. With a pause, the gateway's peak RSS fell from 2,860 to 2,952 MiB (four runs) to 600 and 677 MiB.

**Cost.** None.
