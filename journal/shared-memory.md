# Shared memory between the processes of one machine

## Problem

Sending, receiving and waking were about 30% of the servers' CPU time on `local`, with some 28,000 exchanges a second between processes.

## Options

A throwaway program exchanged 2 KiB for 8 KiB between two Go processes, about 3,000 times a second, on 32 idle virtual CPUs of a Zen 3. Two runs each.
The caller's time includes the sleep that paces it.

| Transport | Caller's CPU, µs | Server's CPU, µs | Median round trip, µs |
|---|--:|--:|--:|
| Loopback TCP | 62, 64 | 25, 27 | 46, 48 |
| Unix socket | 55, 47 | 26, 23 | 36, 30 |
| Shared memory, and a thread that waits on a futex | 57, 60 | 78, 81 | 64, 68 |
| **Shared memory, and a descriptor in Go's poller** | 45, 41 | 13, 11 | 18, 17 |

Wrong guess: that the wake-up is nearly everything, so that no transport could gain. Half of the server's time was the socket. Wrong too: that a futex
is the cheapest wake-up. A blocking system call makes Go's monitor thread poll, and takes the thread's processor away.
Spinning was not tried: a host's messages are 200 µs apart, which is ten times the cost of a wake-up.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Level | The bytes beneath TLS, so admission, framing and every handler are unchanged | Messages in place: the peer could change them while they are decoded |
| A full ring | The socket takes over until the reader has caught up | Waiting for room needs a second notification, and a second implementation of non-blocking sends and of the user timeout |
| Notification | A pipe, written only if the reader sleeps. It also ends with the peer | An `eventfd` shares its flags, so a peer could make the server's write block. The futex above |
| Passing descriptors | An abstract Unix socket of the client, and a secret in the header frame | Files in `/dev/shm` outlive a kill. `/proc/PID/fd` needs the same user |
| Injected faults | A held write goes to the socket, and a read from memory waits for the partition. So fault tests run this path | Sockets whenever faults are enabled |
| A proxy on the machine | The offer names the client's address, and the server refuses another | |

A paused peer fills the ring and then the socket, as before. The memory is sealed against truncation. A server shares at most 128 streams, and unary calls share nothing.
Local streams are no longer compressed, which took 1.8 cores at 1,000,000 events/s.

The simulation and the race detector do not run this code: one has no descriptors, and the other cannot relate two mappings. The audit and `test/faults` do.

## Gain, by itself

One build with and without the offer, alternating, three runs each of 4 to 5 s with 200,000 customers, on 32 otherwise idle virtual CPUs. No read failed.

| Profile | Transport | Server cores | p50, ms | p99, ms |
|---|---|---|---|---|
| `local` | Sockets | 13.1, 12.5, 13.5 | 1.8, 1.7, 1.8 | 7.2, 5.6, 7.2 |
| | Shared memory | 10.3, 10.4, 11.3 | 1.6, 1.7, 1.8 | 5.4, 5.6, 6.1 |
| `peer` on six CPUs, 30,000 reads/s | Sockets | 4.6, 4.6, 4.6 | 2.2, 2.3, 2.8 | 7.5, 7.6, 11.8 |
| | Shared memory | 4.3, 4.3, 4.4 | 1.7, 1.7, 1.7 | 6.3, 5.6, 6.0 |
| The same, 50,000 reads/s | Sockets | 5.8, 5.7, 5.7 | 49, 23, 160 | 170, 84, 348 |
| | Shared memory | 5.7, 5.4, 5.4 | 33, 13, 10 | 120, 75, 48 |

Half of the gain on `local` is in the gateways. A cluster with one node on each machine gains nothing.

## What remains

The target of 6 cores and 4 ms is missed. One profile of `local` with shared memory, in cores:

| Search | The roles' other code | Go's scheduler and poller | Notifying a sleeping reader | Emptying the pipes | Log writes and fsyncs | Monitor thread | Other | Sum |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.8 | 4.6 | 2.2 | 0.7 | 0.2 | 0.2 | 0.15 | 0.2 | 11.0 |

With free messages, 7.8 cores would remain. So no transport or batching reaches the target on this CPU: the search and the gateway's own work must shrink too.
On `peer` at 50,000 reads/s the document host alone takes 3.0 to 3.2 of the six cores.

## A status that outran the close (K1070)

A stopping server closes a stream before it cancels the handler, so that the client sees `UNAVAILABLE` and tries another node. With shared memory, the close
woke the stream's reader before it released the memory. The reader cancelled the handler, whose `CANCELLED` then reached the client through the ring:
405 times in 45,000 on a busy machine, and once in CI. A write now fails from the start of the close: 0 in 45,000. The test repeats the race 300 times.
