package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func newOpenCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "open",
		Short: "End the initial load, so that the cluster starts to publish",
		Args:  cobra.NoArgs,
	}, func(invocation *invocation) error {
		response, err := callWithTimeout(invocation, invocation.client.OpenCluster)
		if err != nil {
			return err
		}
		return printResult(invocation.command, response, func(writer io.Writer, response *genpinv1.OpenClusterResponse) {
			fmt.Fprintf(writer, "open from\tgeneration %d\nsession token\t%s\n", response.Generation, response.SessionToken)
		})
	})
}
