package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func newEraseCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "erase ID...",
		Short: "Delete the features, node, edges, unique keys and own documents of entities, in one transaction",
		Args:  cobra.MinimumNArgs(1),
	}, func(invocation *invocation) error {
		receipt, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.AppendResponse, error) {
			return invocation.client.Erase(ctx, invocation.arguments...)
		})
		if err != nil {
			return err
		}
		return printResult(invocation.command, receipt, func(writer io.Writer, receipt *genpinv1.AppendResponse) {
			fmt.Fprintf(writer, "deleted in\tgeneration %d\nsession token\t%s\n", receipt.Generation, receipt.SessionToken)
		})
	})
}
