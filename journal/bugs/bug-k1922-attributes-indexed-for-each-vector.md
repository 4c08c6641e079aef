# K1922: a document's labels and properties are indexed once for each vector

**Found by** a tester (a model), on real processes.

**How it shows.** The schema has keywords, the default vector and 8 named ones, and the documents have all of them. One legal append then delays every other write's publication:

| Request | Delay, s | Document host, MiB |
|---|--:|--:|
| 3,000 documents with 1,000 distinct labels each | 47 | 6,772 |
| 2,000 documents with 800 distinct property names each | 43 | 8,093 |
| 17 documents with 630,000 random Han characters each | 13 | 2,947 |

Those are from a machine with a load average of about 90. Reads with a later session token fail meanwhile. Other reads took at most 53 ms, and no answer was wrong.

**Cause.** Each vector's index has its own postings and property columns, and a commit fills all of them. That is the cause of K1862 too. The third case is only the number of distinct terms.

**Open.** No fix was built. The options, from [the cost of an append](../cost-of-appends.md):

- One index of attributes for all vectors removes the factor. Postings refer to the row numbers of one vector's segments, so it changes every filtered search, the main read's too.
- A limit for each request would refuse transactions that a client has combined by their bytes, and a generation may have many requests.
- Indexing in the background moves the wait to the searches, and keeps the memory.

**Test.** `test/knownissues/run K1922` is expected to fail.
