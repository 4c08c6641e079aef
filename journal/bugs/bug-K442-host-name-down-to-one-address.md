# K442: when DNS dropped the restarting primary, capture took the fenced former primary

Found by an independent tester (a model). 96146e8 has it too.

**How it showed.** A host name had the addresses of the primary and of a fenced former primary. While the primary restarted, health-checked DNS had only the other address. Capture copied that server and stayed, and its old rows counted as fresh.

**Cause.** Each lookup decided anew whether the source is a list, and one server gets no check of its fence or timeline.

**Fix.** Once a reconnection has found several servers, the checks of a list apply until capture restarts. While the name has one address, the selection stays provisional, as beside an unreachable server.

**Not covered.** A capture that has never found several addresses at a reconnection takes the only one, as in [K370](bug-K370-capture-stays-with-only-reachable-primary.md). While the name still has several, a removed one does not count as unreachable.

**Test.** `TestHostNameThatIsDownToOneAddressKeepsTheChecksOfAList`.

**Cost.** One lookup and at most one connection each second while such a selection is provisional. Availability: [K444](bug-K444-refusal-outlasts-removal-from-dns.md).
