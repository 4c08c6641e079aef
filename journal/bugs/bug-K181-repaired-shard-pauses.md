# K181: the repaired shard pauses at one history budget

**Found by** an independent tester (a model): the only graph host was down while 1.4 budgets of its rows were rewritten. After its restart it paused, and nothing was published for 75 s.

**Cause.** The fix of K82 exempted only history above the published generation. Publication follows the slowest replica, so that replica has almost none.

**Fix.** `historyBudget` notes the directive's `head_generation`, and counts all commits as one backlog until that generation is published. The bound is still twice the budget.

**Test.** `TestHistoryBudgetExemptsTheCatchUpOfTheSlowestReplica` in `internal/store/host`.

**Cost.** A replica that stays behind the head, without an outage, can also hold up to twice its budget.
