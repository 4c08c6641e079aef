# K1120: a restarted site catches up unpaced (open)

**Found** [on real machines](../results-sites.md#on-real-machines), when a site returned after 50 s at 180,000 events/s.

**How it shows.** For 40 s the outbox's leader sent 184 MB/s instead of 85, and the slowest append of a second took up to 1 s instead of 0.3. Nothing failed.

**Cause.** Only the transfers of shards are [paced](../site-rebuild.md#pacing). The site's outbox node copies the missing log at the speed of TCP, and does not serve meanwhile. So the site's hosts subscribe at another site, and the log crosses twice.

**Not built.** Hosts could wait for their own site's outbox node, which would halve the bytes and delay their start by its copy.
