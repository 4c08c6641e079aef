# Membership as a value

## Problem

A Raft id was a member's index in the sorted names, pairing computed the third member as `1 + 2 + 3 - own - peer`, and every role read the members from the cluster file. No member could be replaced without renumbering the others.

## Decision

`membership.View` is immutable: a version, and an id, name, address and site for each member. The roles take it from `node.Node.Members`. The first view numbers the sorted names from 1, so existing logs keep their ids.

| Question | Options | Chosen |
|---|---|---|
| How are ids stored and compared? | A new message, behind the format version; or the existing list of names, read as indexed by id, with an empty name for an unused id | The list. It is byte for byte that of 1f8b8a7 for a first view, and `TestGroupWithUnusedIDsFailsOverAndRecovers` runs ids 2, 7 and 63 |
| Is a view sorted? | By id, which would make `outbox/member_order.go` unnecessary; or in the file's order | The file's. Hosts select their outbox node by index, so sorting would move the traffic of existing clusters |

Pairing is now `pairingProtocol`, with its own state and three calls to its member, so that demotion can replace it as a whole. Recovery builds its own requests and final write. Both stay in package `replication`,
because packages of their own would have to export its log's types.

[Changing members online](raft-membership.md) builds on this.
