# K30: errors without a reason

**Found by** a review of the first release: a batch of reads above 8 MiB ended its stream with `CANCELLED`, and an error with a long text became `INTERNAL`.

**Cause.** A handler that receives on another goroutine saw only the end of its context. A status carries its message twice in headers, of which gRPC's C core accepts 8 KiB.

**Fix.** A direct stream that received an oversized message ends with `LIMIT_EXCEEDED`, whatever its handler returns. A status keeps the beginning and the end of a long message or metadata value.

**Test.** `TestOversizedMessageIsRefused`, `TestLongErrorKeepsItsReasonWithin8KiBOfHeaders`.

**Still open.** Over HTTP/2, the gRPC library itself refuses an oversized message before genpin sees it: `RESOURCE_EXHAUSTED` with both sizes, but without a reason.
