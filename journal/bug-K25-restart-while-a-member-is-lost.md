# K25: a restart while another member is lost

Found in an earlier review.

**How it showed.** One machine was lost, and a later reboot of another stopped the cluster until an operator acted.

**Cause.** Recovery waited for all members.

**Fix.** Two members [pair](raft-pairing.md) once the third has been silent for 5 s, and then restart without it. See `TestServiceResumesUnaidedWhenTheOthersReboot`.

**Still open.** A member that restarts before the pairing waits, and `genpin status` prints the command that ends the wait (`TestStatusPrintsTheCommandThatEndsAWait`). The reproduction reboots
after 3 s, so it still fails; with 8 s it passes. No timeout removes this case, because the restarted member may have an old disk and may have committed with the silent one.
A timeout below 3 s was not chosen: each pause of that length would pair the others, after which the failure of one of them stops the group.

**No protocol removes both waits.** At each moment of C's silence, B either may commit with C alone or may not. If it may, a restart of B needs C, which may have the only copy. If it may not, B and a returning C need A.
A protocol can only choose when to switch. Switching early costs nothing in two cases, neither of which was built:
- C's port refuses connections, so C will restart and need A anyway. A lost machine refuses nothing. Every rolling restart would pair the members, so C would also have to stay unhealthy until they have separated.
- B is being shut down while C is silent. That needs a handshake in the shutdown, and does not cover a crash.
