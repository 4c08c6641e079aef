# K162: an outbox of the first release acknowledged staged parts and saved no event

- **Found by** an independent tester (a model).
- **How it showed.** `append --atomic` exited with 0 and saved only the position.
- **Cause.** That outbox ignores `part`, and took the request for a checkpoint, because it had a `checkpoint_sequence`.
- **Fix.** Both clients send parts and commits without `checkpoint_sequence`, which that outbox refuses. Unlike a probe before the first part, this also holds when the leader changes during an upgrade. Go also refuses `FollowSource` there, as Python does.
- **Test.** `TestFirstReleaseRefusesStagingAndSources`, `test_part_has_no_checkpoint_sequence`.
- **Cost.** None.
