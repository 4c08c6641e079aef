# K338: decoding a packed row needed a coordinator majority

**Found by** an independent tester (a model): with two of three coordinators killed, the Python client's feature reads on a lease or with `max_staleness` failed with `COORDINATOR_UNAVAILABLE`, unless it had decoded the group before. Go's `DecodeFeatures` failed too.

**Cause.** The clients fetch the schema with `GetSchema`, which began with a default read.

**Fix.** `GetSchemaRequest` may have a generation and a history. The gateway then needs only a store, as for the rows that it names itself, and refuses another history. That closes the remaining case of [K320](bug-K320-client-keeps-schema-of-earlier-cluster.md).
Since such a call has no confirmation, the gateway sends the published terms, or that of the lease, and a replica checks them as for a query ([K292](bug-K292-replica-serves-before-the-comparison.md)).

Rejected: a lease token in the request, because `DecodeFeatures` gets only the group; and repeating the read unpacked, which `DecodeFeatures` cannot do either.

**Not covered.** A gateway that has started during the outage knows no history until it serves a lease, so the client asks another. It knows no terms either, so it sends the row's ([K440](bug-K440-gateway-without-terms-fetches-no-schema-for-a-row.md)).

**Test.** `TestPackedRowIsDecodedWithoutCoordinators`, `TestSchemaOfAGenerationIsFetchedWithoutCoordinators`, `TestReplicaWithAnOldDiskAnswersNoReadWithoutTheOutbox`, `test_schema_cache.py`.

**Cost.** Three optional fields. Earlier gateways ignore them and earlier clients do not send them, so the fix needs both.
