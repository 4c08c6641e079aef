# Gateway: paginating a walk

## Problem

Pages are in depth-first order, but a depth-first traversal makes one lookup per round trip. Breadth-first takes one round per hop, but reads 490,000 edges for the first page of an
account with 700 contracts of 700 devices.

## Choice

Keep the partial tree. Each round looks up the next *horizon* edges in pre-order as far as the tree is known, where the horizon is the rest of the page, and divides twice that many rows
among the round's scans. A round has at most 1,024 lookups, so other reads share the next one.

First page of 1,000 steps, from `TestFirstPageHasBoundedCost`:

| Contracts × devices each | Steps | Rounds | Rows read (2 a step is the minimum) |
|---|---|---|---|
| 2 × 2 | 6 | 3 | 13 |
| 1 × 900 | 901 | 3 | 1,803 |
| 3 × 20,000 | 1,000 | 4 | 4,008 |
| 100 × 30 | 1,000 | 6 | 3,489 |
| 700 × 700 | 1,000 | 6 | 8,756 |
| 5,000 × 1 | 1,000 | 4 | 3,248 |

A filter over the whole of 2 × 20,000 takes 59 rounds and 80,005 rows.

Setting the page token whenever a scan reports more rows would be cheaper, but then the token would depend on where a replica cut its scan, and an answer must depend only on the request
and the generation. So the walk looks one step beyond the page. Edges to missing nodes widen the horizon, and end a page after 100,000; those take 163 rounds at a page size of 1, where
the guess was about 100, because a scan's continuation waits behind the children that it has already returned.

[Walks on the graph host](host-walk.md) later added limits on a round's bytes and invisible versions.
