# K462: capture falls back to an unprobed pooler at the same TLS address (open)

**Ended by [one endpoint and a slot for each history](../capture-endpoint.md).** The rest of this entry describes the design before that.

- **Found by** an independent tester (a model), with its own proxies, as the rest of K453. `96146e8` has it too.
- **How it shows.** One listener routes the first listed name to a session proxy, and the second to a transaction pooler. The proxy accepts capture's probe, and then closes new connections. The next connection sends `search_path` to a pooled backend (2 of 2 runs). No captured value was wrong.
- **Cause.** `validateConnection` skips the probe if `checkedAddress` equals the remote address, whatever the TLS server name.
- **No fix was tried,** and the project has no test for it. Comparing the server name too may be enough.
