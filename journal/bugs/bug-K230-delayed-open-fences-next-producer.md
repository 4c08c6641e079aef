# K230: a delayed `OpenStream` attempt fences the next producer, or recreates a deleted source

**Found by** an independent tester (a model). An attempt that a cut link had held for 9 s arrived after its retry had succeeded and the client had opened the stream again. The only producer was fenced and lost its staged parts.
After `DeleteStream`, such an attempt created a source without a producer, which failed every `max_staleness` read.

**Cause.** A stream's record had only the `request_id` of its last open, and a deletion removed that too.

**Fix** (`internal/outbox/partition/superseded_opens.go`). Each partition keeps its last 16,384 superseded requests, and refuses them with `STREAM_FENCED`. Every member derives them from the entries, whose format stays.
Both clients reuse the id of a failed call, and take a new one after this refusal.

**Limit.** An attempt of a call that never took effect is unknown to the outbox, and counts as a new call. A member that has run an earlier release knows only the requests since its last snapshot.

**Tests.** `superseded_opens_test.go` in that package.

**Cost.** One optional field of up to 128 KiB in a partition's snapshot. A client that uses one `request_id` for separate calls on a stream is refused; the documentation has always asked for a random one.
