# The clients' document cache

## Problem

An answer of `local` has 28 KB, of which 21 KB are 20 texts out of 100,000. Between machines that sets the number of gateways.

## Options

| Option | Why not |
|---|---|
| The gateway assigns slots for each stream, and the client mirrors them (the prototype; 28 to 6.5 KB) | The corpus is sent and held once for each stream. Python has a stream for each thread, and a gateway needs 2 MiB for each stream |
| The gateway sends only ids, and the client fetches what it lacks | With 20 hits, a miss rate of 0.05% already puts a second round trip into the p99. When nothing repeats, every read has one |
| The client sends what it holds | It does not know the hits before the search, and a filter of 100,000 bodies has 100 KB |
| A digest of the content as the key | It needs no history id, but the gateway must have the body to name it. With the id as the key, it skips its own cache and the fetch |
| **The gateway estimates, and the client verifies** | Kept |

Each gateway has one table of fixed size for all clients, keyed by the cache's random id and the document's version. A record has the
body's size, so that limits on a response do not depend on the cache, and the client's epoch at the time of sending. A request says
which epochs the client still holds. So the gateway follows evictions without a message, and without knowing of other gateways.

A wrong estimate costs one repetition of the read, so the table needs no lock, no order between streams and no cleanup. The state
travels in the request, so neither the stream's nor the router's code has changed.

A first draft counted received bytes, as a ring. Several gateways each send the same body, so that counter would have evicted a corpus
that fits. An epoch therefore gives up the bytes of a body that is received again.

## What the tests found

The repetition sent an empty request, because the router clears a finished read's. Only the test with a lost response showed that.

## Measurements

`local` with 100,000 customers: 23,465 bytes a read over unary gRPC, which has no cache, and 2,076 with it. Of 120,000 reads, 1 and 0
were repeated in two runs. Restoring 20 bodies costs the client 13 µs on a busy Zen 3; with a Go map instead of a prefetched table it was 16.
With real vectors (30,000 documents, 5 s after a warm-up of 3) an answer had 4,887 bytes. The cost when nothing repeats was not measured.

An independent tester (a model) compared 38,950 answers with those of a client without a cache, and found no difference. A cache of 100 KB
or less, beside concurrent reads, repeats up to a third of them, and receives more than none would.

## Real vectors, and no repeats

`local-real` with 300,000 MiniLM vectors, whose texts exceed the cache, and 4,096 queries with noise, at 5,000 reads/s from a cold start. Successive steps of 30,000 reads had 7,534, 3,408, 3,065 and 2,971 bytes an answer,
against about 23,000 without the cache, so 95% of the text is saved. 19 of the 120,000 reads were repeated. So few distinct queries flatter the cache.

`BenchmarkDocumentCache`, three runs on a busy Zen 3, for 20 bodies of 1 KB and including the building of the response: 15 µs if all are held, and 35 to 47 µs and 21 KB of garbage if none ever repeats.

One goroutine did that work and ran the callbacks for a whole stream. A message with 24 results or more is now divided among cores.
