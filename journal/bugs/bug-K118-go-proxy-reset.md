# K118: a proxy's reset failed the Go producer for good

- **Found by** an independent tester (a model).
- **How it showed.** An outbox restart behind an HTTP/2 proxy gave `Internal`.
- **Cause.** gRPC maps `RST_STREAM` to `Internal` or `Canceled`, which were not retried.
- **Fix.** Without a reason, both count as `UNAVAILABLE` in every call and read stream, as in Python.
- **Test.** `TestStreamThatAProxyResetsIsReplaced`.
- **Cost.** None.
