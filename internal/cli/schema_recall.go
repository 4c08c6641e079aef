package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func newSetRecallCommand() *cobra.Command {
	var vectorName string
	command := newClientCommand(&cobra.Command{
		Use:     "set-recall RECALL",
		Short:   "Make the searches of a vector approximate, or exact again with 1",
		Example: "  genpin schema set-recall 0.95",
		Args:    cobra.ExactArgs(1),
	}, func(invocation *invocation) error {
		recall, err := strconv.ParseFloat(invocation.arguments[0], 64)
		if err != nil {
			return fmt.Errorf("RECALL %.40q must be a number, such as 0.95", invocation.arguments[0])
		}
		schema, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.Schema, error) {
			return invocation.client.SetRecall(ctx, vectorName, recall)
		})
		if err != nil {
			return err
		}
		return printResult(invocation.command, schema, writeSchema)
	})
	command.Flags().StringVar(&vectorName, "vector-name", "", "named vector (default: the vector that has no name)")
	return command
}
