# K169: on an outbox of the first release, a fenced producer's renewal fenced its successor

- **Found by** an independent tester (a model).
- **How it showed.** Both producers got `STREAM_FENCED`. No data was lost.
- **Cause.** That outbox ignores `expected_epoch`, and has no other conditional open.
- **Fix.** Both clients compare the epoch with `GetStream` first. They do not renew at all if the outbox lacks `CreateSourceMarker`, which came with `expected_epoch`, and report the refusal with an unknown outcome.
- **Not fixed.** During the upgrade, a partition's leader may run the first release although the sequencer's does not. A successor that opens between `GetStream` and the renewal is then still fenced.
  Only a request that the first release refuses would close that, and the next release, which knows no such form, would refuse it too.
- **Test.** `TestFencedProducerDoesNotRenewItsEpoch`, `TestProducerDoesNotRenewItsEpochOnTheFirstRelease`, and their Python counterparts. `TestRenewalDoesNotFenceASuccessorOnAPartlyUpgradedOutbox` is an expected failure.
- **Cost.** Two more calls and one generation for each renewal. On the first release, a refusal that follows an unanswered attempt is no longer final.
- **Later.** The first release cannot be in one cluster with this one any more; see [the format version](../format-version.md).
