# K195: stalled large reads all continued at once

**Found by** an independent tester (a model): after a document host paused for 1.5 s, 250 searches with results of 18 MB took a gateway to 1.8 GiB. A regression from the fix of K145.

**Cause.** A stalled large read gives up its permit, so hundreds started during the pause. All of them then fetched their documents without a permit.

**Fix.** At most 8 stalled large reads keep their attempt. The others discard their results, keep their query only to detect the recovery, and start again through the queue. Restarting all of them was rejected: a pause of 30 ms would cost the oldest walks their progress, as in K183.

**Test.** `TestStalledReadsDoNotAllContinueWithoutPermits`. The random simulation runs with the limit too.

**Cost.** The first round of such a read runs twice. Peak RSS in the script, three runs each: 1,590 to 1,853 MiB before, 1,069 to 1,087 MiB now, and 748 to 894 MiB before K145. The same burst without a pause takes 886 to 1,087 MiB now.

K204 was a second cause. A new script with a document cache of 1 MiB, one run each: 1,671 MiB before both fixes, 1,159 MiB with that of K204 alone, and 875 MiB with both.
