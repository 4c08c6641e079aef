# K1931: a replaced gateway was refused before its successor ran

**Found by** a tester (a model), in the fix of K1874. No release had it.

**How it showed.** With TLS, after step 1 of the manual's replacement, the old gateway failed its admin calls, and after a schema change every read. Its `/healthz` stayed 200.

**Cause.** A gateway has no leaving state. The views record it as removed at once, and the nodes refused its certificate from then on, although the manual stops it last.

**Fix.** That part of K1874 is undone: an outage in plain use is worse than a retired key that stays valid, as it does in `d64f3d93`.
Refusing only the membership calls would protect little, since a gateway's certificate reads all data and makes admin calls. A leaving state for gateways would be a new feature.

**Test.** `TestReplacedGatewayServesUntilItIsStopped`. The test of K1874 has lost its case for a gateway.
