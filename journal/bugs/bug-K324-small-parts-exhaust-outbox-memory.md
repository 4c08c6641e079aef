# K324: a commit of many small parts exhausted the memory of every outbox node

- **Found by** an independent tester (a model). 20,000 parts of one row took over 2 GiB on each node, again after each restart, and publication stopped.
- **Cause.** The feed read each part by itself. Each read fetched an extent of 256 KiB, and the part's sections retained that buffer until the generation was built.
- **Fix.** The parts of one extent are read together (since replaced, see [K345](bug-K345-interleaved-parts-reread-extents.md)), and the sections of parts up to 128 KiB are copied.
- **Test.** `TestSmallPartsAreReadOnceAndRetainNoExtent`. In the reproduction, 60,000 parts are visible after 0.1 s, with a peak of 154 MiB.
- **Cost.** One more copy of each small part.
