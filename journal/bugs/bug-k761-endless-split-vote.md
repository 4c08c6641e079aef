# K761: two voters split every vote

In seed 78 of the random faults, with sites, the coordinators had no leader for a minute. One had been demoted, and the former leader had restarted on an old disk.
It no longer knew that it had led, while the other voter did not count it, so both had rank 0. Their timeouts were 13 or 14 ticks, and halving them for a quick
failover made both 7. So they campaigned within one round trip of each other for ever.

The first fix added up to four round trips of jitter after any failed election. That delayed an ordinary failover, and `TestSlowSiteHoldsNoOtherBack` failed in 14 of 30 runs.
The jitter now begins with the backoff, after three failed elections. `TestTimeoutsAfterFailedElectionsDifferByRoundTrips` fails without it.
With it taking effect at 30 s, seed 78 elected a leader and passed the whole checker.
