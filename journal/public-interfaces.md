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
