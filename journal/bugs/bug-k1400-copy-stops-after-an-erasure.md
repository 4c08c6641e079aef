# K1400: a copy stops after an erasure (open)

A tester (a model) erased a customer whose call records stayed in the source. When their partition was dropped, the copy stopped, and blamed another producer.

**Cause.** A copy deletes items only if the sum of the stored keys' hashes equals the checkpoint's. An erasure changes only the first.

**No digest can fix it.** The copy must decide whether the stored keys are a subset of the saved ones. Two different sets of saved keys need different summaries for that, because one of them is no subset of the other.
So an exact summary grows with the table, and a Bloom filter does too.

| Option | Verdict |
|---|---|
| Also count the keys, and continue if there are fewer | One foreign item among two erased ones would be deleted. That is lost data instead of a stop |
| A sketch that lists up to d differences | About 16 bytes for each, in every transaction's checkpoint. The call records of a few customers would fill 64 KiB |
| Let the stores sum what `Erase` deletes | A later `DELETE` of the row subtracts the key a second time, and capture cannot know that |
| Let the outbox record which kinds of data other writers have put since the last copy | Exact where capture is the only writer of a kind, at any scale. It needs new replicated state in every partition, work for each append, and a new call. Not built |
| An owner in each item | Exact. It changes every engine and adapter. Not built |

The options were compared by reasoning, and none was run. The message now names an erasure as a cause, and the remedy. Nothing is lost: `--replace-existing-items` continues, and is safe if no other producer uses the mapping's ids.

**Test:** `TestCopyContinuesAfterADeleteOfAnItemWhoseRowStays` is expected to fail.
