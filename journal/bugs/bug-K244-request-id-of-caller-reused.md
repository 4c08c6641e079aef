# K244: the Go client reused a request id that its caller had set

**Found by** an independent tester (a model), after the fix of K234: a caller repeated a failed open with its own id. A later plain `OpenProducer` got the same epoch, and committed the abandoned parts of the first producer.

**Cause.** The client kept the id of every failed open for the next one.

**Fix.** It keeps only ids that it has drawn. Python callers cannot set one.

**Test.** `TestRequestIDOfTheCallerIsNotReused`.

**Cost.** None.
