version: v2
modules:
  - path: api
  - path: internal/outboxpb
  - path: internal/replication/replicationpb
  - path: internal/fault/faultpb
  - path: internal/coordinatorpb
  - path: internal/membership/membershippb
