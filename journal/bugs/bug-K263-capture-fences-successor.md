# K263: a retrying capture fenced its successor

Found by an independent tester (a model).

**How it showed.** A second instance exited with "another capture has started", while the first kept retrying with the old mapping.

**Cause.** To discard or resume staged parts, capture opened its stream again unconditionally. It knew of a successor only from its last heartbeat.

**Fix.** That call has the new field `OpenStreamRequest.previous_request_id`, with which the outbox refuses it if another request has opened the stream since.

**Also considered.** `expected_epoch` always keeps the staged parts. A check before the call leaves a race.

**Test.** `TestResetWithStagedPartsDoesNotFenceASuccessor`.

**Cost.** One field in the API. A released outbox ignores it, so the fix needs an upgraded outbox.
