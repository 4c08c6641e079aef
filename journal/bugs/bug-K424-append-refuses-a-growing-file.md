# K424: `genpin append --stream` saved nothing of a file whose last line was half written

- **Found by** a developer (a model), from a lead.
- **How it showed.** Each run failed with `unexpected EOF` and saved nothing. A writer that flushes in blocks leaves its file in that state nearly always.
- **Cause.** The check that precedes the append treated the line as any bad line.
- **Fix.** With `--stream` and without `--atomic`, the check accepts a last line that has no newline and ends inside its JSON value. The append saves the lines before it and then fails with `the last line is incomplete`, so a truncated file does not pass as complete.
- **Tests.** `TestAppendFollowsAFileWhoseLastLineIsIncomplete`, `TestInputThatEndsInsideALineIsReportedAsIncomplete`.
- **Cost.** With `--stream`, the complete lines of a truncated file are saved, as those of a pipe are.
