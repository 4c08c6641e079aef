# The Python client on direct streams

**Problem.** A read cost 1.5 ms of client CPU and 2.5 times the Go client's gateway CPU: unary gRPC, and 200 named features in a `Struct`. A silent connection failed every
read for 100 s. Locks made queued calls exceed their timeout.

## Transport

| Option | Why not, or why |
|---|---|
| `StreamContexts` through grpcio | Not built. Its streaming calls hand every message between threads, and the problem below stays. |
| One background thread for all callers | Two hand-offs of the interpreter lock for each read. It serves only calls that overlap another one; see [Threads](#threads). |
| Direct streams on non-blocking sockets, driven by the caller | Chosen. A forked child only has to close its copies of the sockets. |

With reads on direct streams and other calls still on gRPC, a forked worker died with SIGSEGV in its first call. So servers also offer unary methods on direct streams,
in messages that are encoded like those of `StreamContexts`. The client then has one protocol. For a proxy or an older server, a bridge thread speaks that protocol on a socket pair and gRPC
on the other side, so pings, hedges and timeouts have one implementation.

`Call` is a state machine with the Go client's policy ([client-hedging.md](client-hedging.md)), `Multiplexer` connects calls and sockets, and small drivers wait, with `poll` or asyncio.
Differences from Go:

- A hedge is free once a read is 250 ms old and its gateway has answered nothing for half that time. Otherwise the token budget would strand concurrent reads on a gateway that answers only pings.
- Timers act only on what was due when the sockets were last polled. A process that waited for the interpreter lock or blocked its loop would otherwise blame the server.

A producer refuses calls after a fork. Parent and child would send the same sequence number, and the outbox would acknowledge the second as a duplicate.
An outbox without staged transactions ignores the unknown field and acknowledges a part, so `stage` first makes a call that such an outbox refuses.

## Threads

All figures here are client CPU µs a read with every value used, from `test/workloads/testdata/read.py` on a 32-core virtual machine with a load of 50 to 90, alternating.

At first each concurrent call had connections of its own (81792aa). Every `send`, `poll` and `recv` then passed the interpreter lock on, and the gateway could not batch. Now one call
runs in its caller's thread and the others go to a shared thread.

| Threads | Own connections | Shared thread |
|---|---|---|
| 8 | 1,372, 1,306 | 1,224, 1,093 |
| 64 | 2,260, 1,864 | 1,111, 1,122 |

The rest comes from moving between cores: 16 threads cost 966 µs and 4.1 context switches a read, and 333 µs and 1.7 when the process is pinned to one core. Wrong guess: that decoding in the
shared thread would keep the caches warm. It gave 954, 926 and 929 against 1,021, 867 and 951, and was not kept.

Against the released client, pinned to one core, on the same servers:

| Callers | Released | Now |
|---|---|---|
| 1 | 1,762, 1,819, 1,509 | 727, 525, 752 |
| 16 threads | 691, 600, 646 | 403, 381, 434 |
| 64 tasks | 589, 647, 598 | 363, 295, 243 |

Decoding a canned answer takes about 110 µs. A lone read costs much more than a busy one, presumably because it starts with cold caches after every wait.

## Float32

Packed rows hold float32, but every interface returns 0.1, not 0.10000000149. Time for a row of 50 values, the best of 60 repetitions on a loaded machine:

| Method | µs |
|---|---|
| `struct` alone, which is wrong | 2.7 |
| Format with `%.7g` and parse, which is not even always right | 15.6 |
| Scale, round and compare, in a comprehension with assignment expressions | 12.4 |
| The same in a plain loop (chosen) | 8.6 |

The chosen method tries the one multiple of the next higher power of ten that can lie within half a spacing. Compared with `strconv` for all 612 million positive values of its range, it
differed for two, both powers of two, which now take the slow path. NumPy would be faster but would become a dependency, and widening in the gateway would cost it CPU on every read.
The gateway uses the same method for named features and JSON.

Iterating over a slice of a repeated field instead of the field took 20 documents from 47 to 31 µs and a walk from 33 to 26, together with one `setdefault` less.
Filling the frozen dataclasses through `__dict__` saved about 4 µs more and was not kept.

A test that paused nodes and read at once began to fail: `kill` returns before the threads have stopped, and 1 of 12 reads was now faster than that. The test waits for the stop.

## Why threads miss 300 µs

A read from threads cost 520 to 880 µs, and from asyncio 250 to 300. To find the floor, 32 threads passed a lock round a ring, and each built a request and decoded a canned answer: no socket, and one context switch a read.
CPU µs a read, three runs on 8 CPUs of a shared machine:

| One thread | The ring without work | The ring | The ring, with one thread decoding for all |
|---|---|---|---|
| 168, 170, 201 | 54, 63, 56 | 402, 365, 452 | 425, 420, 430 |

So no way of doing I/O reaches the target on that machine. The switch itself is the smaller part. The interpreter writes to every object that it touches, for the reference count, so each thread that wakes on another core
fetches the whole working set from the previous one. Variants of the real client, two alternating runs:

| Variant | 8 threads | 64 threads | Switches a read |
|---|---|---|---|
| The client | 546, 662 | 784, 754 | 4.0–4.6 |
| All calls in the shared thread | 606, 587 | 747, 724 | 3.4–3.9 |
| And each woken caller wakes the next, instead of all waking at once | 718, 621 | 818, 742 | 4.1–4.5 |
| And new calls are sent only when the last has woken | 525, 513 | 673, 666 | 2.7–3.6 |
| And the signal to the shared thread keeps the interpreter lock (`ctypes.PyDLL`) | 565, 528 | 644, 767 | 2.6–3.6 |
| The client, with the process pinned to one core | 318, 363 | 318, 318 | 1.9–2.7 |

The best variant gains 13%, but one interrupted caller would break its chain of wake-ups, so it was not kept. These were patches of a few lines at run time, and were not committed. Pinning gains far more.
The client does not pin threads itself: several processes would pick the same core, and children inherit the mask. The documentation recommends it.

**The work itself.** Of an asyncio read, converting 200 floats is 29%, the constructors of 30 frozen dataclasses were 14%, the documents 9%, and copying and parsing the bytes 10%. `Node`, `Step`, `WalkPage` and `Document` are no longer frozen.
They hold dictionaries and lists, so they were never immutable or hashable. The machine's noise was larger than this gain. Widening the floats in the gateway would save about a fifth, but needs the schema on the gateway's path for packed rows.

**A lone read** takes 0.4 to 0.5 ms longer than the Go client's, because the same work runs with cold caches after every wait. On a busy machine its median was 1.74 to 1.78 ms; with the process pinned, 1.79 to 2.19;
and polling without sleeping, 1.34 to 1.58, for two to three times the CPU. Neither was kept.

**The gateway's cost** for Python is that of the same protocol at a lower rate: at 1,200 reads/s it has little to batch. `BenchmarkInterfaces` therefore also runs four processes.
