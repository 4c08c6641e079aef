# K394: a mistyped subcommand exited with status 0

- **Found by** an independent tester (a model).
- **How it showed.** `genpin shards drian HOST && stop HOST` printed the help and stopped an undrained host. `genpin stream remove` did the same.
- **Cause.** Cobra accepts any argument for a command that has nothing to run. Only `capture` had a guard.
- **Fix.** `newParentCommand` has it for all three.
- **Test.** `TestUnknownSubcommandIsAnError`.
- **Cost.** None.
