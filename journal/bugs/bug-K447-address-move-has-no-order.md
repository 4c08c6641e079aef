# K447: the steps for a new address of an outbox node gave no order

- **Found by** an independent tester (a model).
- **How it showed.** With the outbox nodes restarted first, appends failed until a coordinator was restarted (3 of 3 runs).
- **Cause.** A restarted set waits for the coordinators' check of its head, and they dialed the leader's former address.
- **Fix.** The document gives the order with which the tester's control passed. It also states the pause of 6 to 9 s that remains in either order, which is not fixed: two of three members are then without a vote.
- **Test.** None in the project; only the document changed.
- **Cost.** None.
