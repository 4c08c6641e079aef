# The clients' rules for failing gateways

[How the Go client chooses a gateway](client-hedging.md) has the reasons.

The Go client carries `StreamContexts` and `StreamAppends` on [direct streams](../docs/architecture.md), and the Python client all its calls. Through a proxy that
speaks only HTTP/2, they use gRPC. `GetEncodedContexts` passes the Go client several reads for one message, and returns each response undecoded, in the receive buffer.

A `ContextRequest` without a `request` is a ping, which gets an error at once. Both clients use it, and these rules, to keep one gateway's failure from failing reads:

| Event | What the client does |
|---|---|
| A read is late: older than 10 ms, and than three times the mean of the fastest gateway in use | Sends it to another gateway too, and takes the first answer |
| A read has used a quarter of its timeout | It is also sent to an avoided gateway. These copies may add another 5% |
| A gateway is late, fails a read that may work elsewhere, or loses its connection | Avoids it until it answers in time. It gets a copy of one read in 20, at most every 10 ms |
| No connection, or `COORDINATOR_UNAVAILABLE` | Tries the gateways until the deadline |
| `STORE_UNAVAILABLE`, `STORE_LAGGING`, `STALENESS_EXCEEDED`, `GENERATION_NOT_PUBLISHED` | Tries up to three gateways |
| `OVERLOADED` | Tries another gateway. These retries and the second copies of late reads add at most 5% to the answered reads, and stop when 5% are refused. Only at that share, counting refused copies, does the Go client fail the next 8 reads for that gateway itself, within 500 ms, so that refusals do not use up its capacity |
| A stream moves no bytes for 100 ms, and for 500 ms after a ping | Replaces the connection, and repeats its reads. The 500 ms double while that keeps happening, up to 8 s |
| The deadline passes | Returns the read's last error that had a reason, or else `DEADLINE_EXCEEDED` |
