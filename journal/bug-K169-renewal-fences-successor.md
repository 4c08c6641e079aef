# K169: on an outbox of the first release, a fenced producer's renewal fenced its successor

- **Found by** an independent tester (a model).
- **How it showed.** Both producers got `STREAM_FENCED`. No data was lost.
- **Cause.** That outbox ignores `expected_epoch`.
- **Fix.** Both clients compare the epoch with `GetStream` first. A successor that opens between that call and the renewal is still fenced, until the outbox is upgraded: the first release has no conditional open.
- **Test.** `TestFencedProducerDoesNotRenewItsEpoch`, `test_fenced_producer_does_not_renew_its_epoch`.
- **Cost.** One more call for each renewal.
