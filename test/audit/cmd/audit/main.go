// Command audit records a genpin cluster under faults and checks its promises. See docs/guarantees.md.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/audit/history"
)

func main() {
	root := &cobra.Command{Use: "audit", Short: "Check genpin's promises from outside", SilenceUsage: true}
	root.AddCommand(newLocalCommand(), newExternalCommand(), newCheckCommand(), newTimelineCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// newRecordingCommand returns a command that calls record and checks the history.
func newRecordingCommand(use, summary string, record func(context.Context, audit.Options) error) *cobra.Command {
	var options audit.Options
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) (err error) {
		if options.Directory == "" {
			if options.Directory, err = os.MkdirTemp("", "genpin-audit-"); err != nil {
				return err
			}
		}
		if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
			return fmt.Errorf("--directory %s is not empty", options.Directory)
		}
		command.PrintErrln("recording to", options.Directory)
		if err := record(command.Context(), options); err != nil {
			return err
		}
		return printReport(filepath.Join(options.Directory, audit.HistoryFileName))
	}}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", "", "empty directory for the history, the report and a local cluster (default: a new temporary one)")
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the workload and the faults; an odd seed uses cosine, an even one the inner product")
	flags.DurationVar(&options.Duration, "duration", 5*time.Minute, "duration of the load")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", time.Minute, "longest wait for the cluster after a fault")
	flags.IntVar(&options.Workload.CustomerCount, "customer-count", 1000, "number of customers")
	flags.IntVar(&options.Workload.DocumentCount, "document-count", 12000, "number of documents; a shard clusters its vectors from 2,048 on")
	flags.IntVar(&options.Workload.ReaderCount, "reader-count", 4, "readers for each of the four read modes")
	flags.DurationVar(&options.Workload.Interval, "interval", 10*time.Millisecond, "mean pause of a client between operations")
	return command
}

func newLocalCommand() *cobra.Command {
	local := audit.LocalOptions{Shape: cluster.Shape{
		OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 2, FeatureShardCount: 1, DocumentShardCount: 2, ReplicaCount: 2,
	}}
	command := newRecordingCommand("local", "Start a cluster on this machine and inject faults into it", func(ctx context.Context, options audit.Options) (err error) {
		if local.Binary == "" {
			if local.Binary, err = supervisor.BuildBinary(ctx, options.Directory); err != nil {
				return err
			}
		}
		return audit.RecordLocal(ctx, local, options)
	})
	flags := command.Flags()
	flags.StringVar(&local.Binary, "binary", "", "the genpin executable (default: build it)")
	flags.StringVar((*string)(&local.Engine), "engine", string(cluster.EngineMemory), "memory or pebble")
	flags.BoolVar(&local.IsInitialLoad, "initial-load", false, "start the cluster closed, and open it under load")
	flags.Int64Var((*int64)(&local.HistoryBudget), "history-budget", 0, "bytes of history in a replica; a small budget makes replicas pause (default: the cluster's)")
	flags.IntVar(&local.Shape.GraphShardCount, "graph-shard-count", 2, "number of graph shards")
	flags.IntVar(&local.Shape.OutboxSetCount, "outbox-set-count", 1, "number of outbox sets")
	flags.DurationVar(&local.LeaseTTL, "lease-ttl", 6*time.Second, "lease length; a short one makes cleanup, backups and trimming frequent")
	flags.DurationVar(&local.FaultInterval, "fault-interval", 4*time.Second, "mean time between the faults of each role")
	return command
}

func newExternalCommand() *cobra.Command {
	var configPath string
	command := newRecordingCommand("external", "Record a running, empty cluster without TLS, while faults come from outside", func(ctx context.Context, options audit.Options) error {
		config, err := cluster.Load(configPath)
		if err != nil {
			return err
		}
		return audit.RecordExternal(ctx, config, options)
	})
	command.Flags().StringVar(&configPath, "config", "cluster.yaml", "the cluster file")
	return command
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{Use: "check HISTORY_FILE", Short: "Check a recorded history", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return printReport(arguments[0]) }}
}

func newTimelineCommand() *cobra.Command {
	return &cobra.Command{Use: "timeline HISTORY_FILE", Short: "Print the faults and the successful calls of each second", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			recorded, err := history.Load(arguments[0])
			if err != nil {
				return err
			}
			counts, faults, lastSecond := map[history.Method]map[int]int{history.Append: {}, history.GetContext: {}}, map[int]string{}, 0
			for _, call := range recorded.Calls {
				lastSecond = int(call.Received.Seconds())
				if call.Error == nil && counts[call.Method] != nil {
					counts[call.Method][lastSecond]++
				}
			}
			for _, fault := range recorded.Faults {
				faults[int(fault.Time.Seconds())] += fmt.Sprintf("  [%.3f %s: %s]", fault.Time.Seconds(), fault.Target, fault.Kind)
			}
			for second := range lastSecond + 1 {
				fmt.Printf("%4d s %5d appends %5d reads%s\n", second, counts[history.Append][second], counts[history.GetContext][second], faults[second])
			}
			return nil
		}}
}

// printReport checks a history, prints the report and saves it as report.json beside the history.
func printReport(historyPath string) error {
	report, err := audit.CheckFile(historyPath)
	if err != nil {
		return err
	}
	fmt.Print(report)
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(filepath.Dir(historyPath), "report.json"), encoded, 0o600); err != nil {
		return err
	}
	if count := report.CountViolations(); count > 0 {
		return fmt.Errorf("%d violations in %s", count, historyPath)
	}
	return nil
}
