# K1591: a coordinator leader that loses its majority forgets its newest routes

- **Found by** a model that examined `TestFollowerWithoutMajorityReturnsTheLastPublication`. On a starved machine it failed in 1 of 60 runs, in which the supposed follower had won the election.
- **Cause.** Every member copied the leader's routes once a second, the leader too. When its leadership ended, it answered `GetLastPublication` from that copy. So it lost the routes of the last second, although it had announced them. A gateway that then started knew only older routes, or those of its cluster file. No answer was wrong.
- **Fix.** The leader stores its routes whenever they change.
- **Wrong guess.** Storing them once, at the end of the leadership, still failed 2 of 10 runs. The replicas' calls end at that moment, which removes their routes.
- **Cost.** One more pass over the routes at each of their changes.
- **Test.** `TestLeaderWithoutMajorityReturnsTheLastPublication` failed 10 of 10 runs without the fix. The follower's test now looks up who leads.
