// Command audit records a genpin cluster under faults and checks its promises. See docs/testing.md.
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
	"github.com/bilmora/genpin/test/audit/recorder"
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
	flags.IntVar(&options.Workload.DocumentCount, "document-count", 12000, "number of documents; a host indexes only a large set")
	flags.IntVar(&options.Workload.ReaderCount, "reader-count", 4, "readers for each of the four read modes")
	flags.DurationVar(&options.Workload.Interval, "interval", 10*time.Millisecond, "mean pause of a client between operations")
	flags.StringVar(&options.Workload.Python, "python", "", "an interpreter that can import genpin, for reads and appends through the Python client")
	flags.BoolVar(&options.Workload.UsesReverseHops, "reverse-hops", false, "declare reversible edge types during the load, and read their reverse edges")
	flags.DurationVar(&options.Workload.SpanInterval, "span-interval", 12*time.Second, "mean time between transactions that are too large for one generation")
	flags.DurationVar(&options.Workload.BurstInterval, "burst-interval", 4*time.Second, "mean pause between bursts of 4,000 reads; 0 overloads the gateways continuously")
	flags.IntVar(&options.Workload.Dimension, "dimension", recorder.MinDimension, "dimension of the vectors")
	return command
}

func newLocalCommand() *cobra.Command {
	local := audit.LocalOptions{Shape: cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 2}}
	var shardCount, shardsPerHost int
	command := newRecordingCommand("local", "Start a cluster on this machine and inject faults into it", func(ctx context.Context, options audit.Options) (err error) {
		if local.Binary == "" {
			if local.Binary, err = supervisor.BuildBinary(ctx, options.Directory); err != nil {
				return err
			}
		}
		local.Restores = local.PreviousBinary == ""
		shape := &local.Shape
		shape.FeatureShardCount, shape.GraphShardCount, shape.DocumentShardCount = shardCount, shardCount, shardCount
		shape.FeatureShardsPerHost, shape.GraphShardsPerHost, shape.DocumentShardsPerHost = shardsPerHost, shardsPerHost, shardsPerHost
		return audit.RecordLocal(ctx, local, options)
	})
	flags := command.Flags()
	flags.StringVar(&local.Binary, "binary", "", "the genpin executable (default: build it)")
	flags.StringVar(&local.PreviousBinary, "previous-binary", "", "start with this release and upgrade under load; needs --shards-per-host 1")
	flags.StringVar((*string)(&local.Engine), "engine", string(cluster.EngineMemory), "memory or disk")
	flags.BoolVar(&local.IsInitialLoad, "initial-load", false, "start the cluster closed, and open it under load")
	flags.Int64Var((*int64)(&local.HistoryBudget), "history-budget", 0, "bytes of history in a replica; a small budget makes replicas pause (default: the cluster's)")
	flags.IntVar(&shardCount, "shard-count", 6, "number of shards of each store")
	flags.IntVar(&shardsPerHost, "shards-per-host", 3, "shards of each host at the start; they move if this is below --shard-count")
	flags.IntVar(&local.Shape.PartitionCount, "partition-count", 4, "number of outbox partitions")
	flags.BoolVar(&local.UsesTLS, "tls", false, "use TLS and a token")
	flags.Float64Var(&local.LostMemberFraction, "lost-member-fraction", 0.15, "fraction of a Raft group's episodes in which a member stays away until the others have demoted it")
	flags.Float64Var(&local.WrongDisksFraction, "wrong-disks-fraction", 0, "fraction of a Raft group's episodes in which a majority starts on old or empty disks")
	flags.IntVar(&local.SingleFaultCount, "single-fault-count", 8, "faults of one node after the load, during which no read may fail")
	flags.IntVar(&local.Shape.OutboxSetCount, "outbox-set-count", 1, "number of outbox sets")
	flags.DurationVar(&local.LeaseTTL, "lease-ttl", 6*time.Second, "lease length; a short one makes cleanup, backups and trimming frequent")
	flags.DurationVar(&local.FaultInterval, "fault-interval", 4*time.Second, "mean time between the faults of each role")
	return command
}

func newExternalCommand() *cobra.Command {
	var configPath string
	var external audit.ExternalOptions
	command := newRecordingCommand("external", "Record a running, empty cluster while faults come from outside", func(ctx context.Context, options audit.Options) (err error) {
		if external.Config, err = cluster.Load(configPath); err != nil {
			return err
		}
		return audit.RecordExternal(ctx, external, options)
	})
	command.Flags().StringVar(&configPath, "config", "cluster.yaml", "the cluster file")
	command.Flags().DurationVar(&external.MaxMoveInterval, "max-move-interval", 8*time.Second, "longest time between two requests to move shards")
	command.Flags().DurationVar(&external.ScanDuration, "scan-duration", 0, "repeat the final scan for this long, while you stop each host in turn")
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
