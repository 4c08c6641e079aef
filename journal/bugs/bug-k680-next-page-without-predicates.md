# K680: the benchmark continued a filtered walk without its filters

The first run of the `assistant` profile at a million customers had 3 `INVALID_ARGUMENT` errors in 15,000 reads: "the token belongs to a walk with
another start_node_id or other edge_types or filters". The gateway was right. The generator built the next page's query from the customer alone, so it
lost the hop filters and the unique key. The short test missed it, because its one large account had to be drawn while its contract was active.

`Query.GetNextPage` now builds that query for the generator and the tests. `TestAssistantProfile` has ten large accounts, and fails without the fix.
