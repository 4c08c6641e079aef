# K166: a delayed `OpenStream` fenced its own producer after an epoch renewal

- **Found by** an independent tester (a model).
- **How it showed.** The only producer of a stream got `STREAM_FENCED`.
- **Cause.** The renewal replaced the stream's `open_request_id`.
- **Fix.** The record keeps that id, and has the renewal's in another field.
- **Test.** `TestDelayedOpenDoesNotFenceARenewedEpoch`.
- **Cost.** One optional field in the stream record.
