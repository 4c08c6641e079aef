# K140: Ctrl-C on a piped `append --atomic` committed the truncated input

- **Found by** an independent tester (a model).
- **How it showed.** In 7 of 60 pipelines.
- **Cause.** As K53.
- **Fix.** As K53. An exporter that dies by itself at a line boundary looks like one that has finished; the manual says so.
- **Test.** `TestInterruptedPipeCommitsNothing`.
- **Cost.** 500 ms for each piped atomic append.
