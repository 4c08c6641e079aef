# Named features, JSON and Python

**Problem.** The profiles read packed rows over one stream. `BenchmarkInterfaces` showed that the same read cost the gateway twice as much with
named features and ten times as much over HTTP/JSON. Naming built a `structpb.Struct`, with two allocations and a map entry per column. HTTP then
decoded the encoded answer again and passed it to `protojson`.

**Change (2987f58).** `row.AppendNamed` writes the encoded `Struct` directly. `wire.JSONFormat` converts the encoded answer to JSON from a plan that it
derives from the message descriptor, and tests eight bytes of text at a time for characters to escape. A property test fills every field of the
response by reflection and compares the result with `protojson`, so a new field of an unsupported type fails the test.

Gateway CPU µs a read, 200 features and 21 KB of text, 64 callers, three alternating runs on an 8-core virtual machine:

| Read | Before | After |
|---|---|---|
| Stream, packed (not changed) | 115, 80, 80 | 95, 76, 89 |
| Stream, named (gains from the first change only) | 210, 178, 166 | 150, 128, 147 |
| HTTP/JSON, named | 942, 826, 805 | 475, 397, 393 |

What is left of an HTTP read: decoding the request 27% (`encoding/json` finds its end, then `protojson` parses 128 numbers by reflection), JSON output
17%, naming 11% (mostly the shortest decimal of each float32) and the socket write 8%. A request parser of our own would repeat `protojson`'s
validation and messages to save a fifth, so it was not built. Keys of `values` now come in schema order; `protojson` sorted them.

Wrong guess: that the allocations were most of the cost of naming. Removing them saved about 40% of it.

**Python (c6c5580).** Testing the column type first and reading `number_value` without `WhichOneof` took 200 floats from 207–219 µs to 118–122 µs.
Reading packed rows with `struct` would be faster still, but would return 0.10000000149 where the other interfaces return 0.1.

## HTTP reads without messages

The request parser that was rejected above became necessary for exact numbers ([value-conversion.md](value-conversion.md)), so `POST /v1/context` now has its own handler:
JSON to the encoded request, and packed rows straight to JSON, in pooled buffers. In a profile on a loaded machine, parsing is 5% of the gateway's time, naming 7%, the rest of
the JSON 8% and the socket writes 8%. `net/http` writes a response in two system calls; joining them would save about 4% and was not built.

**Stalled clients.** 100 clients that never took a 16 MB response held 3.3 GiB for good. A deadline for the whole response would have to be long enough for the slowest link, so
each 256 KiB has its own, of 10 s. That alone bounds the time but not the memory, and a plain budget would let stalled clients lock out the others. So when large responses
reach 256 MiB, a new one displaces those that have made no progress for 250 ms. With the 100 clients the live heap was 440 to 660 MiB, and 137 MiB after 15 s. Another client's
15 MB reads succeeded, except one that arrived while the 100 reads were still queued.

## HTTP at twice the Go client's cost

At 8,000 reads/s, open loop, with packed rows, a gateway took 0.8 cores for the Go client, 1.4 for unary gRPC and 1.6 for HTTP. Of the last: the response's write 15%, the rest of `net/http` 13%,
JSON output 10%, the request 11% (half of it the vector). No part is large, and each costs several times what it does in a loop with warm caches.

| Attempt | Microbenchmark | Gateway µs a read, named features, five alternating runs | |
|---|---|---|---|
| None | | 235–285, median 256 | |
| AVX2 finds the characters to escape | 21 KB: 7.3 to 1.5 µs | 215–295, median 237, with the next row | Kept. A cache of escaped texts could now save only 1.5 µs more |
| A float's digits from three multiplications in one word, instead of a loop | 200 floats: 8.3 to 8.6 µs | | No: the division and the unpredictable branch before it are the cost |
| One system call for a response, by collecting the writes of `net/http` | | 242–285, median 255 | No: the copy costs what the call saves. At 30,000 reads/s, 5.54 and 5.70 cores against 5.53 and 5.67 |

The Go client cost 86 to 107 µs in the same runs, at nearly twice the rate. The two rejected attempts were not committed. Parsing the vector outside the JSON decoder would save 2% by the profile, because the decoder must still validate it.
What is left is mostly the price of one request for each read: a wake-up, three or four system calls, and `net/http`'s goroutine that watches the connection. Only a server of our own would remove that.

**The peak.** On 16 CPUs, with unreplicated stores and 8 processors a gateway, 30,000 reads/s took 3.6 gateway cores through the Go client, 5.2 through unary gRPC and 5.5 to 5.7 through HTTP. After lower rates, HTTP had no error in four runs.
Started at that rate with no connection and a cold cache, it refused reads for the 7 s of both runs, with 14 of the 16 CPUs busy.
