package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/export"
)

func newExportCommand() *cobra.Command {
	var snapshotName string
	command := newClientCommand(&cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Write all three stores at one generation to Parquet",
		Long: `Write the features, the graph and the documents of one generation to a new directory or s3:// URL.
The export is complete once it has the file ` + export.ManifestName + `, with the generation and the row counts.
It fails if a followed source lagged at that generation, or if it is too slow to finish without delaying publication.

  features/GROUP  entity_id (with a leading _ if a feature has that name) and the features; a missing one is null
  nodes           id, type, properties as JSON
  edges           source_id, type, target_id, properties; their nodes may not exist
  keys            name, value, entity_id
  documents       id, owner_id, text, labels, properties, vector
  vectors/NAME    id, owner_id, text_sha256, vector
  invalid         store, item, row, column and cause of each invalid item, which its own table lacks

GROUP and NAME are percent-encoded. Above 255 bytes they are cut, and end with "+" and the first 16 hexadecimal digits of
the name's SHA-256. A table without rows has no directory.`,
		Example: `  genpin export /data/2027-01-09
  genpin export 's3://exports/campaign?region=eu-west-1' --snapshot campaign`,
		Args: cobra.ExactArgs(1),
	}, func(invocation *invocation) (err error) {
		options := export.Options{Client: invocation.client, CallTimeout: invocation.timeout, Location: invocation.arguments[0]}
		if snapshotName != "" {
			if options.Snapshot, err = findSnapshot(invocation, snapshotName); err != nil {
				return err
			}
		}
		bar := newProgressBar(invocation.command, "exporting", -1, progressbar.OptionShowBytes(true))
		options.ReportBytes = func(byteCount int) { _ = bar.Add(byteCount) }
		manifest, err := export.Run(invocation.command.Context(), options)
		_ = bar.Finish()
		if err != nil {
			return err
		}
		return printResult(invocation.command, manifest, func(writer io.Writer, manifest export.Manifest) {
			fmt.Fprintf(writer, "generation\t%d\n\nDIRECTORY\tROWS\n", manifest.Generation)
			for _, directory := range slices.Sorted(maps.Keys(manifest.RowCounts)) {
				fmt.Fprintf(writer, "%s\t%d\n", directory, manifest.RowCounts[directory])
			}
		})
	})
	command.Flags().StringVar(&snapshotName, "snapshot", "", "export the generation of this named snapshot (default: the newest)")
	return command
}
