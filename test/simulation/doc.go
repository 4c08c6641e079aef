// Package simulation runs whole clusters of real nodes on a simulated clock, network, disk and bucket.
//
// A scenario is a function that [Run] calls with a serving [Cluster], inside a testing/synctest bubble. Time passes
// only while every goroutine waits, so a verdict does not depend on the speed of the machine, and computation takes no
// simulated time. Each scenario has its own operating system process with one processor.
//
// A seed selects the latencies, the workload and the faults. The Go scheduler is not seeded under plain go test, so
// two runs differ in detail. scripts/simulate builds the tests with a runtime that repeats a run exactly.
//
// The random faults overlap: kills, power loss with torn writes, pauses, one-way cuts, delays between sites, crashes at
// failpoints, shard moves, outages of the backup location, and disks that are old, empty, corrupt, slow, full or not
// mounted, also on a whole Raft group. After each, the cluster must recover within one simulated minute. A new kind goes
// into test/audit/schedule, or into random.go if real processes cannot have it. A paused node's sockets, fsyncs and Raft
// ticks stop, but some of its timers still fire.
//
// Code that runs here must not hold a sync.Mutex across I/O, a timer or a channel operation while another goroutine
// locks it: that goroutine stops the clock. Run reports its stack. Shorten the critical section, or use wait.Mutex.
package simulation
