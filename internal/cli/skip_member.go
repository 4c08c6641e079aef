package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
)

const skipMemberTimeout = 5 * time.Second

type skipMemberResult struct {
	Member string `json:"member"`
	// GroupsByNode has the groups in which each node was waiting for the member.
	GroupsByNode map[string][]string `json:"groups_by_node"`
	// UnreachableNodes has the error of each member that was not told.
	UnreachableNodes map[string]string `json:"unreachable_nodes,omitempty"`
}

func newSkipMemberCommand() *cobra.Command {
	var flags operatorFlags
	command := &cobra.Command{
		Use:   "skip-member NAME --config FILE",
		Short: "Stop waiting for an outbox node or coordinator whose disk is lost for good",
		Long: `End the waits for NAME that "genpin status" shows. If NAME can be started with its disk, do that instead.
Acknowledged events that only NAME has are lost. There are none unless another member's disk was lost or rolled back too.
If NAME is down, erase its data directory before you start it again.

Unless a majority has lost its disks, the command changes nothing if NAME was heard in the last 5 seconds, or if no majority
would be left.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, dialer, err := connectToMembers(command.Context(), flags.configPath, flags.contacts)
			if err != nil {
				return err
			}
			defer dialer.Close()
			result, err := skipMember(command.Context(), config, dialer, arguments[0])
			if err != nil {
				return err
			}
			return printResult(command, result, func(writer io.Writer, result skipMemberResult) {
				for _, name := range slices.Sorted(maps.Keys(result.GroupsByNode)) {
					fmt.Fprintf(writer, "%s\tno longer waits for %s in %s\n", name, result.Member, strings.Join(result.GroupsByNode[name], ", "))
				}
				for _, name := range slices.Sorted(maps.Keys(result.UnreachableNodes)) {
					fmt.Fprintf(writer, "%s\twas not told; repeat the command if it returns: %s\n", name, result.UnreachableNodes[name])
				}
			})
		},
	}
	flags.addTo(command)
	return command
}

func skipMember(ctx context.Context, config *cluster.Config, dialer *node.Dialer, lostName string) (skipMemberResult, error) {
	result := skipMemberResult{Member: lostName, GroupsByNode: map[string][]string{}, UnreachableNodes: map[string]string{}}
	views := dialer.GetMembers().ListViews()
	index := slices.IndexFunc(views, func(view membership.View) bool {
		return view.FindByName(lostName).ID != 0 || view.FindRemoved(lostName).ID != 0
	})
	if index < 0 {
		return result, fmt.Errorf("cluster %q has no outbox node or coordinator named %q", config.ClusterID, lostName)
	}
	members := views[index].ListMembers()
	var failures []error
	for _, member := range members {
		if member.Name == lostName {
			continue
		}
		groups, err := callSkipMember(ctx, dialer, member.Name, lostName)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", member.Name, err))
			result.UnreachableNodes[member.Name] = err.Error()
		} else if len(groups) > 0 {
			result.GroupsByNode[member.Name] = groups
		}
	}
	// A group of five can have a second lost member, which never answers.
	if len(failures) > 0 && (len(result.GroupsByNode) == 0 || len(failures) >= len(members)/2) {
		return result, fmt.Errorf("not every other member was told; repeat the command when they run: %w", errors.Join(failures...))
	}
	if len(result.GroupsByNode) == 0 {
		return result, fmt.Errorf("nothing was changed: no member waits for %s, or it was heard in the last 5 seconds, or no majority would be left", lostName)
	}
	return result, nil
}

func callSkipMember(ctx context.Context, dialer *node.Dialer, name, lostName string) ([]string, error) {
	connection, err := dialer.Dial(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, skipMemberTimeout)
	defer cancel()
	response, err := replicationpb.NewReplicationServiceClient(connection).SkipMember(ctx, &replicationpb.SkipMemberRequest{Member: lostName})
	return response.GetGroups(), err
}

// writeAwaitedMembers says how to end each wait for a member that is unreachable, or has the wrong disk.
func writeAwaitedMembers(writer io.Writer, status *genpinv1.ClusterStatus) {
	var groups []*genpinv1.GroupStatus
	for _, coordinator := range status.Coordinators {
		groups = append(groups, coordinator.Group)
	}
	for _, outbox := range status.OutboxNodes {
		groups = append(groups, outbox.Groups...)
	}
	var awaited, blockers []string
	for _, group := range groups {
		awaited = append(awaited, group.GetAwaitedMembers()...)
		if blocker := group.GetRecoveryBlocker(); blocker != "" && !slices.Contains(blockers, blocker) {
			blockers = append(blockers, blocker)
			fmt.Fprintf(writer, "disk problem\t%s\n", blocker)
		}
	}
	isReachable := func(name string) bool {
		return slices.ContainsFunc(status.Coordinators, func(other *genpinv1.CoordinatorStatus) bool { return other.Node == name }) ||
			slices.ContainsFunc(status.OutboxNodes, func(other *genpinv1.OutboxStatus) bool { return other.Node == name })
	}
	slices.Sort(awaited)
	for _, name := range slices.Compact(awaited) {
		if !isReachable(name) {
			fmt.Fprintf(writer, "waiting for\t%s: start it, or if its disk is lost for good, run: genpin skip-member %s --config CLUSTER_FILE\n", name, name)
		}
	}
}
