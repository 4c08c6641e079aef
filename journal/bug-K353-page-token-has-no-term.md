# K353: a page token of a discarded generation reads the published one (open)

- **Found by** a developer (a model), while fixing [K292](bug-K292-replica-serves-before-the-comparison.md).
- **How it shows.** A walk that spans the undoing of a rollback continues in the other history, if that retains a generation of the same number.
- **Cause.** A page token has no term.
- **Why it is open.** Released gateways refuse an unknown kind of token, another query hash, and bytes after the cursor, so a term would break walks during a rolling upgrade. It needs a signal that all gateways can read it.
  A request that also has the first page's `lease_token` is refused correctly.
- **Test.** `TestPageTokenOfADiscardedGenerationIsRefused`, an expected failure.
