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

## The lock that limited a process (K1100)

**Problem.** `local-real` on a million vectors queued for up to a second at 30,000 reads/s while half of the cores were idle, and we had looked for the cause in the search scheduler and the gateway.
Times recorded inside the gateway showed something else. Of a typical read's 1,400 ms, 1,120 passed before it started, 30 at the stores, and 250 between its end and the encoding of its result. So the client was not taking
results, and the gateway starts no read of a client with 32 MiB of those. A blocking profile of the client had 40 to 65 s of waiting for this cache's `sync.RWMutex` in 8 s.

Every response with a new body took the write lock. Once several goroutines wait, each is woken by its predecessor. That allowed about 15,000 responses a second, or 65 µs for each, for all clients
of the process together, which is why more clients did not help.

`local` with 200,000 customers and 600,000 documents, so that most bodies miss, at 30,000 reads/s for 8 s after 5 s. The first two rows alternated on one 32-core machine, and the last two on another.

| Version | Answered a second | p50 ms | Errors | Repeated reads | Steal, cores |
|---|---|---|---|---|---|
| `sync.RWMutex` | 7,953; 10,866; 15,574 | ∞; ∞; 3,899 | 116,000–176,000 | 43,000–75,000 | 18; 16; 1.6 |
| `sync.Mutex`, with copies and comparisons outside | 23,057; 20,326; 19,436 | 844; 2,032; 2,097 | 56,000–85,000 | 69,000–83,000 | 0.2; 0.9; 2.3 |
| Lock-free lookups, and updates left to the lock's holder | 29,071; 29,837; 30,059 | 65; 5.3; 2.9 | 7,176; 802; 0 | 43,288; 9,081; 153 | 2.3; 2.0; 0.05 |
| **That, and a reserve that follows the lag** | 30,033; 30,031; 30,070 | 3.4; 2.9; 2.8 | 0 | 316; 144; 178 | 0.25; 0.02; 0.02 |

**Wrong guess:** that a lock held for a microsecond needs no more than a plain mutex, whose waiters spin. They still waited for 48 to 52 s in 8 s. Go's mutex hands over in FIFO order once a waiter is a millisecond old, so one
preempted holder starts a convoy that never ends. Locks for stripes were rejected on paper: a response touches 20 of them, so each is busy enough for the same convoy.

**The reserve.** The cache withdraws its oldest eighth from the gateways before it evicts that. When every body misses, an eighth lasts 45 ms. Slower reads then refer to evicted bodies and are repeated with all 20, which
sustains the backlog. The reserve now grows by twice the new bytes that arrived during the slowest recent read. Its gain is **not isolated** by the table, because the runs without it had more steal time. The one run with it that
began with a backlog (a p99 of 356 ms in its first second) repeated 316 reads.

## LRU instead of FIFO

The tenth of the reads that have a filter return rare documents. Those pushed the popular ones out, and every gateway then sent each again. A client cannot fix that alone, because the gateways' estimates would not follow. So a gateway that
omits a body from the older half of the epochs asks for its **renewal**, and both sides move it to the current epoch. Renewals do not count towards the end of an epoch, or they would cause further renewals.

| `local-real`, 1M MiniLM vectors, two gateways, three alternating runs | Bytes of an answer |
|---|---|
| FIFO | 5,979; 5,962; 5,973 |
| LRU | 4,035; 4,035; 3,991 |

About 2,000 of those are no bodies, so the bodies' bytes are halved. CPU time and latency did not differ beyond the noise. The Python client does not accept renewals yet.

## Admission

On many machines an answer of `carrier` still had 18 KB. Each gateway has to send a body once before it can omit it, so with many gateways a popular body must outlast many more reads. The rare bodies of the filtered
reads replaced the whole cache in about 40,000.

| Option | Why not |
|---|---|
| A client uses few gateways, or sends similar queries to the same one | It would override the balancing of load, and the rules for failures |
| Keep one in four new bodies, at random | It needs a constant, and every popular body is sent four times |
| Keep a body that the gateway's table has ever had | How long the table remembers depends on the number of clients |
| **Once the client evicts, keep a body only from its second use within the client's epochs** | Kept. That is the use which would have been a hit, so it needs no constant. A record without a size remembers the first |

It changes no message, so it also applies to Python and to older clients. The price is a second transfer of each new body.

The real cache and table were run with a model of the traffic: 4,096 queries with 27 popular documents each, a tenth of the reads among 1,000 others, a rewrite for every ten reads, and no delay.

| Bodies sent for each read, after 500,000 reads | Before | With admission |
|---|--:|--:|
| 8 gateways | 6.9 | 2.0 |
| 2 gateways | 2.0 | 1.6 |
| 2 gateways, uniform among 100,000 documents; among 600,000 | 0.2; 16.6 | 0.2; 16.6 |

With 8 gateways the gain takes 200,000 reads of a client process to appear. The model explains only 11 of the 18 KB, own documents included. That run was overloaded, so the reserve had probably grown too.
