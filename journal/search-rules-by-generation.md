# Changing a search's answers during an upgrade

**Problem.** The fixes of K1366, K1369, K1370, K1372 and K1373 change answers. Replicas of two releases must agree at every generation, and a lease or named snapshot must keep its answers after the upgrade.

**Options.**

| Where the rules come from | Why not |
|---|---|
| The node's current format version | A snapshot's answers would change at the raise, and at another time on each replica |
| A version in the index definition | A new cluster would begin with the old rules. Graph hosts and gateways have no definition |
| The generation that wrote an item | Existing documents would never be found |
| An epoch of the lineage, which gateways and hosts know | A new cluster has none, and the raise would need a claim |
| The gateway's publication | The coordinators would have to replicate one more number with the published generation |

**Decision.** The cut that raises the format records its generation, and `StoreControl` takes that to every host. A host sets `is_before_format_5` in the query for its backend, and `has_format_5` in the response's entry for the generation. A gateway has a response before it evaluates a walk's filter or an own document, so it needs no other source. A host of the release sends no flag, which is right for every generation that it can serve.

**The keyword index** serves both rules at once. Most texts have the same terms under both. Each other text gets a second row, in a small index that only earlier generations search. That is dropped when the floor passes the raise. Rebuilding at the raise would have refused searches meanwhile, and two whole indexes would have doubled the memory of every corpus.

**Cost.** Two bytes for each generation of a response. Until the floor passes the raise, each text is split twice at its insert, or three times if it is not ASCII. A corpus in Japanese or Korean can then need up to twice the memory.

**Tests.** `TestGenerationKeepsTheSearchRulesOfItsFormat` takes a snapshot with release `d64f3d93`, upgrades, and compares its answers and scores. It failed while hosts knew only their current format version. `TestEachGenerationIsSearchedUnderItsRules` compares the index with a scan across the raise.
