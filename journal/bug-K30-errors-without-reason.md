# K30: errors without a reason

**Found by** a review of the first release: a batch of reads above 8 MiB ended its stream with `CANCELLED`, and an error with a long text became `INTERNAL`.

**Cause.** A handler that receives on another goroutine saw only the end of its context. A status carries its message twice in headers, of which gRPC's C core accepts 8 KiB.

**Fix.** A direct stream that received an oversized message ends with `LIMIT_EXCEEDED`, whatever its handler returns. A status keeps the beginning and the end of a long message or metadata value.

**Test.** `TestOversizedMessageIsRefused`, `TestLongErrorKeepsItsReasonWithin8KiBOfHeaders`.

## Over HTTP/2

The gRPC library sends its own `RESOURCE_EXHAUSTED` before a handler or an interceptor sees the message.

**Fix.** The public services read each message's header from the transport stream themselves. A higher limit in the library would only move the error and raise the memory of a call, and a trailer cannot be withdrawn from a call that succeeds.

**Test.** `TestOversizedMessageOverHTTP2HasAReason`, `TestMalformedMessageOverHTTP2EndsItsCall`.

**Cost.** It uses methods that the library does not promise; without them the library receives as before, and the test fails. A unary call ignores a second request instead of failing.
