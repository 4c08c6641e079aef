package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outbox/restore"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// maxPrintedCheckpointBytes keeps a row of the text output readable. The JSON output has all bytes.
const maxPrintedCheckpointBytes = 32

type restoreResult struct {
	ClusterID       string `json:"cluster_id"`
	SourceClusterID string `json:"source_cluster_id"`
	// RestoredGeneration is the lost cluster's generation whose data FirstGeneration has.
	RestoredGeneration  uint64           `json:"restored_generation,string"`
	FirstGeneration     uint64           `json:"first_generation,string"`
	IsOpen              bool             `json:"is_open"`
	Streams             []restoredStream `json:"streams"`
	UnfinishedBackfills []namedBackfill  `json:"unfinished_backfills"`
	// ConsistentGeneration is set if the generations after it lack the unarchived writes of an outbox set.
	ConsistentGeneration uint64 `json:"consistent_generation,string,omitempty"`
	// Discarded is nil if every archived write is restored.
	Discarded *discardedWrites `json:"discarded,omitempty"`
}

// discardedWrites is as outboxpb.DiscardedWrites.
type discardedWrites struct {
	LastGeneration      uint64            `json:"last_generation,string"`
	EventCount          uint64            `json:"event_count"`
	TransactionCounts   map[string]uint64 `json:"transaction_counts,omitempty"`
	DamagedSegmentCount uint64            `json:"damaged_segment_count"`
	IsKeepable          bool              `json:"is_keepable"`
}

type restoredStream struct {
	Stream           string `json:"stream"`
	NextSequence     uint64 `json:"next_sequence,string"`
	SourceCheckpoint []byte `json:"source_checkpoint,omitempty"`
}

type namedBackfill struct {
	Store string `json:"store"`
	Name  string `json:"name"`
}

func newRestoreCommand() *cobra.Command {
	var configPath, target string
	options := &restore.Options{}
	command := &cobra.Command{
		Use:   "restore --config FILE --from LOST_CLUSTER_ID",
		Short: "Create a cluster from the backups and the archive of a lost one",
		Long: `Copy the newest consistent generation of a lost cluster to the cluster in FILE, inside its backup_url.
FILE is the lost cluster's file with a new cluster_id. Start the nodes afterwards, with empty data directories.
Nothing of the lost cluster is changed. If the command is interrupted, repeat it. It reports the archived writes that
it discards. Until the nodes start, it can be repeated with other flags.

A damaged backup is replaced by the older one, and the restore stops before a damaged or missing part of the archive.
--at reaches back by archive_retention, and at least to each shard's older backup. A time is by the clock of outbox set 0.
With --keep-later-writes, transactions stay whole, but a later one can exist without an earlier one, and a producer that
resends the earlier one can overwrite it. It still ends before a "load --replace" whose rows were not archived.
The text shows 32 bytes of each source checkpoint, and --json all of it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := cluster.Load(configPath)
			if err != nil {
				return err
			}
			if command.Flags().Changed("at") {
				if err := parseRestoreTarget(target, options); err != nil {
					return err
				}
			}
			options.Logger = slog.New(newLogHandler(command, slog.LevelInfo))
			manifest, err := restore.Run(command.Context(), config, options)
			if err != nil {
				return err
			}
			return printResult(command, newRestoreResult(config.ClusterID, manifest), writeRestoreResult)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "cluster file of the new cluster")
	command.Flags().StringVar(&options.SourceID, "from", "", "cluster_id of the lost cluster")
	command.Flags().StringVar(&target, "at", "", "restore this generation, or the state at a time such as 2027-01-09T14:30:00Z")
	command.Flags().BoolVar(&options.KeepsLaterWrites, "keep-later-writes", false,
		"keep what other outbox sets acknowledged after a write that one set has not archived")
	command.Flags().DurationVar(&options.RetryTimeout, "retry-timeout", restore.DefaultRetryTimeout,
		"how long to repeat an operation on backup_url that fails")
	requireFlags(command, "config", "from")
	return command
}

func parseRestoreTarget(target string, options *restore.Options) (err error) {
	options.IsExact = true
	if options.MaxGeneration, err = strconv.ParseUint(target, 10, 64); err == nil && options.MaxGeneration != 0 {
		return nil
	}
	if options.Time, err = time.Parse(time.RFC3339, target); err != nil || options.Time.IsZero() || options.Time.After(time.Now()) {
		return fmt.Errorf("--at %q must be a generation, or a past time with its offset, such as 2027-01-09T14:30:00Z", target)
	}
	return nil
}

func newRestoreResult(clusterID string, manifest *outboxpb.RestoreManifest) restoreResult {
	result := restoreResult{
		ClusterID: clusterID, SourceClusterID: manifest.SourceClusterId, IsOpen: manifest.Genesis.OpenGeneration != 0,
		RestoredGeneration: manifest.SourceCut.Generation, FirstGeneration: manifest.Genesis.Generation,
		Streams: []restoredStream{}, UnfinishedBackfills: []namedBackfill{},
		ConsistentGeneration: manifest.ConsistentGeneration,
	}
	if discarded := manifest.Discarded; discarded != nil {
		result.Discarded = &discardedWrites{
			LastGeneration: discarded.LastGeneration, EventCount: discarded.EventCount,
			IsKeepable:        discarded.IsKeepable,
			TransactionCounts: discarded.TransactionCounts, DamagedSegmentCount: discarded.DamagedSegmentCount,
		}
	}
	for _, partition := range manifest.Partitions {
		for _, record := range partition.Streams {
			result.Streams = append(result.Streams, restoredStream{record.Name, record.NextSequence, record.Checkpoint})
		}
	}
	slices.SortFunc(result.Streams, func(a, b restoredStream) int { return cmp.Compare(a.Stream, b.Stream) })
	for _, backfill := range slices.Concat(manifest.EarlierBackfills, manifest.SourceCut.Backfills) {
		mayLackChunks := manifest.ConsistentGeneration != 0 && backfill.EndGeneration > manifest.ConsistentGeneration
		// The restored cluster repeats its internal backfills by itself.
		if (backfill.EndGeneration == 0 || mayLackChunks) && !backfill.IsInternal {
			result.UnfinishedBackfills = append(result.UnfinishedBackfills,
				namedBackfill{apierror.GetStoreName(backfill.Store), backfill.Name})
		}
	}
	return result
}

func writeRestoreResult(writer io.Writer, result restoreResult) {
	fmt.Fprintf(writer, "Generation %d of cluster %q is restored as generation %d of cluster %q.\n",
		result.RestoredGeneration, result.SourceClusterID, result.FirstGeneration, result.ClusterID)
	if len(result.Streams) > 0 {
		fmt.Fprint(writer, "\nSTREAM\tNEXT SEQUENCE\tSOURCE CHECKPOINT (HEX)\n")
	}
	for _, stream := range result.Streams {
		checkpoint := fmt.Sprintf("%.*x", maxPrintedCheckpointBytes, stream.SourceCheckpoint)
		if len(stream.SourceCheckpoint) > maxPrintedCheckpointBytes {
			checkpoint += "..."
		}
		fmt.Fprintf(writer, "%s\t%d\t%s\n", quoteIfUnsafe(stream.Stream), stream.NextSequence, cmp.Or(checkpoint, "-"))
	}
	fmt.Fprintln(writer)
	if result.Discarded != nil {
		writeDiscardedWrites(writer, result.Discarded)
	}
	if result.ConsistentGeneration != 0 {
		fmt.Fprintf(writer, "The generations after %d lack the writes that an outbox set had not archived. "+
			"A producer that sends those again can overwrite later ones.\n", result.ConsistentGeneration)
	}
	for _, backfill := range result.UnfinishedBackfills {
		fmt.Fprintf(writer, "The %s backfill %q was not finished. Run it again.\n", backfill.Store, backfill.Name)
	}
	if !result.IsOpen {
		fmt.Fprintln(writer, `The cluster is in its initial load. Finish that, and run "genpin open".`)
	}
	fmt.Fprintln(writer, "Start the nodes with this cluster file and empty data directories.")
}

func writeDiscardedWrites(writer io.Writer, discarded *discardedWrites) {
	fmt.Fprintf(writer, "Discarded: %d archived events, up to generation %d.\n", discarded.EventCount,
		discarded.LastGeneration)
	for _, name := range slices.Sorted(maps.Keys(discarded.TransactionCounts)) {
		fmt.Fprintf(writer, "Discarded: %d transactions of stream %s.\n", discarded.TransactionCounts[name],
			quoteIfUnsafe(name))
	}
	if discarded.DamagedSegmentCount > 0 {
		fmt.Fprintf(writer, "Discarded: the events of %d damaged segments.\n", discarded.DamagedSegmentCount)
	}
	if discarded.IsKeepable {
		fmt.Fprintln(writer, "They follow a write that another outbox set had not archived. "+
			"To keep them without it, repeat the command with --keep-later-writes before you start the nodes.")
	}
}
