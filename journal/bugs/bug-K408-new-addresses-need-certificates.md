# K408: the documents omitted new certificates for new addresses

- **Found by** an independent tester (a model).
- **How it showed.** After a restore on other addresses, `genpin status` failed with `x509: certificate is valid for 127.0.0.1, not 127.0.0.2`, although the document said that certificates stay valid.
- **Cause.** A certificate names its node's host, which clients verify.
- **Fix.** The steps for a restore, for a moved member and for a replaced store host include `genpin certificates`.
- **Test.** Only documents changed. The control of the tester's script is the new procedure, and passes.
- **Cost.** None.
