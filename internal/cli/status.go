package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
)

// maxShownStreamCount is how many of the most recently active streams are printed without --json.
const maxShownStreamCount = 20

const statusHelp = `Show what is published, what holds publication back, and every replica, stream and backfill.

  outbox head      the newest generation that the outbox has created
  published        the newest generation that reads can use
  readable from    the oldest generation that is retained for leases
  held back        why no newer generation is published; absent in a healthy cluster
  erased through   the generation through which deleted values have left all files, and how long one may have been kept

Sites:
  FROM LEADER      the round trip from the coordinator leader to the site's hosts
  LAG              the time by which its replicas trail
  REPLICAS         "awaited" is healthy: they have caught up, and publication waits for them

Raft groups:
  SURVIVES         how many more members may fail
  GROUP            the sequencer creates generations, a partition holds appends, and bulk holds backfills
  TERM             Raft's term, which starts at a large random number
  LAST PROGRESS    the group's last commit, which is long ago if it is idle

Replicas:
  DURABLE, LAG     the newest generation on its disk, and the number of generations by which that trails the head
  LIVE, HISTORY    the sizes of its newest and of its superseded versions
  BACKUP           the generation of the shard's second-newest backup; 0 before that, or if another replica writes them

Backfills:
  STAGED EVENTS    those that the outbox has saved
  ADMITTED EVENTS  those that it has put into generations`

func newStatusCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show what is published, what holds publication back, and every replica, stream and backfill",
		Long:  statusHelp,
		Args:  cobra.NoArgs,
	}, func(invocation *invocation) error {
		getStatus := invocation.client.GetStatusWithoutCheckpoints
		if isJSON(invocation.command) {
			getStatus = invocation.client.GetStatus
		}
		status, err := callWithTimeout(invocation, getStatus)
		if err != nil {
			return err
		}
		return printResult(invocation.command, status, writeStatus)
	})
}

func writeStatus(writer io.Writer, status *genpinv1.ClusterStatus) {
	leader := status.FindLeader()
	headGeneration := leader.GetHeadGeneration()
	for _, outbox := range status.OutboxNodes {
		headGeneration = max(headGeneration, outbox.HeadGeneration)
	}
	fmt.Fprintf(writer, "cluster\t%s\noutbox head\tgeneration %d\n", status.ClusterId, headGeneration)
	writeFormatVersion(writer, status.OutboxNodes)
	switch publication := leader.GetPublication(); {
	case publication == nil:
		fmt.Fprintln(writer, "published\tunknown: no coordinator leads")
	case publication.IsClosed:
		fmt.Fprintln(writer, "published\tnothing: the cluster is closed for its initial load; run \"genpin open\" to end it")
	default:
		fmt.Fprintf(writer, "published\tgeneration %d, staleness %s\nreadable from\tgeneration %d\n",
			publication.PublishedGeneration, formatDuration(leader.Staleness), publication.Floor)
	}
	writeBlocker(writer, leader.GetPublication().GetBlocker())
	if stream := leader.GetPublication().GetOldestSource(); stream != "" {
		fmt.Fprintf(writer, "source lag\t%s in stream %q\n", formatDuration(leader.SourceLag), stream)
	}
	for _, outbox := range status.OutboxNodes {
		if outbox.DiskError != "" {
			fmt.Fprintf(writer, "disk full\t%s\n", outbox.DiskError)
		}
		if outbox.BackupLocationError != "" {
			fmt.Fprintf(writer, "backup location\t%s: %s\n", outbox.Node, outbox.BackupLocationError)
		}
		if outbox.ArchiveError != "" {
			fmt.Fprintf(writer, "appends refused\t%s\n", outbox.ArchiveError)
		}
	}
	writeErasure(writer, status.Erasure)
	writeInvalidItemCounts(writer, leader)
	writeAwaitedMembers(writer, status)
	var unreachableRows []string
	for _, name := range slices.Sorted(maps.Keys(status.UnreachableNodes)) {
		unreachableRows = append(unreachableRows, name+"\t"+status.UnreachableNodes[name])
	}
	writeTable(writer, "UNREACHABLE NODE\tERROR", unreachableRows)
	writeTable(writer, siteTableHeader, formatSites(status.Sites))
	writeTable(writer, "NODES\tMEMBERS\tSURVIVES\tREDUCED BECAUSE", formatRedundancy(status.Redundancy))
	writeTable(writer, "GROUP\tLEADER\tTERM\tLAST PROGRESS\tMEMBERS", formatGroups(status))
	writeTable(writer, "HOST\tSTORE\tSHARDS\tSIZE\tOPERATIONS/S", formatHosts(leader.GetHosts()))
	writeTable(writer, "MOVE IN STORE\tSHARD\tHOST\tSTATE", formatMoves(leader.GetMoves()))
	writeTable(writer, "STORE\tSHARD\tREPLICA\tSTATE\tDURABLE\tLAG\tLIVE\tHISTORY\tBACKUP", formatReplicas(leader.GetReplicas(), headGeneration))
	writeTable(writer, erasureTableHeader, formatErasureHolders(status.Erasure))
	writeTable(writer, indexTableHeader, formatIndexes(status.Indexes))
	writeTable(writer, "SOURCE\tLAG\tMAX LAG\tSTATE\tWRITES\tLAST STATUS", formatSources(leader.GetSources()))
	writeTable(writer, "STREAM\tPARTITION\tEPOCH\tNEXT SEQUENCE\tLAST PROGRESS\tSTATE", formatStreams(status.OutboxNodes))
	writeTable(writer, "BACKFILL\tSTORE\tPHASE\tSTAGED EVENTS\tADMITTED EVENTS", formatBackfills(status.OutboxNodes))
}

func writeBlocker(writer io.Writer, blocker *genpinv1.PublicationBlocker) {
	if blocker != nil && blocker.Store == genpinv1.Store_STORE_UNSPECIFIED {
		fmt.Fprintf(writer, "held back\t%s\n", blocker.Cause)
	} else if blocker != nil {
		fmt.Fprintf(writer, "held back by\t%s store shard %d at generation %d: %s\n",
			apierror.GetStoreName(blocker.Store), blocker.Shard, blocker.DurableGeneration, blocker.Cause)
	}
}

func writeTable(writer io.Writer, header string, rows []string) {
	if len(rows) > 0 {
		fmt.Fprintf(writer, "\n%s\n%s\n", header, strings.Join(rows, "\n"))
	}
}

func formatAge(milliseconds uint64) string {
	return (time.Duration(milliseconds) * time.Millisecond).String() + " ago"
}

func formatGroups(status *genpinv1.ClusterStatus) []string {
	type group struct {
		leaderName string
		leader     *genpinv1.GroupStatus
		members    []string
	}
	groups := map[string]group{}
	addMember := func(name string, member *genpinv1.GroupStatus) {
		entry := groups[member.GetName()]
		if member.GetIsLeader() && member.Term >= entry.leader.GetTerm() {
			entry.leaderName, entry.leader = name, member
		}
		var conditions []string
		if member.GetIsRecovering() {
			conditions = append(conditions, "recovering")
		}
		if len(member.GetAwaitedMembers()) > 0 {
			conditions = append(conditions, "waits for "+strings.Join(member.AwaitedMembers, " and "))
		}
		if len(conditions) > 0 {
			name += " (" + strings.Join(conditions, ", ") + ")"
		}
		entry.members = append(entry.members, name)
		groups[member.GetName()] = entry
	}
	for _, coordinator := range status.Coordinators {
		addMember(coordinator.Node, coordinator.Group)
	}
	for _, outbox := range status.OutboxNodes {
		for _, member := range outbox.Groups {
			addMember(outbox.Node, member)
		}
	}
	var rows []string
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		entry, leadership := groups[name], "none\t-\t-"
		if entry.leader != nil {
			leadership = fmt.Sprintf("%s\t%d\t%s", entry.leaderName, entry.leader.Term, formatAge(entry.leader.IdleMs))
		}
		rows = append(rows, name+"\t"+leadership+"\t"+strings.Join(entry.members, ", "))
	}
	return rows
}

func formatReplicas(replicas []*genpinv1.ReplicaStatus, headGeneration uint64) []string {
	slices.SortFunc(replicas, func(a, b *genpinv1.ReplicaStatus) int {
		left, right := a.Report.GetIdentity(), b.Report.GetIdentity()
		return cmp.Or(cmp.Compare(left.GetStore(), right.GetStore()), cmp.Compare(left.GetShard(), right.GetShard()), cmp.Compare(left.GetNode(), right.GetNode()))
	})
	var rows []string
	for _, replica := range replicas {
		report, identity := replica.Report, replica.Report.GetIdentity()
		state := formatEnum(report.GetPhase(), "REPLICA_PHASE_")
		if !replica.IsConnected {
			state = "silent for " + formatDuration(replica.ReportAge)
		}
		if !replica.IsInSync {
			state += ", not in sync"
		}
		durable := report.GetDurableGeneration()
		// Generation numbers jump between epochs.
		lag := "unknown"
		if lineage.GetEpoch(durable) == lineage.GetEpoch(headGeneration) {
			lag = fmt.Sprint(max(headGeneration, durable) - durable)
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%d\t%s\t%s\t%s\t%d", apierror.GetStoreName(identity.GetStore()), identity.GetShard(), identity.GetNode(),
			state, durable, lag, humanize.IBytes(report.GetLiveBytes()), humanize.IBytes(report.GetHistoryBytes()), report.GetBackupGeneration()))
	}
	return rows
}

func formatStreams(outboxNodes []*genpinv1.OutboxStatus) []string {
	var streams []*genpinv1.StreamState
	for _, outbox := range outboxNodes {
		streams = append(streams, outbox.Streams...)
	}
	slices.SortFunc(streams, func(a, b *genpinv1.StreamState) int { return cmp.Compare(a.IdleMs, b.IdleMs) })
	var rows []string
	for index, stream := range streams {
		if index == maxShownStreamCount {
			return append(rows, fmt.Sprintf("and %d more; --json lists all", len(streams)-index))
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s", stream.Stream, stream.Partition, stream.Epoch, stream.NextSequence,
			formatAge(stream.IdleMs), formatStreamState(stream)))
	}
	return rows
}

// formatBackfills shows the view of the node that is furthest ahead.
func formatBackfills(outboxNodes []*genpinv1.OutboxStatus) []string {
	var newest *genpinv1.OutboxStatus
	for _, outbox := range outboxNodes {
		if len(outbox.Backfills) > 0 && outbox.HeadGeneration >= newest.GetHeadGeneration() {
			newest = outbox
		}
	}
	var rows []string
	for _, state := range newest.GetBackfills() {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%d", state.Name, apierror.GetStoreName(state.Store),
			formatEnum(state.Phase, "BACKFILL_PHASE_"), state.StagedEventCount, state.AdmittedEventCount))
	}
	return rows
}
