# K95: empty coordinators and a restoring shard deadlock

Found by an independent tester (a model). The cause and the fix are with [K74](bug-K74-coordinators-publish-backwards.md). See `TestFloorRisesWhileTheGroupResumes`.
