package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	movePollInterval     = 200 * time.Millisecond
	moveProgressInterval = 5 * time.Second
	// maxLackingPolls outlasts the time in which a new leader reports no placement, or a deposed one an old placement.
	maxLackingPolls = 25
)

func newShardsCommand() *cobra.Command {
	command := newParentCommand("shards", "Move shards between store hosts, or split them, while the cluster serves")
	command.Long = command.Short + `.
A shard moves only to a host that lacks it, and stays on as many machines. A replica stays at its site, unless --to names
the hosts. Naming a drained host in --to returns it to service. rebalance weighs a shard by its bytes and by its load of the
last minute. In "genpin status", a new host is copying, catching up or unreachable, and an old one keeping or releasing.
The cluster carries the changes out, so a command may be interrupted and repeated.`
	command.AddCommand(newDrainCommand(), newMoveCommand(), newRebalanceCommand(), newSplitCommand())
	return command
}

func newDrainCommand() *cobra.Command {
	request := &genpinv1.MoveShardsRequest{}
	command := newPlacementCommand(&cobra.Command{
		Use:   "drain HOST...",
		Short: "Move every shard of some hosts to other hosts",
		Args:  cobra.MinimumNArgs(1),
	}, request, func(arguments []string) error {
		request.From = arguments
		return nil
	})
	addDestinationFlags(command, request)
	return command
}

func newMoveCommand() *cobra.Command {
	request := &genpinv1.MoveShardsRequest{}
	command := newPlacementCommand(&cobra.Command{
		Use:   "move SHARD...",
		Short: "Move some shards or, without --from, add replicas of them",
		Args:  cobra.MinimumNArgs(1),
	}, request, func(arguments []string) error {
		for _, argument := range arguments {
			shard, err := strconv.ParseUint(argument, 10, 32)
			if err != nil {
				return fmt.Errorf("shard %q must be a number", argument)
			}
			request.Shards = append(request.Shards, uint32(shard))
		}
		return nil
	})
	command.Flags().StringSliceVar(&request.From, "from", nil, "the hosts that give the shards up")
	addDestinationFlags(command, request)
	command.MarkFlagsOneRequired("from", "to")
	return command
}

func addDestinationFlags(command *cobra.Command, request *genpinv1.MoveShardsRequest) {
	command.Flags().StringSliceVar(&request.To, "to", nil, "the hosts that may take the shards (default: any that is not drained)")
	command.Flags().BoolVar(&request.WithoutReplacement, "without-replacement", false, "leave each shard with fewer replicas")
	command.MarkFlagsMutuallyExclusive("to", "without-replacement")
}

func newRebalanceCommand() *cobra.Command {
	request := &genpinv1.MoveShardsRequest{}
	return newPlacementCommand(&cobra.Command{
		Use:   "rebalance feature|graph|document",
		Short: "Even the hosts of a store out by size and load, which also fills new hosts",
		Args:  cobra.ExactArgs(1),
	}, request, func(arguments []string) (err error) {
		request.RebalancedStore, err = parseStoreName(arguments[0])
		return err
	})
}

func parseStoreName(name string) (genpinv1.Store, error) {
	store := genpinv1.Store(genpinv1.Store_value["STORE_"+strings.ToUpper(name)])
	if store == genpinv1.Store_STORE_UNSPECIFIED {
		return 0, fmt.Errorf("store %q must be feature, graph or document", name)
	}
	return store, nil
}

// newPlacementCommand makes command send request, which its flags and parseArguments fill, and wait for the moves.
func newPlacementCommand(command *cobra.Command, request *genpinv1.MoveShardsRequest, parseArguments func([]string) error) *cobra.Command {
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "print the changes without making them")
	skipsWaiting := command.Flags().Bool("no-wait", false, "return once the changes are recorded; \"genpin status\" shows their progress")
	return newClientCommand(command, func(invocation *invocation) error {
		if err := parseArguments(invocation.arguments); err != nil {
			return err
		}
		trimElements(request.From)
		trimElements(request.To)
		response, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.MoveShardsResponse, error) {
			return invocation.client.MoveShards(ctx, request)
		})
		if err != nil {
			return err
		}
		if err := printResult(invocation.command, response, writePlacementChanges); err != nil || request.DryRun || *skipsWaiting {
			return err
		}
		return waitForMoves(invocation, request, response)
	})
}

func writePlacementChanges(writer io.Writer, response *genpinv1.MoveShardsResponse) {
	if len(response.Changes) == 0 {
		fmt.Fprintln(writer, "The placement needs no change.")
		return
	}
	fmt.Fprintln(writer, "STORE\tSHARD\tFROM\tTO")
	for _, change := range response.Changes {
		fmt.Fprintf(writer, "%s\t%d\t%s\t%s\n", apierror.GetStoreName(response.Store), change.Shard, strings.Join(change.From, ", "), strings.Join(change.To, ", "))
	}
}

// waitForMoves returns once the hosts that request concerns hold exactly their shards. The moves do not depend on it.
func waitForMoves(invocation *invocation, request *genpinv1.MoveShardsRequest, response *genpinv1.MoveShardsResponse) error {
	logger := slog.New(newLogHandler(invocation.command, slog.LevelInfo))
	loggedAt := time.Now()
	var lackingTerm, lackingCount uint64
	for {
		status, err := callWithTimeout(invocation, invocation.client.GetStatusWithoutCheckpoints)
		leader := status.FindLeader()
		isKnown := leader != nil && hasPlacement(leader, request, response)
		if isKnown || leader == nil || leader.GetGroup().GetTerm() != lackingTerm {
			lackingTerm, lackingCount = leader.GetGroup().GetTerm(), 0
		} else if lackingCount++; lackingCount >= maxLackingPolls {
			return errors.New("the coordinators no longer have these changes, because they have lost their disks or a later command has replaced them; " +
				"check \"genpin status\", and repeat the command")
		}
		moves := slices.Concat(listConcernedMoves(leader, request, response), listUnreplacedShards(leader, request, response))
		if isKnown && len(moves) == 0 {
			return nil
		}
		if time.Since(loggedAt) >= moveProgressInterval {
			loggedAt = time.Now()
			if leader == nil {
				logger.Warn("waiting for a coordinator leader", "error", err)
			}
			for _, move := range moves {
				logger.Info("moving", "shard", move.Shard, "host", move.Node, "state", formatMoveState(move))
			}
		}
		if err := wait.Sleep(invocation.command.Context(), movePollInterval); err != nil {
			return fmt.Errorf("stopped waiting; the moves continue, and \"genpin status\" shows them: %w", err)
		}
	}
}

// hasPlacement reports whether the placement of leader has the changes of response. The version alone does not show that,
// because coordinators that have lost their disks count from 0 again.
func hasPlacement(leader *genpinv1.CoordinatorStatus, request *genpinv1.MoveShardsRequest, response *genpinv1.MoveShardsResponse) bool {
	return leader.PlacementVersion >= response.PlacementVersion && !slices.ContainsFunc(leader.Hosts, func(host *genpinv1.HostStatus) bool {
		isDrainRequested := len(request.Shards) == 0 && slices.Contains(request.From, host.Node)
		return isDrainRequested && len(host.Shards) > 0 || slices.ContainsFunc(response.Changes, func(change *genpinv1.PlacementChange) bool {
			if slices.Contains(host.Shards, change.Shard) {
				return slices.Contains(change.From, host.Node)
			}
			return slices.Contains(change.To, host.Node)
		})
	})
}

// listConcernedMoves returns the unfinished moves that request must wait for.
func listConcernedMoves(leader *genpinv1.CoordinatorStatus, request *genpinv1.MoveShardsRequest, response *genpinv1.MoveShardsResponse) []*genpinv1.ShardMove {
	var changedNodes []string
	for _, change := range response.Changes {
		changedNodes = slices.Concat(changedNodes, change.From, change.To)
	}
	// An earlier request has chosen where the shards of an unchanged host go. Only a connected host shows that it still waits for them.
	hasUnknownDestinations := slices.ContainsFunc(request.From, func(node string) bool {
		return !slices.Contains(changedNodes, node) && !slices.ContainsFunc(leader.GetHosts(), func(host *genpinv1.HostStatus) bool { return host.Node == node })
	})
	concernsStore := hasUnknownDestinations || request.RebalancedStore == response.Store
	nodes := slices.Concat(request.From, request.To, changedNodes)
	var moves []*genpinv1.ShardMove
	for _, move := range leader.GetMoves() {
		if concernsStore && move.Store == response.Store || slices.Contains(nodes, move.Node) {
			moves = append(moves, move)
		}
	}
	return moves
}

// listUnreplacedShards returns a move for each shard that request takes from a disconnected host and that no other host serves yet.
// The leader lists such moves only for connected hosts.
func listUnreplacedShards(leader *genpinv1.CoordinatorStatus, request *genpinv1.MoveShardsRequest, response *genpinv1.MoveShardsResponse) []*genpinv1.ShardMove {
	targetShards := map[string][]uint32{}
	for _, host := range leader.GetHosts() {
		targetShards[host.Node] = host.Shards
	}
	isServed := map[uint32]bool{}
	for _, replica := range leader.GetReplicas() {
		if identity := replica.GetReport().GetIdentity(); identity.GetStore() == response.Store {
			isTarget := slices.Contains(targetShards[identity.GetNode()], identity.GetShard())
			isServed[identity.GetShard()] = isServed[identity.GetShard()] || isTarget && servesPublication(replica, leader.Publication)
		}
	}
	var moves []*genpinv1.ShardMove
	for _, node := range request.From {
		if _, isConnected := targetShards[node]; isConnected {
			continue
		}
		var shards []uint32
		for _, change := range response.Changes {
			if slices.Contains(change.From, node) {
				shards = append(shards, change.Shard)
			}
		}
		if len(shards) == 0 {
			// An earlier request has taken the shards of node, so any shard of the store may be one of them.
			shards = slices.Sorted(maps.Keys(isServed))
		}
		for _, shard := range shards {
			if !isServed[shard] {
				moves = append(moves, &genpinv1.ShardMove{Store: response.Store, Shard: shard, Node: node, Phase: genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_KEEPING})
			}
		}
	}
	return moves
}

// servesPublication reports whether replica serves every readable generation. IsInSync alone does not show that,
// because the only connected replica of a shard is in sync at any generation.
func servesPublication(replica *genpinv1.ReplicaStatus, publication *genpinv1.Publication) bool {
	report, published := replica.Report, publication.GetPublishedGeneration()
	if !replica.IsInSync || report.Phase != genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING {
		return false
	}
	if published == 0 {
		// Coordinators that resume also report 0.
		return publication.GetIsClosed()
	}
	return report.DurableGeneration >= published && report.Floor <= publication.GetFloor()
}

func formatMoveState(move *genpinv1.ShardMove) string {
	state := formatEnum(move.Phase, "SHARD_MOVE_PHASE_")
	switch {
	case move.Phase == genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_COPYING:
		return fmt.Sprintf("%s, %s of about %s", state, humanize.IBytes(move.CopiedBytes), humanize.IBytes(move.TotalBytes))
	case move.Obstacle != "":
		return state + ", paused: " + move.Obstacle
	case move.Phase != genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_KEEPING:
		return state
	case len(move.AwaitedNodes) == 0:
		return state + ", because no other host has the shard"
	}
	return state + ", waits for " + strings.Join(move.AwaitedNodes, " and ")
}

func formatMoves(moves []*genpinv1.ShardMove) []string {
	var rows []string
	for _, move := range moves {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s", apierror.GetStoreName(move.Store), move.Shard, move.Node, formatMoveState(move)))
	}
	return rows
}

func formatHosts(hosts []*genpinv1.HostStatus) []string {
	var rows []string
	for _, host := range hosts {
		shards := formatShardRanges(host.Shards)
		if host.IsDrained {
			shards = "drained"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%.0f",
			host.Node, apierror.GetStoreName(host.Store), shards, humanize.IBytes(host.ByteCount), host.OperationsPerSecond))
	}
	return rows
}

// formatShardRanges writes ascending shards as in "0-3, 7".
func formatShardRanges(shards []uint32) string {
	if len(shards) == 0 {
		return "none"
	}
	var ranges []string
	for len(shards) > 0 {
		count := 1
		for count < len(shards) && shards[count] == shards[count-1]+1 {
			count++
		}
		text := fmt.Sprint(shards[0])
		if count > 1 {
			text += fmt.Sprint("-", shards[count-1])
		}
		ranges = append(ranges, text)
		shards = shards[count:]
	}
	return strings.Join(ranges, ", ")
}
