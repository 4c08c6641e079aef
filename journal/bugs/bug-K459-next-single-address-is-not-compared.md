# K459: capture never compared its server with a host name's next single address

- **Found by** an independent tester (a model). A gap in the fix of K442; 96146e8 has it too.
- **How it showed.** A name had two addresses, then only the promoted server's, then only the former primary's after a rollback. Capture stayed with the promoted server, and old values were served at a staleness of 0.1 s.
- **Cause.** As in K458, the name identified the selected server, so the comparison excluded the only host and dialed nothing.
- **Fix, test and cost.** Those of K458.
