package cli

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/wait"
)

func newEraseCommand() *cobra.Command {
	var shouldWait bool
	command := newClientCommand(&cobra.Command{
		Use:   "erase ID...",
		Short: "Delete the features, node, edges, unique keys and own documents of entities, in one transaction",
		Long: `Delete the features, node, edges, unique keys and own documents of entities, in one transaction.
--timeout does not limit the scan of the graph that precedes it. --wait needs the scope admin, and interrupting it stops nothing.`,
		Args: cobra.MinimumNArgs(1),
	}, func(invocation *invocation) error {
		if shouldWait {
			// Status needs another scope than the erasure, and the wait must not fail for that afterwards.
			if _, err := callWithTimeout(invocation, invocation.client.GetStatusWithoutCheckpoints); err != nil {
				return err
			}
		}
		// The scan of a large graph outlasts any timeout of a call. Without one, the client gives up once its attempts keep failing.
		receipt, err := invocation.client.Erase(invocation.command.Context(), invocation.arguments...)
		if err != nil {
			return err
		}
		err = printResult(invocation.command, receipt, func(writer io.Writer, receipt *genpinv1.AppendResponse) {
			fmt.Fprintf(writer, "deleted in\tgeneration %d\nsession token\t%s\n", receipt.Generation, receipt.SessionToken)
		})
		if err != nil || !shouldWait {
			return err
		}
		status, err := waitForErasure(invocation, receipt.Generation)
		if err != nil {
			return fmt.Errorf("stopped waiting for generation %d, whose erasure continues: %w", receipt.Generation, err)
		}
		return printResult(invocation.command, status, writeErasure)
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "return once the values have left all files, within the cluster's erasure_deadline")
	return command
}

// waitForErasure polls status until erasure has reached generation. It logs what it waits for, and outlasts outages.
func waitForErasure(invocation *invocation, generation uint64) (*genpinv1.ErasureStatus, error) {
	logger := slog.New(newLogHandler(invocation.command, slog.LevelInfo))
	interval := time.Second
	for previousCause := ""; ; {
		cluster, err := callWithTimeout(invocation, invocation.client.GetStatusWithoutCheckpoints)
		status := cluster.GetErasure()
		var cause string
		switch {
		case status.GetErasedGeneration() >= generation:
			return status, nil
		case err != nil:
			cause = err.Error()
		case status.GetRoundGeneration() < generation:
			cause = "the next round"
		default:
			cause = strings.ReplaceAll(strings.Join(formatErasureHolders(status), "; "), "\t", ": ")
		}
		if cause != previousCause && cause != "" {
			logger.Info("waiting for erasure", "cause", cause)
			previousCause = cause
		}
		if deadline := status.GetDeadline().AsDuration(); deadline > 0 {
			interval = erasure.Timing{Deadline: deadline}.GetPollInterval()
		}
		if err := wait.Sleep(invocation.command.Context(), interval); err != nil {
			return nil, err
		}
	}
}
