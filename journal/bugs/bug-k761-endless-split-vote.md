# K761: two voters split every vote

In seed 78 of the random faults, with sites, the coordinators had no leader for a minute. One had been demoted, and the former leader had restarted on an old disk.
It no longer knew that it had led, while the other voter did not count it, so both had rank 0. Their timeouts were 13 or 14 ticks, and halving them for a quick
failover made both 7. So they campaigned within one round trip of each other for ever.

The jitter is now drawn after the halving and the backoff, and covers four round trips after a failed election. With that change taking effect at 33 s, the same run
elected a leader and passed the whole checker. `TestTimeoutsAfterAFailedElectionDifferByRoundTrips` fails without it.
