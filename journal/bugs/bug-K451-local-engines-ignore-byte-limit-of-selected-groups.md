# K451: the memory and pebble engines ignored `byte_limit` for selected groups

- **Found by** an independent tester (a model).
- **How it showed.** Many reads of a selected group of 2 MB overflowed a batch. They, and other clients' reads of 200 kB, failed with `OVERLOADED`.
- **Cause.** Only lookups without named subkeys kept the limit, but the gateway counts 64 KiB for each lookup of a batch.
- **Fix.** `readRows` defers point reads above the limit, with their total as `required_bytes`. Gateways since bbb1c4a repeat such a lookup, and a358601 sends no limit.
- **Test.** `TestPointReadsAboveByteLimitAreDeferredOnce`.
- **Cost.** A read of selected groups above 64 KiB takes one more round to the store.
