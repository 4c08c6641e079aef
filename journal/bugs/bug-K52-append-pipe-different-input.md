# K52: `append --stream` discarded a different input on an open pipe

- **Found by** an independent tester (a model).
- **How it showed.** After a rotated `tail -F`, no line was saved or refused.
- **Cause.** The difference was noticed only at the end of the input.
- **Fix.** It is noticed once the input has as many records as were saved, and a position also has the hash of the first record, so most are refused at line 1.
- **Test.** `TestDifferentInputIsRefusedBeforeItEnds`, `TestPositionOfTheFirstReleaseResumes`.
- **Cost.** A position has 24 bytes instead of 16. The first release's command refuses to resume from one.
