# K1133: a deposed leader returned an old state for a repeated chunk

Seed 40656 of the simulation, with the `disk` engine on `b0494296`, repeated chunk 1 of a finished backfill on a node that had led the bulk partition and had just been paused for 10 s.
The node answered that the backfill was open and continued at chunk 8, although 11 were staged. No data was lost and no read was wrong: the chunk was staged, and a client that continued at 8 would send only duplicates.

A leader confirms its term before it returns a refusal, and a new chunk's commit confirms it too. A duplicate did neither. It now takes the path of a refusal, which costs it one round trip.

`TestDeposedLeaderReturnsNoOldStateForARepeatedChunk` fails without the fix. With it, that seed passes.
