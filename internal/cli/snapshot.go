package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func newSnapshotCommand() *cobra.Command {
	command := newParentCommand("snapshot", "Keep a generation readable for hours")
	command.AddCommand(newSnapshotCreateCommand(), newClientCommand(&cobra.Command{
		Use: "list", Short: "List the snapshots, with their lease tokens", Args: cobra.NoArgs,
	}, listSnapshots), newClientCommand(&cobra.Command{
		Use: "delete NAME", Short: "End a snapshot, and list the others", Args: cobra.ExactArgs(1),
	}, func(invocation *invocation) error {
		ctx, cancel := context.WithTimeout(invocation.command.Context(), invocation.timeout)
		defer cancel()
		if err := invocation.client.DeleteSnapshot(ctx, invocation.arguments[0]); err != nil {
			return err
		}
		return listSnapshots(invocation)
	}))
	return command
}

func newSnapshotCreateCommand() *cobra.Command {
	var ttl time.Duration
	var leaseToken string
	command := newClientCommand(&cobra.Command{
		Use:   "create [NAME]",
		Short: "Pin the newest generation, for any process",
		Long: `Pin the newest generation. Read it with the lease token that is printed, or with --snapshot of read and export.
The command fails if the stores' history would exceed its budget within --ttl.`,
		Example: "  genpin snapshot create campaign --ttl 6h",
		Args:    cobra.MaximumNArgs(1),
	}, func(invocation *invocation) error {
		name := append(invocation.arguments, newRandomName("snapshot"))[0]
		snapshot, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.NamedSnapshot, error) {
			return invocation.client.CreateSnapshot(ctx, name, leaseToken, ttl)
		})
		if err != nil {
			return err
		}
		return printResult(invocation.command, snapshot, func(writer io.Writer, snapshot *genpinv1.NamedSnapshot) {
			fmt.Fprintf(writer, "snapshot\t%s\ngeneration\t%d\nexpires in\t%s\nlease token\t%s\n",
				snapshot.Name, snapshot.Generation, formatDuration(snapshot.Remaining), snapshot.LeaseToken)
		})
	})
	command.Flags().DurationVar(&ttl, "ttl", time.Hour, "how long the snapshot lasts")
	command.Flags().StringVar(&leaseToken, "lease", "", "pin the generation of this lease token; with a snapshot's own, set its remaining time")
	return command
}

func listSnapshots(invocation *invocation) error {
	list, err := callWithTimeout(invocation, invocation.client.ListSnapshots)
	if err != nil {
		return err
	}
	return printResult(invocation.command, list, func(writer io.Writer, list *genpinv1.NamedSnapshotList) {
		fmt.Fprintln(writer, "SNAPSHOT\tGENERATION\tEXPIRES IN\tLEASE TOKEN")
		for _, snapshot := range list.Snapshots {
			if snapshot.Failure != "" {
				snapshot.LeaseToken = "failed: " + snapshot.Failure
			}
			fmt.Fprintf(writer, "%s\t%d\t%v\t%s\n", snapshot.Name, snapshot.Generation,
				snapshot.Remaining.AsDuration().Round(time.Second), snapshot.LeaseToken)
		}
	})
}

// findSnapshot fails unless the snapshot called name can be read.
func findSnapshot(invocation *invocation, name string) (*genpinv1.NamedSnapshot, error) {
	return callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.NamedSnapshot, error) {
		return invocation.client.FindSnapshot(ctx, name)
	})
}
