# K401: no node writes the archive if the nodes cannot reach their own addresses

- **Found by** an independent tester (a model), with a port forward that refuses the node's own connections.
- **How it showed.** Only the stall detector wrote segments, after gaps of 20 s or more. A restore lost the last 15 s instead of 2.
- **Cause.** `isSelectedWriter` checked the node's own health through its `address`. Each follower found itself down, and selected the other.
- **Fix.** It reads its own state locally.
- **Other roles.** A coordinator leader dialed itself to copy its routes, so it could lack them after it lost its majority. It now makes a local call. Every other call skips the node itself or goes to another role or set.
- **Tests.** `TestWriterIsSelectedIfNoNodeReachesItsOwnAddress`, `TestLeaderFetchesItsOwnRoutesWithoutDialing`.
- **Cost.** None.
