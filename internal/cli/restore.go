package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"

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
	var configPath, sourceID string
	command := &cobra.Command{
		Use:   "restore --config FILE --from LOST_CLUSTER_ID",
		Short: "Create a cluster from the backups and the archive of a lost one",
		Long: `Copy the newest consistent generation of a lost cluster to the cluster in FILE, inside its backup_url.
FILE is the lost cluster's file with a new cluster_id. Start the nodes afterwards, with empty data directories.
Nothing of the lost cluster is changed. If the command is interrupted, repeat it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := cluster.Load(configPath)
			if err != nil {
				return err
			}
			manifest, err := restore.Run(command.Context(), config, sourceID, slog.New(newLogHandler(command, slog.LevelInfo)))
			if err != nil {
				return err
			}
			return printResult(command, newRestoreResult(config.ClusterID, manifest), writeRestoreResult)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "cluster file of the new cluster")
	command.Flags().StringVar(&sourceID, "from", "", "cluster_id of the lost cluster")
	requireFlags(command, "config", "from")
	return command
}

func newRestoreResult(clusterID string, manifest *outboxpb.RestoreManifest) restoreResult {
	result := restoreResult{
		ClusterID: clusterID, SourceClusterID: manifest.SourceClusterId, IsOpen: manifest.Genesis.OpenGeneration != 0,
		RestoredGeneration: manifest.SourceCut.Generation, FirstGeneration: manifest.Genesis.Generation,
		Streams: []restoredStream{}, UnfinishedBackfills: []namedBackfill{},
	}
	for _, partition := range manifest.Partitions {
		for _, record := range partition.Streams {
			result.Streams = append(result.Streams, restoredStream{record.Name, record.NextSequence, record.Checkpoint})
		}
	}
	slices.SortFunc(result.Streams, func(a, b restoredStream) int { return cmp.Compare(a.Stream, b.Stream) })
	for _, backfill := range manifest.SourceCut.Backfills {
		if backfill.EndGeneration == 0 {
			result.UnfinishedBackfills = append(result.UnfinishedBackfills, namedBackfill{apierror.GetStoreName(backfill.Store), backfill.Name})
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
	for _, backfill := range result.UnfinishedBackfills {
		fmt.Fprintf(writer, "The %s backfill %q was not finished. Run it again.\n", backfill.Store, backfill.Name)
	}
	if !result.IsOpen {
		fmt.Fprintln(writer, `The cluster is in its initial load. Finish that, and run "genpin open".`)
	}
	fmt.Fprintln(writer, "Start the nodes with this cluster file and empty data directories.")
}
