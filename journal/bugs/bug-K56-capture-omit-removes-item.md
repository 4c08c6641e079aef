# K56: `on_invalid: omit` removed a whole item

Found by an independent tester (a model).

**How it showed.** One text above 2 MiB removed the feature row, node or document.

**Cause.** Any refusal by the outbox's converter omitted the item.

**Fix.** The offending value, or else the largest one, is left out until the converter accepts the item. Only an invalid id or vector omits an item.

**Test.** `TestOmitLeavesOutOnlyTheValuesBeyondTheLimits`, `TestInvalidValuesStopOrAreOmitted`.

**Cost.** One more conversion for each omitted value.
