# K121: a second run of genpin certificates drops the names of --hosts

**Found by** an independent tester (a model): adding a node as documented made every new connection through the load balancer's name fail.

**Cause.** The names were stored nowhere but in the certificates, which the run replaced.

**Fix.** Without `--hosts`, the command takes the extra names from the existing certificates, which also works for those of the first release.

**Test.** `TestRenewalKeepsExtraHostsUnlessOthersAreGiven` in `internal/security`.

**Cost.** The previous host name of a node that has moved counts as an extra name until `--hosts` is given again.
