# K16: an oversized append was decoded before its refusal

**Found by** a review of the first release: it took 25 s and 3.3 GiB. Deep nesting and repeated filter values were costly too.

**Cause.** Limits were checked on the decoded message.

**Fix.** They are checked on the encoded request. A filter's values are deduplicated.

**Test.** `TestRequestsAboveALimitAreRefusedWithoutDecoding`, `TestNestedRequestIsRefusedOnEveryMethod`, `TestRepeatedFilterValuesAreSearchedOnce`.
