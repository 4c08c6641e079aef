# K25: a restart while another member is lost

Found in an earlier review.

**How it showed.** One machine was lost, and a later reboot of another stopped the cluster until an operator acted.

**Cause.** Recovery waited for all members.

**Fix.** Two members [pair](raft-pairing.md) once the third has been silent for 5 s, and then restart without it. See `TestServiceResumesUnaidedWhenTheOthersReboot`.

**Still open.** A member that restarts before the pairing waits, and `genpin status` prints the command that ends the wait (`TestStatusPrintsTheCommandThatEndsAWait`). The reproduction reboots
after 3 s, so it still fails; with 8 s it passes. No timeout removes this case, because the restarted member may have an old disk and may have committed with the silent one.
A timeout below 3 s was not chosen: each pause of that length would pair the others, after which the failure of one of them stops the group.
