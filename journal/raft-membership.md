# Changing members online

## Problem

Members were fixed, so replacing a machine at a new address restarted every node. Recovery needed every member, so a group of five with one lost could not survive a restart (K489).
[Pairing](raft-pairing.md) was a configuration change outside the log, for three members only, and status could not show when it had ended (K490).

## Decisions

| Question | Options | Chosen |
|---|---|---|
| When does a configuration take effect? | On append, as in the Raft thesis, which needs no commit index at a restart; or on commit, as etcd/raft and the checked model do | On commit. The member calls `ApplyConfChange` itself, in the step that learns of the commit. etcd's entry types would make Raft read data that is only on disk |
| What shows that a change is settled? | A stamp on every entry, as in the model; or a second configuration entry | The entry. Each configuration then shows that the previous one is committed, which is all that `InitialState` needs, and a report carries only the latest |
| Which voter may be demoted? | Remember the nominal size; or one of an odd number | The second. It has no state, and the quorum size provably stays |
| Who orders the views? | The sequencer for all groups; or each set's first group | Each its own. Replacing a coordinator then needs no append, and no state machine changed |
| Are learners in the log? | An entry each; or every member of the committed view | The view. Learners affect no quorum |
| How do other nodes learn? | Fields in each protocol; or one long poll to each group | The poll, every 2 s when idle. Safety never depends on it for reads: a confirmation names the voters, and each answer its member's id |
| A new address for an old name? | Allow it; or require a new name | A new name. Otherwise two processes have one id while the views spread, and the fencing of incarnations assumes one address |
| The identity check | Compare views; or keep comparing the first members | The founders, which never change. Logs and streams have the bytes of 1f8b8a7 |

Checked in the source of etcd/raft 3.7.0: `ApplyConfChange` takes one voter at a time and works at any moment; `restore` ignores a snapshot that does not list its receiver; `Step` drops the responses of unknown members;
learners grant votes; and a sole voter answers `ReadIndex` before it has committed in its term, also for a learner's request.

## What the model did not have

1. **A member outside the electorate cannot wait for every voter.** With two of five lost, one stays a voter, and no replacement could ever recover. Such a member needs only a serving majority with the leader of the highest term.
2. **A leader that commits its own removal** steps down, and the last voter may still need its vote, for a shorter log. A response to a pre-vote now carries a committed entry.
3. **Two voters, and one is lost for good.** Pairing had `skip-member` for that. The skip now restores the demoted member's vote.
4. **Old disks after growth.** The random simulation found this in 3 of 1,800 runs. All voters of an old configuration, such as the two left by a demotion, get old disks while they are a minority of five. They agree, and serve.
   A configuration now records its past voters, and recovery also waits for each active member of the view that is not among them. A report with a newer view does not count, and a serving peer with one is not accepted, until that view has arrived.
   If all those disks have old views too, nothing inside the group can tell (1 of 4,500 runs, before the simulation modelled the next step). So a node asks the other role for the views at its start, and the coordinators exchange them before their first read of the head, which every cold start needs.
5. **A round of reports went stale.** A member that restarted before a demotion kept the reports that named the lost voter. Peers that have reported are now asked again.
6. **A new leader counted silence from its election,** because followers did not hear each other. The random faults of a whole cluster found that a handover then postpones the demotion. Members now poll a peer that they have not heard for half a second.
7. **Views of an earlier cluster** with the same id could have higher versions. A view carries the history id.

## The three counterexamples

`scripts/plant-membership-bugs` plants each. The random simulation of package `replication` also checks at every step that no member could be elected without a committed entry.

| Planted rule | Directed test | Scenario of a whole cluster |
|---|---|---|
| Recovery from a majority with the leader | `TestRecoveryWaitsForAnUnheardCandidate` | `TestCounterexampleOfRecoveryFromAMajority` |
| Omitting a member once its removal is committed | `TestRecoveryWaitsForADemotedMemberUntilTheDemotionIsSettled` | `TestCounterexampleOfAnUnsettledRemoval` |
| Restarting with the snapshot's commit index | `TestRestartedMemberDoesNotCampaignAmongObsoleteVoters` | `TestCounterexampleOfTheSnapshotsCommitIndex` |

With that check alone, only the third was found: in 10 of 360 runs, and the others in 0 of 360 and more. Their losses need a longer chain of faults than the runs produce. The simulation therefore also compares each recovery's reporters with
the electorate that all logs together show, which finds them in 36 and 43 of 240 runs. Without a planted bug, 4,500 runs with changing members passed.

The whole-cluster scenarios of the first two show the missing wait, not the loss, which needs single messages to be dropped.

## Limits

- K25 remains for three members, as proven in [its entry](bugs/bug-K25-restart-while-a-member-is-lost.md). With five it ends, at the price of waiting 5 s for the demotion.
- No member is demoted before format version 4. A cluster that is upgraded while a member is lost has no pairing any more, and needs that member or `skip-member`.
- A leaving leader does not hand over to an impaired member, so its removal waits for a healthy one.
- Old disks on all voters of an old configuration, with old views, begin a Raft epoch of their own if they reach no other role at their start. They expose nothing, but their logs are then in conflict with the group's, and must be erased.
  Waiting for the other role without a timeout would avoid that, but would make every sole member depend on it before it opens its log.

## When a demotion is complete

Status showed a member that was down only as unreachable, and `non_voters` has it from the first of the two entries. The record check restarted the others in between, and found K25.
Each member now reports the non-voters of its settled configuration, and status says that a demotion is complete once every peer does so in every group. The leader's word would not do: a follower that has not learned of the commit still waits.

A sweep over seeds then found two more such races, each in 2 of the first few. A member knew of the commit only in memory, so killing both lost that; it now reports the demotion once its commit point is on disk.
And status said that a set survives a failure when only the leader knew that a promotion was committed. Killing that leader left two members that each waited for its vote. Status now asks the followers too.

## A skip was forgotten by a repeated recovery

After `skip-member`, a member could learn of a newer view and recover again, and then waited for the skipped member once more. The next
incarnation now repeats the skip, through the same checks as the command. Passing it as `UnsafeSkipMembers` would have bypassed those.

## The command returned before any other role had the view

A test failed once in CI, and then in 6 of the first 23 seeds. The last `member replace` returned, all successors lost their disks a millisecond later, and they waited for ever for the removed member.
Empty members take their view from the other role, whose long poll was open to a follower that had not learned of the commit. The command now passes the final view on to every node that answers
before it returns. None of 80 seeds fails. Making the group itself wait for another role was rejected, because a change must also complete while that role is down.
