// Package cli implements the genpin command line, one command in each file.
//
// Results go to standard output, and progress and errors to standard error. With --json, every result and
// every error is one line of JSON.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// Run executes a command line and returns the exit status.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "genpin",
		Short:         "Read features, a graph walk and documents from one published generation",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRoleCommands()...)
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "genpin:", err)
		return 1
	}
	return 0
}
