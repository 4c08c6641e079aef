# K167: Python never reported the refusal of a slow upload

- **Found by** an independent tester (a model).
- **How it showed.** Every repetition raised `UnavailableError`, and the epoch grew.
- **Cause.** A repetition that only continued the first attempt counted as a second one, so its refusal caused a renewal and another upload.
- **Fix.** The producer counts the attempts that were sent, over all repetitions of an epoch. The refusal of a single attempt is final.
- **Test.** `test_repeated_append_gets_the_refusal_of_its_slow_upload`.
- **Cost.** None.
