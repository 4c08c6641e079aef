# K375: while publication is stopped, `ExtendSchema` makes a gateway's feature reads slow or fail

- **Found by** an independent tester (a model), testing the fix of [K361](bug-K361-gateway-keeps-unpublished-schema.md), which caused it. It was never released.
- **How it showed.** With the document store down, one `ExtendSchema` lowered that gateway's feature reads from 40,000 to 940 a second. With 200 groups, all timed out.
- **Cause.** Each read that the published schema could not serve merged the whole fetched schema with the extension, and compared the result.
- **Fix** (`schemaCache.applied`). The result is kept until either schema changes.
- **Test.** `TestExtensionIsMergedOnceForEachFetchedSchema`.
- **Cost.** None.
