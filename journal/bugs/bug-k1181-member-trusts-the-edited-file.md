# K1181: `genpin member replace` did not find a member that the edited file lacks

**Found** by replacing a lost outbox node in the obvious order: edit the cluster file, start the successor, run the command.

**How it showed.** The command answered that the cluster has no node of the old name, and `genpin member list` printed the file's members as active. The successor waited, and the others refused it. Nothing was changed or lost.

**Cause.** A group whose members have never changed has them only in the nodes' cluster files, and the command took its own file for that list. The same holds for the gateways of the file.

**Fix.** The command fetches the cluster file of a serving member of each such group. Asking any node, as `genpin site rebuild` does at another site, would be wrong here: it may be a successor with the edited file.
The first attempt failed because a node also refuses the health check of a caller with other members, so the probe sends no layout.

**What remains.** A successor whose file differs in both groups is refused until both changes are recorded, so the first command needs `--no-wait`. The manual records all changes first.

**Test.** `TestMembersAreReplacedWithAnEditedClusterFile`.
