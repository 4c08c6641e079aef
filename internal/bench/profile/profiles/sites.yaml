# Three sites on one machine. Each has an outbox node, a coordinator, two gateways, clients, producers and one replica
# of each shard. The reads without a lease are half default reads, and half in sessions with a max_staleness.
extends: local
customer_count: 1000000
stream_count: 9
read_mix:
  bounded_share: 0.33335
  bounded_session_share: 1
  remote_token_share: 0.05
shape:
  site_count: 3
  gateway_count: 6
  replica_count: 3
cluster_settings:
  emulated_links:
    - {sites: [site-0, site-1], round_trip: 30ms, jitter: 2ms, megabits_per_second: 2000}
    - {sites: [site-1, site-2], round_trip: 40ms, jitter: 2ms, megabits_per_second: 2000}
    - {sites: [site-0, site-2], round_trip: 66ms, jitter: 2ms, megabits_per_second: 2000}
