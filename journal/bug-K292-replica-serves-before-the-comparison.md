# K292: a replica serves the generations of old disks until it reaches the outbox (open)

- **Found by** a developer (a model), while fixing [K276](bug-K276-replica-continues-old-disks.md).
- **How it shows.** After a rollback is undone on every node but one replica, that replica starts while the outbox is down. If it has the published generation, reads with `max_staleness` return the contents of the old disks.
- **Cause.** Only the subscription carries terms. A replica serves from its start, and coordinators and gateways compare only generations.
- **Attempt.** A shard refused reads until a subscription had answered. That removed the wrong answer, but the control, with the right disks on every node, then failed its reads too.
  Every replica that restarts during an outage of the outbox would be unavailable, so the change was dropped.
- **Left to try.** The coordinators commit the term with the published generation and send it with each read, so that a replica compares without the outbox. That changes their replicated state, and needs the terms of a replica's retained generations.
- **Test.** `test/knownissues/K292_replica_serves_old_disks_without_the_outbox.py` is the expected failure.
