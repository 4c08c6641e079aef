# K213: skip-member reports a failure in a group of five

**Found** by a developer (a model). With two of five members lost, each command that `genpin status` printed ended its wait, but exited with 1 and asked for a repetition.

**Cause.** The command required an answer from every other member, including the second lost one.

**Fix.** It succeeds if a majority was told and a wait has ended, and lists the members that were not told. Groups of three are unaffected.

**Test.** `TestSkipMemberSucceedsWhileAnotherOfFiveIsDown`.
