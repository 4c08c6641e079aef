# Refusing appends early

## Requests above a limit

Limits were checked on the decoded request. 61 MiB of empty transactions are 32 million structs, and 2 MiB of nested lists took 128 MiB of
stack. A check in the codec cannot give the documented reason, because gRPC wraps a codec's error as `INTERNAL`. So the handlers of
`AppendService` are wrapped: they receive the bytes, scan them without allocating, and decode only what passed. That replaced a second
decoder with a depth limit for large requests.

The scan must read the bytes as the decoder does. The generated decoder ignores wire types inside a map entry, so a value tagged as a
varint would be skipped by the scan and descended into by the decoder. The scan refuses such an entry.

| Request over gRPC on loopback, three runs on a busy machine | Time until the refusal | Allocated by client and server |
|---|---|---|
| 61 MiB of empty transactions | 93-147 ms | 61-123 MiB |
| 31 MiB of empty transactions | 219-265 ms | 31 MiB |
| 2 MiB of nested lists | 3-4 ms | at most 2 MiB |

The scan is about 1% of a leader's profile at 50,000 events/s. Above 256 MiB the transport refuses a message by its length, with `RESOURCE_EXHAUSTED` and no reason.

## A nearly full disk

A leader refused every append although its followers had room, and status and health showed nothing. It now marks itself impaired, which
makes Raft hand over its groups; in the test, appends resumed after 84 and 134 ms. `/healthz` fails with the cause, but the gRPC health
check still passes. Stores and other sets use that one to choose a node, and a nearly full one delivers and forwards as well as before; and
a cluster whose disks are all nearly full must still start and answer reads.
