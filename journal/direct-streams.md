# Direct streams beside gRPC

## Problem

On the baseline, `smoke` used 6.8 cores for 500 reads and 800 events a second, and `local` used 19 cores at every read rate. A system-wide
profile of `smoke` showed that the cost was waking threads, not work: 28% `finish_task_switch`, 14% the spin lock under a wake-up, and by
caller 21% Go's `sysmon` and 19% its scheduler. In these virtual machines a wake-up is an inter-processor interrupt and so a VM exit.

A gRPC message passes from the caller to a writer goroutine, and from a reader goroutine to the receiver. Each hand-off can wake a thread.

## Options

| Option | Verdict |
|---|---|
| Tune gRPC: fixed windows, pooled buffers, GOMAXPROCS | Done first; about 4% (process-runtime.md). The hand-offs remain |
| A protocol of our own for each hot path | Six protocols with their own authentication, errors and tests, and the store protocol would stop being plain gRPC. Not built |
| **One transport under gRPC's stream interfaces** | Chosen (cb83b62, 9be426a). A stream gets its own TCP connection to the same port. Handlers and generated clients are unchanged, and a server that speaks only gRPC is detected in the handshake |

Reads and writes are raw, non-blocking system calls. One that goes through the scheduler wakes `sysmon`, which then sleeps and wakes every 20 µs.

## Gain of the transport between nodes, by itself

8-core virtual machines, alternating, 6 s runs; two runs of each for `smoke`, one for `peer`.

| Case | gRPC | Direct |
|---|---|---|
| `smoke`: server cores | 5.4, 5.6 | 4.05, 4.2 |
| `smoke`: read p50, ms | 5.8, 7.4 | 2.2, 2.7 |
| `peer` at 10,000/s: µs a read | 448 | 424 |
| `peer` at 25,000/s offered: served, µs a read | 22,554, 226 | 25,017, 201 |

I had expected a factor of two or three, and got a quarter. `fdatasync` still goes through the scheduler, so `sysmon` still wakes for every
generation. Making it raw would hold a processor, and with it every garbage collection, for as long as the disk stalls. Asynchronous I/O would avoid
that at the price of a second, Linux-only log writer; it was not built. Doubling the cut interval was the cheaper way to halve that cost.

The client's streams and the gateway's alarm were converted in the second commit, and not measured apart.

## What went wrong

- `Dialer.Close` did not close direct streams. A power-loss test caught it: the replica reported a generation after its "last" report.
- Call options were ignored, including `WaitForReady`, which made two tests flaky (fixed in a4994d8).
- Writing on the gateway's loop saved a hand-off but made the loop the bottleneck; see peak-latency.md.
