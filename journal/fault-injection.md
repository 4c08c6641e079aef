# Fault injection inside the process

**Problem.** The promises must hold under power loss, full disks and partitions, and the tests must run as an ordinary
user on Linux and macOS. A plain SIGKILL proves little about durability: the page cache survives it, so a missing fsync
goes unnoticed.

These options were compared by reasoning; only the chosen ones were built.

| Fault | Rejected | Chosen |
|---|---|---|
| Power loss | A FUSE file system or dm-flakey needs privileges. Pebble's `NewCrashableMem` works only inside one process (unit tests use it). | A `vfs.FS` wrapper holds unsynced contents in process memory, so SIGKILL loses exactly those. |
| Partition | iptables needs root. A TCP proxy for each pair adds wake-ups to the benchmark, and cannot follow routes that replicas announce at run time. Closing connections is too kind: the peer learns of the fault at once. | A `net.Conn` wrapper holds bytes and the close back, and delivers them in order when the partition heals, as TCP retransmission does. Late delivery of old messages is therefore tested too. |
| Naming the peer of an accepted connection | A preamble before HTTP/2 would make the store protocol non-standard. | Nodes send their name as call metadata; the first call labels the connection. A partition set on the accepting side alone thus lets the handshake through, but no call. |

**Why it is off by default.** `FaultService` can stop a node, and the wrapper copies every write and hides file descriptors. When off,
nothing is wrapped and a hook is one nil check.

**What it does not model.**

- Directory operations are durable at once, so a missing directory fsync is caught only by tests on `NewCrashableMem`.
- Unsynced writes are lost whole, or as a prefix if the kill lands inside a flush; they are never reordered.
- Go offers no way to step only the wall part of `time.Now()`. The injected step reaches only code that asks the injector, which is
  certificate validation. That leases ignore the wall clock rests on their using monotonic readings, not on this fault.
