# K155: a copy waited without end on a silent connection

Found by an independent tester (a model).

**How it showed.** Behind a proxy that had lost the server's side, capture stayed at `copying`.

**Cause.** Only the slot's receiver and the probes had a timeout.

**Fix.** Every connection to the source is closed when a read has waited for 2 minutes and a new connection does not find its backend working.

**Test.** `TestSilentConnectionFailsAndLongStatementDoesNot`.

**Also considered.** A plain timeout would end the creation of a slot beside long transactions again and again.

**Cost.** A timer for each read of the socket.
