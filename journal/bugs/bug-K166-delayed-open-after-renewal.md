# K166: a delayed `OpenStream` fenced its own producer after an epoch renewal

- **Found by** an independent tester (a model).
- **How it showed.** The only producer of a stream got `STREAM_FENCED`.
- **Cause.** The renewal replaced the stream's `open_request_id`.
- **Fix.** The record keeps that id, and has the renewal's in another field.
- **Test.** `TestDelayedOpenDoesNotFenceARenewedEpoch`.
- **Cost.** One optional field in the stream record.
- **Not a bug: a delayed attempt after `DeleteStream`, or after another producer's opening.** It creates the stream again, or fences that producer. Nothing is lost or applied twice, and a stream that follows a source makes
  `max_staleness` fail with its name. Remembering old request ids would not prevent it: the attempt of a client that died before any answer has an id that the outbox never saw.
