# K41: a suspended machine understated staleness

**Found by** a review of the fault model.

**Cause.** Go's monotonic clock stops during a suspension.

**Fix.** Gateways and coordinators take their time from `wait.StartClock`, which reads `CLOCK_BOOTTIME` on Linux and `CLOCK_MONOTONIC` on macOS.

**Test.** `TestUptimeCountsSuspension`, in a time namespace whose boot clock is ahead. No real suspension was tested, and nothing on macOS.

**Cost.** A system call for each reading of the clock. A hypervisor that hides a pause from all of its guest's clocks still defeats it.
