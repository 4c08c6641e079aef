# K254: a Python append whose upload is not visible was repeated without end

**Found by** an independent tester (a model), as two gaps in the fix of K89. Through a TCP proxy that buffers 2 MiB and forwards 64 KiB/s, an append of 1 MiB never got a receipt. Over gRPC with three outbox nodes, 32 KiB got none at 2 KiB/s, and 256 KiB was uploaded 13 times at 32 KiB/s.

**Cause.** The ping waits behind the upload, and its timeout allowed for that only over gRPC. The allowance also ignored that the hedges to the other nodes share the link.

**Fix.** Direct streams get the same allowance, and it is multiplied by the number of nodes. The 1 MiB now takes 48 s, or 104 s with three nodes, and the 256 KiB takes 42 s instead of 108 s.

**Test.** `test_repeated_append_completes_below_the_assumed_rate`, `test_upload_timeout_covers_a_hedge_to_every_endpoint_at_the_lowest_rate`.

**Cost.** If the replacement of a silent connection is silent too, it is replaced later: by 1 s for each 32 KiB of the append and each node, which doubles each time. Hedges to other nodes do not wait for that.

**Still open.** The case of 2 KiB/s with three nodes still gets no receipt. At 4 and 6 KiB/s it does. The connections are closed in mid-upload, by the code through the server's keepalive: gRPC counts only whole frames as activity, and one of 16 KiB takes 24 s at a third of that link, against a limit of 15 s. `test_slow_upload_over_grpc_does_not_share_its_link_with_hedges` is the expected failure.

**Tried.** The allowance on every connection after an expired upload changed nothing. Not hedging such an append was rejected without a trial: a paused node would then hold a large append for minutes beside healthy ones.
