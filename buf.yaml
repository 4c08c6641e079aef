version: v2
modules:
  - path: api
  - path: internal/outbox/outboxpb
  - path: internal/replication/replicationpb
  - path: internal/fault/faultpb
  - path: internal/coordinator/coordinatorpb
