# K257: a Python connection kept its upload allowance for life

**Found by** an independent tester (a model). A regression from the fix of K254.

**How it showed.** A connection that had once replaced a silent one went silent itself, many appends later. An append of 1 MiB then took 17 s with one outbox node and 49 s with three, instead of 1 s.

**Cause.** The flag that lengthens the ping's timeout on a replacement was never cleared.

**Fix.** An answer within the ping's timeout clears it. A slower answer keeps it, since the link may really be slow.

**Test.** `test_replacement_keeps_its_upload_allowance_until_a_fast_answer`.

**Cost.** On a slow link that hides its progress, a large append after a small one is uploaded once more.
