package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// getVersion returns the module version, which the Go toolchain derives from the tag or commit that was built.
func getVersion() string {
	if information, ok := debug.ReadBuildInfo(); ok && information.Main.Version != "" {
		return information.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := map[string]string{"version": getVersion(), "go_version": runtime.Version(), "platform": runtime.GOOS + "/" + runtime.GOARCH}
			return printResult(command, result, func(writer io.Writer, result map[string]string) {
				fmt.Fprintln(writer, "genpin", result["version"], result["go_version"], result["platform"])
			})
		},
	}
}
