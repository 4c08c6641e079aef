# K409: the procedure for a leaked key was incomplete

- **Found by** an independent tester (a model).
- **How it showed.** Following it dropped the `--hosts` names, left clients with the old `ca.crt`, and failed appends and reads during a rolling restart.
- **Cause.** One sentence stood for the replacement of the authority.
- **Fix.** `docs/security.md` has the steps, and says that they are an outage.
- **Test.** Only a document changed. Its steps 1 and 2 were run on a cluster with TLS: it served again, and kept the extra name.
- **Cost.** None.
