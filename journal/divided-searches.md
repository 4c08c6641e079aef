# Searches that are divided among hosts

## Problem

`carrier` has one replica of each document shard, on four machines. Every search goes to all four, and cost each of them 137 µs: over 500 µs a read, where one host with all
shards needs about 280. They saturated at 40,000 reads/s ([the run](results-carrier.md)).

**Wrong guess:** that a quarter of the documents costs about a quarter. A search reads lists until no cap reaches its k-th score. Among a quarter of the documents the 20th score is that of the
80th overall, so the search reads more lists, each shorter. It also routes the query and ranks 20 finalists on every host.

## Options

| Option | Verdict |
|---|---|
| Give every document host all shards | The best wherever the documents fit one machine: N hosts serve N times the searches. It is a placement, and needs no code |
| Request fewer hits from each part | Built |
| Route the query once, in the gateway | Not built. Routing is 30% of a part's time, but gateways would need the definitions, and the message would grow |
| Place documents by their centroid | Not built. A search would visit few hosts, but a row has four centroids, and every new definition would move the rows |
| Start a default read's search only after its confirmation, if its walk needs several rounds anyway | Not built. Restarts after a wrong prediction were 12 to 19% of the searches. It would add a round trip to the search, which is the slowest part exactly when its CPU matters |

## Fewer hits

Shards are chosen by a hash of the id, so a part's share of the top k is binomial. The gateway requests the mean, three standard deviations and one more: 12 of 20 from a quarter. If the merge runs
out of a result that had all the hits it was allowed, it repeats the search with k. A rank score does not depend on k, so the answer is unchanged.

One host's part of a million MiniLM vectors, with the definition and the effort of the whole set (recall 0.95). CPU µs of a lone query, in six alternating rounds of 4,096 queries on a busy Zen 4:

| Part | Hits requested | With 20 | With the limit | Gain of the means |
|---|--:|---|---|--:|
| All | 20 | 111–130 | 112–136 | none, the same search |
| A half | 18 | 83–96 | 76–88 | 5%, within the noise |
| A quarter | 12 | 80–110 | 71–88 | 16% |
| An eighth | 8 | 91–102 | 61–73 | 29% |

A result is also 40% smaller with four parts. The price is a second round trip for under 1% of the searches (the test allows 2%).

**The first version made it worse.** It sent the smaller number as the query's `k`. Hosts sample their searches to calibrate the effort, so they measured the recall of the top 12, of which a search may miss only one
to stay above the tail's bound of 0.85. The effort rose from 29 to 39, the recall to 0.987, and a search's work about twofold. No answer was wrong, and no test or review noticed; the run at full size did.
The limit is now a field of its own, `hit_limit`, which an adapter or an older host may ignore.

## What stands in the way

Even with the limit, eight hosts together serve 1.8 times the searches of one. **Dividing the shared documents by hash adds capacity for data, and almost none for searches.** Replicas add that. But own documents
are in the same shards, so a host with all shared documents also has everybody's own ones. That fits `carrier` (12 GB), and not the target's 300 million (about 800 GB).
The remedy is a placement of their own for the shared documents, with many replicas, and one with few for the own documents.
