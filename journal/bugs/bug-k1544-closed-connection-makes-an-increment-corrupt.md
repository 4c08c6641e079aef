# K1544: a closed S3 connection makes an intact increment count as corrupt

**Found by** a model that tested backups on S3. After a few connections were closed without a response, `genpin restore` excluded each increment as damaged, and gave up.

**Cause.** The SDK's error wrapped `io.EOF`. It passed through the pipe of the merge, and the checkpoint's reader took it for a truncated file.

**Fix.** The S3 client no longer returns such an error. That is the fix of [K1304](bug-k1304-failure-looks-like-the-end.md), which has its tests. The reproduction passes with it.
