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

## Limits

- The bound on a candidate's term rests on a pre-vote majority. It fails if X began a new epoch that the others have not seen, and two members of that majority lose their disks one after the other,
  each skipping X, while X keeps the first one's pre-vote. That is reasoning; no test reaches it. A configuration change that removes X will close it.
- A member of 1f8b8a7 obeys the fence, but does not bound pre-votes.

## Not done

The same fence would let a member of five recover from any three *serving* peers with no operator (K489), at the price of an election. The counterexample to recovery from a majority
is the unheard candidate, which the fence excludes. It is not enabled, because of the limits above.

`InitialState` still starts from the snapshot's commit index. The log has no configuration entries yet, so no member can campaign in an obsolete configuration, and no test could fail.
Starting from the stored commit point would not be the fix either, because that trails the log. The change belongs with the first configuration entry, and the method's comment says so.
