# K1940: a member of set 0 waited for a silent voter that it did not need

**Found by** a tester (a model), as a gap in the fix of [K1872](bug-k1872-third-of-five-waits.md).

**How it showed.** With two of five outbox nodes down, a third restarted with an empty or old disk. No append succeeded until an operator ran `skip-member`. With one of four founders down, a plain restart of a second did the same. No data was lost.

**Cause.** K1872's rule needs format version 4. A member of set 0 learned the version only from the cuts that it applies after its recovery, or from a configuration entry in its own log.

**Fix.** That of [K941](bug-k941-no-demotion-without-set-0.md) for empty disks: `ExchangeViews` reports whether the cluster has version 4, and a member believes that until it has heard the sequencer. It raises no format version on a peer's word, so it disconnects no node.

**Not chosen.** A configuration entry in a peer's report does not cover four founders, and a format record in set 0 does not cover an empty disk.

**Cost.** Two bytes in that response. Appends resume after the 5 s that make a voter silent.

**Tests.** `TestEmptiedMemberOfSetZeroRecoversWhileTwoOfFiveAreLost` and `TestMemberOfSetZeroRestartsWhileOneOfFourIsLost`.
