# K12: an `omit_text` search depended on the cache

**Found by** a review of the first release: the same search at one generation succeeded or exceeded the response limit.

**Cause.** With a cold cache the texts were fetched, and counted.

**Fix.** The response limit counts only what the read returns.

**Test.** `TestOmittedTextsGiveTheSameAnswerWithAColdAndAWarmCache`.
