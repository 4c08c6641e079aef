# K149: a valid filter was refused just after a copy

**Found by** `TestFilterIsRefusedExactlyForTheGenerationsWhoseTypesDisagree`, in a run of the whole suite on a busy machine.

**Cause.** After a copy, capture reported its progress at once, but ended the filter restrictions of the replaced items only when it next began to follow the slot.
A generation in between was current by its staleness, and still refused the filter.

**Fix.** Capture ends the restrictions before it reports the copy.

**Test.** The same test. With a delay of 1 s before capture follows the slot, it fails without the fix and passes with it.

**Cost.** None.
