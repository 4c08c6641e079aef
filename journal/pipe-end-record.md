# The end record of a pipe

**Problem (K53, K471).** `append --atomic` and `backfill` committed at the end of their input. A pipe closes in the same way whether its writer has finished or was
killed, so an exporter that died after a newline looked finished. The documented guard, `{ exporter || echo failed; }`, wrote nothing if its own subshell was killed.

| Option | Result |
|---|---|
| Wait 500 ms after the end for a signal (the earlier fix) | Covers only Ctrl-C, and only on a machine that is fast enough |
| A bad line on failure (the earlier advice) | Fails open: any failure that also ends the guard commits |
| A line count or a digest in a flag | The exporter rarely knows it in advance |
| Run the exporter as a child, and read its exit status | Right, but a second way to give input, with its own quoting and signal rules |
| **A last line `{"end":true}`** | Fails closed, in one line of shell. Chosen |
| The same, with a flag to opt out | Left out: adding the record is no more work than adding the flag, and the flag keeps the bug |

- The record has no position, so a run from a pipe resumes one from a file, and the reverse.
- A line after it is an error. Otherwise two concatenated exports would commit when the second was cut.
- A plain `append` from a pipe needs none: each line is its own transaction, and nothing depends on the end.
- `genpin append --atomic < file` would have needed the record too, because standard input always counted as a pipe. It is now a file if it is a regular one, and is checked before anything is saved.
- That opened a hole, which a tester found: Bash passes a here-string above 64 KiB as a deleted regular file, so `<<< "$(exporter)"` needed the record only while it was small. A file without a name now counts as a pipe.

`TestEveryProperPrefixOfAPipeIsRefused` cuts an input at every byte.
