# K30: errors without a reason

**Found by** a review of the first release: a batch of reads above 8 MiB ended its stream with `CANCELLED`, and an error with a long text became `INTERNAL`.

**Cause.** A handler that receives on another goroutine saw only the end of its context. A status carries its message twice in headers, of which gRPC's C core accepts 8 KiB.

**Fix.** A direct stream that received an oversized message ends with `LIMIT_EXCEEDED`, whatever its handler returns. A status keeps the beginning and the end of a long message or metadata value.

**Test.** `TestOversizedMessageIsRefused`, `TestLongErrorKeepsItsReasonWithin8KiBOfHeaders`.

**Still open.** Over HTTP/2, the gRPC library itself refuses an oversized message before genpin sees it: `RESOURCE_EXHAUSTED` with both sizes, but without a reason.
The library sends that status before a handler or an interceptor runs. A higher limit there would only move the error, and raise the memory of a call.

**Tried.** 55da099 read each message from the transport stream itself, and gave the reason. It was reverted: every public call then depended on four methods that the library does not promise,
and on a copy of its framing and decompression, and a unary call ignored a second request. That risk outweighs a missing reason on a request that is refused either way.
