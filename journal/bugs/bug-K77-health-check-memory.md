# K77: health checks without a token exhaust a node's memory

**Found by** an independent tester (a model): four gzip-compressed health checks, 1 MiB in all, made a TLS node allocate 3 GiB.

**Cause.** A gRPC server has one message limit for all methods, 256 MiB between nodes. The health service needs no credentials, and a dependency registers gzip.

**Fix.** The health handlers read their request from the transport stream themselves: at most 1 KiB, uncompressed, and followed by the end of the request.
A connection may run 64 health calls, and `/metrics` serves 32 scrapes at once.

Rejected: the tap handle does not see `grpc-encoding`, and a unary interceptor runs after decoding. Never reading the request would leave a `Watch` free to buffer
its 8 MiB window, 8,192 times on a connection. A limit on health calls for the whole node would let one caller fail the load balancer's checks.
The transport stream's methods are reached through an interface, so a gRPC release that removes them fails every health test.

**Test.** `TestHealthCallsWithoutCredentialsAreBounded` in `internal/node`.

**Cost.** None on reads or writes. A compressed health request is refused. The number of connections is still unlimited; each costs a fixed amount.
