# K304: a follower that missed some heartbeats cancelled a forwarded append

- **Found by** CI: three times, `misbehaving-clients` under the race detector got an unknown outcome for one of the 8 MiB appends that prepare its data, with no fault. Other work shared the machine.
- **Cause**, from the code. A follower forgets its leader when it starts a pre-vote, and cancelled every call to it at once, even if that member went on leading. In one starved run that failed, there was no election.
- **Fix** (`internal/outbox/route.go`). The call ends when another member leads, or when none has been known for 500 ms.
- **Test.** `TestForwardedCallOutlastsAShortLossOfItsLeader`.
- **Cost.** On a follower that is cut off, a forwarded call fails up to 500 ms later.
- **Not enough by itself.** With six copies of the schedule at once, at load averages up to 230 on 32 CPUs, it still failed in that way, after real elections. See [K311](bug-K311-large-entries-pause-the-outbox.md).
