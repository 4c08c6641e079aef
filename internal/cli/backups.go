package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// markerCallTimeout outlasts a node's own timeout for its backup location, so that the node's error is reported.
const markerCallTimeout = 40 * time.Second

// markerState is what the outbox nodes find in their backup locations.
type markerState struct {
	// IsNew is set if the command has written the marker.
	IsNew         bool     `json:"is_new"`
	MarkedNodes   []string `json:"marked_nodes"`
	unmarkedNodes []string
	// UnreachableNodes has the error of each node that did not answer.
	UnreachableNodes map[string]string `json:"unreachable_nodes,omitempty"`
}

func newBackupsCommand() *cobra.Command {
	var flags operatorFlags
	mark := &cobra.Command{
		Use:   "mark --config FILE",
		Short: "Make a new or emptied backup_url the cluster's backup location",
		Long: `Write the cluster's marker to the backup_url of its outbox nodes, which then fill it with a new archive.
Do this only if the previous location is lost or given up: its archive is what shows whether the disks are old.
If a mount is missing, mount it instead. The command refuses while an outbox node finds the marker or cannot
read its location.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := cluster.Load(flags.configPath)
			if err != nil {
				return err
			}
			state, err := markBackupLocation(command.Context(), config, trimElements(flags.contacts)...)
			if err != nil {
				return err
			}
			return printResult(command, state, writeMarkerState)
		},
	}
	flags.addTo(mark)
	command := newParentCommand("backups", "Manage the backup location")
	command.AddCommand(mark)
	return command
}

// markBackupLocation has one outbox node write the marker, if none finds it. A node that lacks its mount would
// otherwise mark the bare mount point. It returns an error unless all nodes that answer find the marker in the end.
func markBackupLocation(ctx context.Context, config *cluster.Config, contacts ...string) (*markerState, error) {
	dialer, err := newNodeDialer(ctx, config)
	if err != nil {
		return nil, err
	}
	defer dialer.Close()
	_ = dialer.RefreshMembers(ctx, contacts...) // checkMarkers reports the nodes that do not answer.
	state, err := checkMarkers(ctx, dialer)
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if len(state.MarkedNodes) == 0 {
		writerName := state.unmarkedNodes[0]
		err := callLocationService(ctx, dialer, writerName, func(ctx context.Context, client locationClient) error {
			_, err := client.WriteMarker(ctx, &outboxpb.WriteMarkerRequest{})
			return err
		})
		if err != nil {
			return nil, err
		}
		if state, err = checkMarkers(ctx, dialer); err != nil {
			return nil, fmt.Errorf("the marker was written, but: %w", err)
		}
		state.IsNew = true
	}
	if len(state.unmarkedNodes) > 0 {
		return nil, fmt.Errorf("the backup location of %s has the marker, but that of %s is another one; "+
			"correct its mount or backup_url",
			strings.Join(state.MarkedNodes, ", "), strings.Join(state.unmarkedNodes, ", "))
	}
	return state, nil
}

// checkMarkers returns an error if a node cannot read its location, which may be the marked one, or if no majority
// answers.
func checkMarkers(ctx context.Context, dialer *node.Dialer) (*markerState, error) {
	state := &markerState{UnreachableNodes: map[string]string{}}
	var lastErr error
	members := dialer.GetMembers().ListOutboxMembers()
	for _, spec := range members {
		var response *outboxpb.CheckMarkerResponse
		checkMarker := func(ctx context.Context, client locationClient) (err error) {
			response, err = client.CheckMarker(ctx, &outboxpb.CheckMarkerRequest{})
			return err
		}
		err := callLocationService(ctx, dialer, spec.Name, checkMarker)
		switch {
		case apierror.GetReason(err) == apierror.OutboxUnavailable:
			return nil, err
		case err != nil:
			lastErr = err
			state.UnreachableNodes[spec.Name] = err.Error()
		case response.IsMarked:
			state.MarkedNodes = append(state.MarkedNodes, spec.Name)
		default:
			state.unmarkedNodes = append(state.unmarkedNodes, spec.Name)
		}
	}
	if answerCount := len(state.MarkedNodes) + len(state.unmarkedNodes); answerCount <= len(state.UnreachableNodes) {
		return nil, fmt.Errorf("only %d of %d outbox nodes answer, and a majority must: %w", answerCount,
			len(members), lastErr)
	}
	return state, nil
}

type locationClient = outboxpb.BackupLocationServiceClient

func callLocationService(
	ctx context.Context, dialer *node.Dialer, name string, call func(context.Context, locationClient) error,
) error {
	connection, err := dialer.Dial(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, markerCallTimeout)
	defer cancel()
	return call(ctx, outboxpb.NewBackupLocationServiceClient(connection))
}

func writeMarkerState(writer io.Writer, state *markerState) {
	if state.IsNew {
		fmt.Fprintln(writer,
			"The backup location is marked. The cluster can be restored from it once every shard has a backup there.")
	} else {
		fmt.Fprintln(writer, "The backup location has the marker already.")
	}
	for _, name := range slices.Sorted(maps.Keys(state.UnreachableNodes)) {
		fmt.Fprintf(writer, "%s\twas not asked: %s\n", name, state.UnreachableNodes[name])
	}
}
