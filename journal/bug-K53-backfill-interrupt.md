# K53: Ctrl-C on a piped backfill finished it

- **Found by** an independent tester (a model).
- **How it showed.** The exporter died first, and the end of its output was taken for the end of the data. `append --atomic` could commit half its input in the same way.
- **Cause.** The end of the pipe can overtake the signal.
- **Fix.** Both commands wait 500 ms for a signal after the end of a pipe. Go has no call that waits for pending signals, so a process that gets no CPU for its signal handling during that time could still lose the race.
- **Test.** `TestInterruptedPipeCommitsNothing`.
- **Cost.** 500 ms for each piped backfill or atomic append.
