# Fencing a skipped member (K470)

## Problem

`genpin skip-member X` lets a recovering member B go on without X's report. The promise is that this counts as the loss of X's disk. With five
members, the loss of B's and X's disks must then lose nothing. But X may only be cut off, and it has counted what B has forgotten:

- X leads, and has B's acknowledgement of an entry. One more, from C, commits it. A, B and D lack the entry, and elect a leader.
- X campaigns, and has B's vote. B acknowledges entries of the old term with A and D. C's vote then elects X, which lacks them.

Both were known only from a model. `fence_test.go` now runs them on the real member. With three members B and X are a majority, so there is no promise to keep.

## Options

| Option | Verdict |
|---|---|
| Tell the operator to stop X first | A warning is no fix, and the operator may not reach X either |
| The others ignore X until it has restarted | Incarnations have no order, so lifting the fence needs a handshake. The fence must survive restarts and old disks of the others, which is a second protocol like pairing. Members of 1f8b8a7 would not take part |
| Remove X by a configuration change | Right in the end, but it needs online membership, and a serving majority |
| Begin a new epoch | An epoch means that the log may have lost entries, which makes the outbox and the coordinators verify their state |
| **Move the others to a higher term** | Chosen. A term is Raft's own fence. It is durable, recovery already restores it, and 1f8b8a7 obeys it |

## Protocol

After a round without X, B takes the highest reported term plus 2 as the fence term, sends it to the others in a Raft message, and repeats rounds until all of them report it.
A report then holds everything that its sender can ever give X. The cost is one election, and only where a member is skipped and the remaining peers are a majority.

**Why 2.** My first guess was 1, which stops a leader. A candidate is one term ahead of everyone who has not heard it. And etcd/raft grants a pre-vote for any higher term
without recording it, so a candidate whose vote requests are lost can climb without bound. A member now takes the candidate's current term before it answers a pre-vote.

| Variant | Leader test | Candidate test, 1 campaign | Candidate test, 5 campaigns |
|---|---|---|---|
| No fence | fails | fails | not reached |
| Fence, pre-votes unchanged | not run | passes | fails |
| Both | passes | passes | passes |

The random simulation now also skips members that go on running. It passes 600 seeds with the fence, **and 600 without it**: it shows that the fence breaks nothing, and only the directed tests show the bug.

## A candidate in an unseen epoch

The bound on a candidate's term first rested on a majority of pre-votes alone. But X can be a whole Raft epoch ahead, and that majority need not exist at any one time.
B grants a pre-vote, loses its disk and skips X. C grants one, votes, loses its disk and skips X. Neither recovery learns X's term, and D's vote elects X, which lacks what A, B and C have committed.
Only two of five are lost at a time, so this is within the fault model. `TestSkippedCandidateOfAnUnseenEpochIsNotElected` reaches it.

| Option | Verdict |
|---|---|
| Fence the others to a new epoch before starting in it | A recovering member would have to store the term, and every cold start would change |
| Two rounds of pre-votes with the same incarnations | Right, but Raft's pre-votes have no nonce that tells the rounds apart |
| **Count a vote only from an incarnation that granted the pre-vote** | Chosen. The pre-vote and the vote are those two rounds. It needs no message and no durable state |

The voters that count all lived from before the campaign until their vote, so they had X's previous term at one time, and one of them reports it to any later recovery.
The cost is one more election timeout if a member fails between its pre-vote and its vote. Groups of three have no fence, and are unchanged.

## Limits

- A member of 1f8b8a7 obeys the fence, but bounds neither pre-votes nor votes.

## Not done

The same fence would let a member of five recover from any three *serving* peers with no operator (K489), at the price of an election. The counterexample to recovery from a majority
is the unheard candidate, which the fence excludes. It was [enabled later](bugs/bug-k1872-third-of-five-waits.md), from format version 4 on.

`InitialState` still starts from the snapshot's commit index. The log has no configuration entries yet, so no member can campaign in an obsolete configuration, and no test could fail.
Starting from the stored commit point would not be the fix either, because that trails the log. The change belongs with the first configuration entry, and the method's comment says so.
