# K1311 to K1315, K1402, K1420: a credential is checked once, and parsed twice

**Found by** a model that tested the clients, with a script for each on real processes.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1311 | A second `authorization` header lifted a token's limits | Admission and the handlers each parsed the headers, and no token meant no limit | `Authorize` is the only parser, and puts the grant in the call's context. A context without one permits nothing | `TestSecondAuthorizationHeaderLiftsNoLimit`, `TestCallWithoutAdmissionMayDoNothing` |
| K1312, K1313 | A revoked token kept its direct streams, exports, watches and waiting appends | A call was authorized only when it began | When a token loses a right, its calls' connections are closed and their contexts end | `TestEveryCallOnEveryTransportEndsWhenItsTokenLosesARight`, `TestOnlyALostRightEndsACall` |
| K1402 | A restored token stayed refused | The stream outlived the revocation with the dead grant | The same | `TestChangeOfTheTokenFileAppliesToCallsInProgress` |
| K1420 | A raised rate had no effect | The debt was a time | A higher rate shortens it, and a waiting append looks again each second | `TestRaisedRateAppliesToAWaitingAppend` |
| K1314 | One malformed read discarded the log's buffer | The gateway accepted what the log's decoder refused, and that error closed the file | The gateway refuses it. A record that cannot be completed is still written | `TestGeneratedDecoderAcceptsEveryAcceptedRequest`, `TestUndecodableReadIsLoggedBesideTheOthers` |
| K1315 | A limited token read other teams' checkpoints, and could end their loads | `live_stream` and ended backfills were not checked, and all loads are named `load-…` | Both are checked. From format version 5, a backfill records its token's name | `TestLimitedTokenUsesOnlyItsOwnBackfills` |

The property test of the two decoders found a second disagreement at once: field number 0.
The first test of K1420 used a simulated cluster, and passed without the fix, probably because its two appends reached different nodes, which each have a meter. The unit test fails without it.

## Decisions

- **How a call ends.** A check in each handler is how the bug arose. Cancelling only the context gives `CANCELLED` over HTTP/2, which clients do not repeat, and leaves a direct stream blocked in its read. Answering `UNAUTHENTICATED` would be wrong: clients take it to mean that nothing was saved, and the append may be committed. A closed connection means "unknown, repeat" to every released client.
- **Which changes end calls.** Ending them at any change would interrupt an export for a new rate, so only a lost scope, stream or group does.
- **Who owns a load.** The group's name in the load's name would leave every existing `load-*` open, and graph loads have no group. The token's name is already what survives a rotation of its secret.

**Cost.** A proxy that sends several tokens' calls on one connection loses all of them once when one token loses a right. A call with a token has a context and two registrations more; a stream pays that once, and it was not measured. A limited token cannot continue a backfill that a token of another name began.
