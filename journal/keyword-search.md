# Keyword and hybrid search

## Problem

An embedding does not find `E-4012`. BM25 does, but its scores depend on corpus statistics, and those of a host depend on its
share of the documents and on when it last merged.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Statistics | Exact counts at each generation, summed over the hosts in a first round; a published definition | The definition. A second round trip would cost more than the search. It is a sample of 100,000 texts, with hashes of the terms that two of them have |
| Before the first definition | Refuse; equal weights | Equal weights, for about a second. The answer is still a function of the generation |
| Always on | It needs no setting; it costs 380 B and 7 µs for each sentence, and more for longer texts | In the schema, because 10 million documents have 1.5 KB each |
| Existing documents | Index them in the writer; in the background | In the background, with a queue of the changes. A million would hold publication for 7 s |
| Same bits | Float sums in a fixed order; integer points | Points, so that the search can add the terms in any order |
| Error codes | A list of patterns; a compound beside its parts | Both are terms. `4012` finds it too, and the compound's rarity ranks it first |
| Depth of the fusion | 50 or 100, as is usual; k | k. The vector search costs no more than in a plain read, and the best hit of either ranking stays in the answer unless they agree on all others |

## Speed

`BenchmarkRealTexts`: a million sentences of Debian's documentation, held-out sentences of 11 distinct terms as queries, k = 20, on one
core of a Zen 3 machine with a load of 40 to 50.

| Filter | Mean, µs | Median | p99 |
|---|--:|--:|--:|
| None | 1,150 | 630 | 5,300 |
| A third | 1,360 | 860 | 6,600 |
| A thousandth | 470 | 380 | 1,400 |

A query reads 60,000 postings whole, and drops candidates 100,000 times. Wrong guess: that the slow rise of the threshold is the cost.
Given the final threshold in advance, it still reads 46,000. The bounds are the cost: a term's best posting in a segment is far above
its usual one.

Not built: leaving out the documents that have only common terms. It would be deterministic and far cheaper, but it is not BM25, and k matches would not give k hits.

## Tighter bounds

A frequent term's best posting is a repetition in a short text, worth 1.85 times a usual one. Sorting rows by length would need a cursor for each term and length, an estimated 1,600 binary searches a query.
But a posting already has its row's length, so the threshold can be a table by length. That alone gains nothing, because a repetition is possible at every length. So a frequent term's repetitions,
if a segment has fewer than 2,048, are a list of their own that is added like a rare term. What remains of the term is bounded by one occurrence at the row's length.

Means in µs, with the old and the new binary at the same time where there are two figures. The load average was 50 to 95.

| Step | Old | New |
|---|--:|--:|
| Repetitions apart, thresholds by length, sums in windows that need no clearing | 1,110 | 1,240 |
| A table of shares instead of a division; bitmaps of 8 KB instead of counts of 64 KB for the probes; prefetched dictionaries | | 670–770 |
| Counts read without a branch, and the best candidates offered first with their ids prefetched | | 570–610 |

Wrong guess: that fewer candidates would be enough. They fell to 7,000, but a posting cost 6 ns and a probe 35, mostly in cache and TLB misses. A query now adds 90,000 postings at under 3 ns.
At most 300 or 800 repetitions were 10 to 40% slower than 2,048. A share has 16 bits, which changes a term's points by at most one.

## A retracted document in a late index (K960)

The background build reads the shard at the generation of its last change. An import recorded only the last put as that. So a replica that had loaded a checkpoint
whose last change was a retraction, and then got `keywords` before its floor passed that, indexed the retracted document. It kept it until its next load. Searches for its words
failed with `STORE_UNAVAILABLE`, or returned it if the gateway had its body cached. An import now records deletes too.

A test with unusual texts also changed the tokenizer. A variation selector after an emoji had joined the next word, `İstanbul` did not match `istanbul`, and the two cases of Cherokee did not match.
