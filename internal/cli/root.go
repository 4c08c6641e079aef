// Package cli implements the genpin command line, one command in each file.
//
// Results go to standard output, and progress and errors to standard error. With --json, every result and
// every error is one line of JSON.
package cli

import (
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

// Run executes a command line and returns the exit status.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "genpin",
		Short:         "Read features, a graph walk and documents from one published generation",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool(jsonFlag, false, "print results, errors and logs as lines of JSON")
	addGroup(root, "Run a cluster:", append([]*cobra.Command{newUpCommand(), newCertificatesCommand(), newShardsCommand(), newBackupsCommand(), newRestoreCommand(), newMemberCommand(), newSiteCommand(), newSkipMemberCommand()}, newRoleCommands()...)...)
	addGroup(root, "Use a cluster:", newReadCommand(), newMCPCommand(), newAppendCommand(), newEraseCommand(), newBackfillCommand(), newLoadCommand(), newSnapshotCommand(), newExportCommand(), newReplayCommand(), newCaptureCommand(),
		newStreamCommand(), newSchemaCommand(), newOpenCommand(), newStatusCommand(), newInvalidCommand())
	root.AddCommand(newVersionCommand())
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		// Cobra parses no flag after an unknown command or flag.
		flags := root.PersistentFlags()
		flags.ParseErrorsAllowlist.UnknownFlags = true
		flags.Usage = func() {}
		_ = flags.Parse(arguments) // err is the error to report
		printError(root, err)
		return 1
	}
	return 0
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newParentCommand returns a command that only has subcommands.
func newParentCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: description,
		// Without RunE, cobra would accept an unknown subcommand and exit with status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

// trimElements removes the spaces that a list such as "a, b" leaves around its elements.
func trimElements(elements []string) []string {
	for index, element := range elements {
		elements[index] = strings.TrimSpace(element)
	}
	return elements
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
