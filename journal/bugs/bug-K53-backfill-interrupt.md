# K53: Ctrl-C on a piped backfill finished it

- **Found by** an independent tester (a model).
- **How it showed.** The exporter died first, and the end of its output was taken for the end of the data. `append --atomic` could commit half its input in the same way.
- **Cause.** The end of the pipe can overtake the signal.
- **Fix.** Both commands wait 500 ms for a signal after the end of a pipe. Go has no call that waits for pending signals, so a process that gets no CPU for its signal handling during that time could still lose the race.
- **Test.** `TestInterruptedPipeCommitsNothing`.
- **Cost.** 500 ms for each piped backfill or atomic append.
- **Still open.** An exporter that dies at the end of a line, without a signal to genpin, looks finished (`TestPipeOfAKilledExporterCommitsNothing`, an expected failure). The pipe has the same bytes as after a shorter export, and only the shell gets the exit status.
- **Tried.** A prototype looked for the pipe's writer in `/proc`, in order to read its exit status. It missed an exporter that failed at once in 47 of 50 runs, and cannot see one behind a filter or `ssh`. A required last line, or refusing pipes, would close the gap, but break every existing pipeline.
- **No compatible fix exists.** Take `sh -c 'echo LINE'` and `sh -c 'echo LINE; kill -KILL $$'`, each reaped before genpin starts to read. genpin has the same arguments, environment and signals, and a pipe with the same bytes and no writer.
  The status is only in the shell's memory. The first pipeline must commit, because the docs of the released versions say so. So the second commits too.
- **Workaround.** `{ exporter || echo failed; }` puts the status into the pipe as a bad line, after which nothing is committed (`TestPipeThatEndsWithABadLineCommitsNothing`). An exporter that is itself a pipeline needs `set -o pipefail`, or only its last command counts. Unlike a file, it suits an export that takes longer than a backfill's expiry.
