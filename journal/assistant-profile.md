# The assistant profile, and the tutorial's model

**Profile.** Own documents first had the labels of shared ones. At 4% for the device, a third for the language and half for the date, fewer than 1% would
match, and the profile would hardly check them. They are now summaries in their owner's language, which the predicate accepts whatever the device.
The language and the date range follow from the customer, so the 30 predicates are built once. Phone numbers do not move in this profile.

One run at 1M customers, 500,000 own documents and 10,000 MiniLM vectors of package descriptions, with 1,000 reads/s and 3,000 events/s for 15 s on a busy
machine: 35,603 answers checked, 1,100 by brute force, no violation. Its 3 errors were [the generator's](bugs/bug-k680-next-page-without-predicates.md).
After that fix, one run of 10 s at the profile's own 30,000 reads/s, with 1M customers and synthetic vectors on an idle 32-core machine (`38b845b`, exact search): no error, no violation,
13.2 server cores, p50 5.4 ms and p99 15.4 ms.

**Tutorial.** `minishlab/potion-base-8M` would need the least code, but could not be downloaded in the test environment. The quantized ONNX form of
all-MiniLM-L6-v2 has 23 MB and needs no PyTorch. The expected output has no scores, which can vary between processors; each best article leads by over 0.2.
`tokenizers` 1.0 has no `Tokenizer.encode`, so the page bounds the versions.

**With approximate search** (`1377c40`; one run on 32 quiet CPUs, 10 s a rate): 1M customers and 100,000 MiniLM vectors at a recall of 0.95 had no
error and no violation. At 10,000 and 30,000 reads/s the p99 was 13.6 and 23.3 ms, on 9.2 and 14.9 cores; the recall was 0.995.
