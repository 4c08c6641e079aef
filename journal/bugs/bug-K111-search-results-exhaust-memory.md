# K111: 60 searches took a document replica to 5 GiB

**Found by** an independent tester (a model): each had 1,000 hits of 100 kB.

**Cause.** The replica copied every hit's body before it checked any size.

**Fix.** The bodies of one search have a budget, and a gateway asks only for the labels with `omit_text`. The replica now grows by under 200 MiB.

**Test.** `TestValueRules`, `TestOmittedTextsGiveTheSameAnswerWithAColdAndAWarmCache`.
