package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
)

const deletionsPerTransaction = 1000

var allStores = []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT}

func newInvalidCommand() *cobra.Command {
	var deletesDropped bool
	command := newClientCommand(&cobra.Command{
		Use:   "invalid",
		Short: "List the items that are marked as invalid, with their rows and causes",
		Long: `List the items that are marked as invalid. Correct or delete an item's row in the source to remove its mark.
The command reads every store that has a mark, so --timeout does not limit it.`,
		Args: cobra.NoArgs,
	}, func(invocation *invocation) error {
		marks, err := listMarks(invocation)
		if err == nil && deletesDropped {
			marks, err = deleteDroppedMarks(invocation, marks)
		}
		if err != nil {
			return err
		}
		return printResult(invocation.command, &genpinv1.ListItemsResponse{Marks: marks}, writeMarks)
	})
	command.Flags().BoolVar(&deletesDropped, "delete-dropped", false, "first delete the invalid items of dropped feature groups")
	return command
}

// deleteDroppedMarks deletes the marked rows of dropped groups, and returns the other marks. Nothing else can be
// written to such a row, so the deletion cannot remove a correction.
func deleteDroppedMarks(invocation *invocation, marks []*genpinv1.MarkInvalid) (remaining []*genpinv1.MarkInvalid, err error) {
	current, err := callWithTimeout(invocation, invocation.client.GetOutboxSchema)
	if err != nil {
		return nil, err
	}
	isDropped := map[string]bool{}
	for _, group := range current.FeatureGroups {
		isDropped[group.Name] = group.EndGeneration != 0
	}
	var events []*genpinv1.Event
	for _, mark := range marks {
		if mark.Store != genpinv1.Store_STORE_FEATURE || !isDropped[mark.Item.GetGroup()] {
			remaining = append(remaining, mark)
			continue
		}
		deletion := &genpinv1.DeleteFeatures{EntityId: mark.Item.Id, Group: mark.Item.Group}
		events = append(events, &genpinv1.Event{Change: &genpinv1.Event_DeleteFeatures{DeleteFeatures: deletion}})
	}
	for transaction := range slices.Chunk(events, deletionsPerTransaction) {
		_, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.AppendResponse, error) {
			return invocation.client.Append(ctx, transaction...)
		})
		if err != nil {
			return nil, fmt.Errorf("delete the invalid items of dropped groups; the command can be repeated: %w", err)
		}
	}
	return remaining, nil
}

// listMarks returns the marks of the published generation or of a later one, ordered by item.
func listMarks(invocation *invocation) ([]*genpinv1.MarkInvalid, error) {
	status, err := callWithTimeout(invocation, invocation.client.GetStatusWithoutCheckpoints)
	if err != nil {
		return nil, err
	}
	leader := status.FindLeader()
	// A listing repeats some marks after a failover.
	markByItem := map[string]*genpinv1.MarkInvalid{}
	addMark := func(mark *genpinv1.MarkInvalid) error {
		markByItem[schema.DescribeItem(mark.Item)] = mark
		return nil
	}
	for _, store := range allStores {
		if count, isComplete := countInvalidItems(leader, store); count == 0 && isComplete {
			continue
		}
		generation := leader.GetPublication().GetPublishedGeneration()
		if err := invocation.client.ListInvalidItems(invocation.command.Context(), store, generation, addMark); err != nil {
			return nil, err
		}
	}
	var marks []*genpinv1.MarkInvalid
	for _, item := range slices.Sorted(maps.Keys(markByItem)) {
		marks = append(marks, markByItem[item])
	}
	return marks, nil
}

// countInvalidItems adds the count of the most advanced replica of each shard of store. isComplete is false if one of
// those does not count marks or lacks the published generation, or if leader may not have heard from every shard.
func countInvalidItems(leader *genpinv1.CoordinatorStatus, store genpinv1.Store) (count uint64, isComplete bool) {
	reportByShard := map[uint32]*genpinv1.ReplicaReport{}
	for _, replica := range leader.GetReplicas() {
		report := replica.Report
		shard := report.GetIdentity().GetShard()
		isNewest := report.GetDurableGeneration() >= reportByShard[shard].GetDurableGeneration()
		if report.GetIdentity().GetStore() == store && isNewest {
			reportByShard[shard] = report
		}
	}
	publication := leader.GetPublication()
	isComplete = len(reportByShard) > 0 && !publication.GetIsAwaitingReports() && publication.GetBlocker().GetStore() == 0
	for _, report := range reportByShard {
		count += report.GetInvalidItemCount()
		isCurrent := report.DurableGeneration >= publication.GetPublishedGeneration()
		isComplete = isComplete && isCurrent && report.InvalidItemCount != nil
	}
	return count, isComplete
}

// writeInvalidItemCounts writes a line of the status if any store has a mark.
func writeInvalidItemCounts(writer io.Writer, leader *genpinv1.CoordinatorStatus) {
	var counts []string
	for _, store := range allStores {
		if count, _ := countInvalidItems(leader, store); count > 0 {
			counts = append(counts, fmt.Sprintf("%d in the %s store", count, apierror.GetStoreName(store)))
		}
	}
	if len(counts) > 0 {
		fmt.Fprintf(writer, "invalid items\t%s; \"genpin invalid\" lists them\n", strings.Join(counts, ", "))
	}
}

func writeMarks(writer io.Writer, response *genpinv1.ListItemsResponse) {
	if len(response.Marks) == 0 {
		fmt.Fprintln(writer, "No item is invalid.")
		return
	}
	fmt.Fprintln(writer, "STORE\tITEM\tROW\tCOLUMN\tCAUSE")
	for _, mark := range response.Marks {
		item := mark.Item
		key := []string{
			item.GetOwnerId(), item.GetId(), item.GetGroup(), item.GetKeyName(), item.GetEdgeType(), item.GetTargetId(),
			item.GetVectorName(),
		}
		key = slices.DeleteFunc(key, func(part string) bool { return part == "" })
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n",
			apierror.GetStoreName(mark.Store), strings.Join(key, " "), mark.Row, mark.Column, mark.Cause)
	}
}
