# K21: 8,192 one-off appends locked out new streams for 7 days

**Found by** a review of the first release: each run of `genpin append` left a stream behind.

**Cause.** Streams expired only after 7 idle days.

**Fix.** Such streams are temporary, and make room for others.

**Test.** `TestStreamCountIsLimitedButTemporaryStreamsMakeRoom`.
