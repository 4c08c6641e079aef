# K183: above capacity, no large walk was answered

**Found by** an independent tester (a model): 32 clients repeated a long filter walk, and 0 of 160 reads were answered. A regression from the fix of K144.

**Cause.** Up to 40 walks shared the processor in equal time slices, so all reached their deadlines together.

**Fix.** A walk yields only to reads that have not started. Suspended walks form one flow of the queue, whose turn goes to the oldest walk of a client with room for a permit.

**Test.** `TestLongWalksEndOneAfterAnother` in `internal/gateway/loop`.

**Cost.** After its first 20 ms, a walk could wait for older, longer ones, until the fix of K196 changed these turns. Each resumption scans the reads of the large loop.
