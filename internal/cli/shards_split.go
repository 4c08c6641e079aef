package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

func newSplitCommand() *cobra.Command {
	request := &genpinv1.SplitShardsRequest{}
	command := &cobra.Command{
		Use:   "split feature|graph|document",
		Short: "Double the shards of a store or, if a split is in progress, wait for that",
		Long: `Double the shards of a store or, if a split is in progress, wait for that.
A split is refused during a move, while a host does not report, and for a store adapter. A host pauses while its free disk
space is below twice its largest shard. It needs as much free memory, and cannot see a container's memory limit.`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().Uint32Var(&request.ShardCount, "shard-count", 0, "the number of shards afterwards, so that repeating the command splits no further")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check that the store can be split, without splitting it")
	skipsWaiting := command.Flags().Bool("no-wait", false, "return once the split is recorded; \"genpin status\" shows its progress")
	return newClientCommand(command, func(invocation *invocation) (err error) {
		if request.Store, err = parseStoreName(invocation.arguments[0]); err != nil {
			return err
		}
		if !command.Flags().Changed("shard-count") {
			if request.ShardCount, err = chooseShardCount(invocation, request.Store); err != nil {
				return err
			}
		}
		response, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.SplitShardsResponse, error) {
			return invocation.client.SplitShards(ctx, request)
		})
		if err != nil {
			return err
		}
		verb := "has"
		if request.DryRun {
			verb = "would have"
		}
		err = printResult(invocation.command, response, func(writer io.Writer, response *genpinv1.SplitShardsResponse) {
			fmt.Fprintf(writer, "The %s store %s %d shards. Leave shard_count in the cluster file as it is.\n",
				apierror.GetStoreName(response.Store), verb, response.ShardCount)
		})
		if err != nil || request.DryRun || *skipsWaiting {
			return err
		}
		return waitForSplit(invocation, request)
	})
}

// chooseShardCount returns the store's number of shards if a host has yet to divide some, and otherwise twice that. The
// coordinators refuse the latter if a host that has not reported turns out to be in the middle of a split.
func chooseShardCount(invocation *invocation, store genpinv1.Store) (uint32, error) {
	for range maxLackingPolls {
		status, err := callWithTimeout(invocation, invocation.client.GetStatusWithoutCheckpoints)
		if err != nil {
			return 0, err
		}
		leader := status.FindLeader()
		shardCount := leader.FindStoreShards(store).GetShardCount()
		switch {
		case len(measureSplit(leader, store).undivided) > 0:
			return shardCount, nil
		case shardCount > 0 && !leader.Publication.GetIsAwaitingReports():
			return 2 * shardCount, nil
		}
		if err := wait.Sleep(invocation.command.Context(), movePollInterval); err != nil {
			return 0, err
		}
	}
	return 0, errors.New("no coordinator leader has named the number of shards; check \"genpin status\"")
}

// splitProgress is what the hosts of one store have left to do.
type splitProgress struct {
	// undivided has the shards that each reporting host has yet to divide.
	undivided map[string][]*genpinv1.ShardMove
	// silentHosts are to hold shards, but do not report. They are sorted.
	silentHosts []string
}

// measureSplit accepts a nil leader.
func measureSplit(leader *genpinv1.CoordinatorStatus, store genpinv1.Store) splitProgress {
	progress := splitProgress{undivided: map[string][]*genpinv1.ShardMove{}}
	for _, move := range leader.GetMoves() {
		if move.Store == store && move.Phase == genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_SPLITTING {
			progress.undivided[move.Node] = append(progress.undivided[move.Node], move)
		}
	}
	for _, replica := range leader.GetReplicas() {
		if identity := replica.Report.GetIdentity(); identity.GetStore() == store && !replica.IsConnected {
			progress.silentHosts = append(progress.silentHosts, identity.Node)
		}
	}
	slices.Sort(progress.silentHosts)
	progress.silentHosts = slices.Compact(progress.silentHosts)
	return progress
}

// waitForSplit returns once every host has divided its shards. The split does not depend on it.
func waitForSplit(invocation *invocation, request *genpinv1.SplitShardsRequest) error {
	logger := slog.New(newLogHandler(invocation.command, slog.LevelInfo))
	loggedAt := time.Now()
	for lackingCount := 0; ; {
		status, err := callWithTimeout(invocation, invocation.client.GetStatusWithoutCheckpoints)
		leader := status.FindLeader()
		progress := measureSplit(leader, request.Store)
		isKnown := leader.FindStoreShards(request.Store).GetShardCount() >= request.ShardCount
		if isKnown && len(progress.undivided)+len(progress.silentHosts) == 0 {
			return nil
		}
		if lackingCount++; isKnown || leader == nil {
			lackingCount = 0
		} else if lackingCount >= maxLackingPolls {
			return errors.New("the coordinators no longer have the split, because they have lost their disks; repeat the command")
		}
		if time.Since(loggedAt) >= moveProgressInterval {
			loggedAt = time.Now()
			if leader == nil {
				logger.Warn("waiting for a coordinator leader", "error", err)
			}
			progress.log(logger)
		}
		if err := wait.Sleep(invocation.command.Context(), movePollInterval); err != nil {
			return fmt.Errorf("stopped waiting; the split continues, and \"genpin status\" shows it: %w", err)
		}
	}
}

func (p splitProgress) log(logger *slog.Logger) {
	for _, host := range slices.Sorted(maps.Keys(p.undivided)) {
		moves := p.undivided[host]
		logger.Info("dividing", "host", host, "remaining_shards", len(moves), "state", formatMoveState(moves[0]))
	}
	for _, host := range p.silentHosts {
		logger.Warn("waiting for a host that does not report; start it or drain it", "host", host)
	}
}
