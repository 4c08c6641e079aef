# One replicated format version

**Problem.** Release `1f8b8a7` negotiated each feature by itself: `UNIMPLEMENTED` fallbacks, a timer for gateways without
`confirmed_id`, a poll for term support, Raft epoch 0. Each had its own window in which nodes disagreed, and K169 was one
that could not be closed. The new release adds generation numbers with gaps, invalid items and stamped schemas, all of
which `1f8b8a7` would misread without an error.

**Design.** The version is a field of every cut. So it is ordered with the data, and each role gates on the message that it
already holds. The sequencer's leader polls all nodes and commits the raise. A node that has seen the raise closes the
connections of outdated callers and refuses new ones.

| Question | Options | Choice, and why |
|---|---|---|
| Where is it stored? | The coordinators' record; the cut | The cut. Ingest, stores and the archive see cuts, but not the coordinators' record, and a restore keeps only cuts |
| What makes the raise safe? | An exact poll; a fence | The fence. No poll is exact: a gateway is stateless, need not be in any other node's file, and can be downgraded a moment after it answers. The poll only avoids excluding a node. Each polled node also names its outdated callers, which finds the running nodes that the leader's file lacks |
| A node that is down | Ignore it; ignore it after a timeout; wait | Wait, and name it in status. The fence would make the others safe too, but a partition in the middle of an upgrade would then end with half of the cluster refused. Waiting costs only the new features |
| A store adapter | Its own capability numbers; the same version | The same version. A new cluster does not negotiate, so an outdated adapter is refused at its first subscription, before it holds data |
| Downgrade | Mark directories at the raise; mark them at the first start | At the first start. A Raft follower writes an entry before it learns that the entry is committed, so marking at the raise needs a second phase, and every local file would need a gate. Before the raise, a node goes back with an empty directory |
| Releases before `1f8b8a7` | Keep the fallbacks; refuse | Refuse. They send no layout header, so they are recognized at no cost. Their data still opens after a stop of all nodes |

**What failed.**
- The first test of the refusal waited for the refused host to log it. That release logs nothing for a subscription that
  never delivered, so the refusing node logs it now.
- The first cold start of the upgrade test killed the stores before the gateways, and required that no read fail. It passed
  once and then failed with five `STORE_UNAVAILABLE`, which P4 demands. The gateways are now down for longest, and the limit of
  zero errors is unchanged.

**Limit.** The clients no longer probe for `a358601`. A new client's producer can fence its successor on an outbox that runs
only that release, so servers are upgraded before clients.

## Version 5

The raise to version 4 polled the nodes of the cluster file. From version 4 on, members can change while the file stays, so a removed node would have blocked the raise to 5 for good.
The poll now asks the current members, and the file's hosts. `TestFormat4OpensWholeFromDirectoriesAndBackups` has a removed gateway for that.
