# HTTP/JSON routes of the public services. Gateways serve ReadService and AdminService, and outbox nodes AppendService.
# A GET takes the request's fields as query parameters, as in /v1/streams?stream=NAME.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: genpin.v1.ReadService.GetContext, post: /v1/context, body: "*"}
    - {selector: genpin.v1.ReadService.GetSchema, get: /v1/schema}
    - {selector: genpin.v1.ReadService.GetEndpoints, get: /v1/endpoints}
    - {selector: genpin.v1.AdminService.ExtendSchema, post: /v1/schema, body: "*"}
    - {selector: genpin.v1.AdminService.DropFromSchema, post: /v1/schema/drop, body: "*"}
    - {selector: genpin.v1.AdminService.OpenCluster, post: /v1/open, body: "*"}
    - {selector: genpin.v1.AdminService.GetStatus, get: /v1/status}
    - {selector: genpin.v1.AdminService.MoveShards, post: /v1/shards/move, body: "*"}
    - {selector: genpin.v1.AdminService.SplitShards, post: /v1/shards/split, body: "*"}
    - {selector: genpin.v1.AdminService.CreateSnapshot, post: /v1/snapshots, body: "*"}
    - {selector: genpin.v1.AdminService.ListSnapshots, get: /v1/snapshots}
    - {selector: genpin.v1.AdminService.DeleteSnapshot, post: /v1/snapshots/delete, body: "*"}
    - {selector: genpin.v1.AppendService.Append, post: /v1/append, body: "*"}
    - {selector: genpin.v1.AppendService.Erase, post: /v1/erase, body: "*"}
    - {selector: genpin.v1.AppendService.OpenStream, post: /v1/streams/open, body: "*"}
    - {selector: genpin.v1.AppendService.GetStream, get: /v1/streams}
    - {selector: genpin.v1.AppendService.DeleteStream, post: /v1/streams/delete, body: "*"}
    - {selector: genpin.v1.AppendService.CreateSourceMarker, post: /v1/source-marker, body: "*"}
    - {selector: genpin.v1.AppendService.GetSchema, get: /v1/schema}
    - {selector: genpin.v1.AppendService.BeginBackfill, post: /v1/backfills/begin, body: "*"}
    - {selector: genpin.v1.AppendService.StageBackfillChunk, post: /v1/backfills/stage, body: "*"}
    - {selector: genpin.v1.AppendService.EndBackfill, post: /v1/backfills/end, body: "*"}
