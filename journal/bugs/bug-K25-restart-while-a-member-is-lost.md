# K25: a restart while another member is lost

Found in an earlier review.

**How it showed.** One machine was lost, and a later reboot of another stopped the cluster until an operator acted.

**Cause.** Recovery waited for all members.

**Fix.** Two members [pair](../raft-pairing.md) once the third has been silent for 5 s, and then restart without it. See `TestServiceResumesUnaidedWhenTheOthersReboot`.

[Demotion](../raft-membership.md) has since replaced pairing, and ends this bug for five members. The rest applies to three, with the demotion in place of the pairing.

**Still open.** A member that restarts before the pairing waits, and `genpin status` prints the command that ends the wait (`TestStatusPrintsTheCommandThatEndsAWait`). The reproduction reboots
after 3 s, so it still fails; with 8 s it passes. No timeout removes this case, because the restarted member may have an old disk and may have committed with the silent one.
A timeout below 3 s was not chosen: each pause of that length would pair the others, after which the failure of one of them stops the group.

**No safe protocol ends this wait.** A group must commit while A is paused, and must survive an old disk on B. Take two runs from one state, with A paused for the same time:
1. C is lost at once, and B stops. B restarts with its own disk.
2. B and C commit an entry. Then C is cut off, the messages to A are lost, and B restarts with a copy of its disk from the beginning.

Each run loses the disk contents of one member, so both are inside the fault model. A and B have the same state and get the same messages for as long as C is cut off. If they ever go on in run 1, they do so in run 2, and overwrite the entry.
`TestRestartBeforeTheDemotionCannotDetectAnOldDisk` runs both in the simulation: the members' reports are equal, and skipping C is harmless in the first and loses a committed entry in the second.
The argument shows that some such wait must exist, not that the pairing needs 5 s.

**No protocol removes both waits.** At each moment of C's silence, B either may commit with C alone or may not. If it may, a restart of B needs C, which may have the only copy. If it may not, B and a returning C need A.
A protocol can only choose when to switch. Switching early costs nothing in two cases, neither of which was built:
- C's port refuses connections, so C will restart and need A anyway. A lost machine refuses nothing. Every rolling restart would pair the members, so C would also have to stay unhealthy until they have separated.
- B is being shut down while C is silent. That needs a handshake in the shutdown, and does not cover a crash.
