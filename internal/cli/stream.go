package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/sourcelag"
)

type streamDeletionResult struct {
	Deleted string `json:"deleted"`
}

func newStreamCommand() *cobra.Command {
	command := newParentCommand("stream", "Delete a stream")
	command.AddCommand(newClientCommand(&cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a stream, and keep its events",
		Long: `Delete a stream's position and fence its producer. The events that it has appended stay.
If the stream follows a source, staleness no longer includes that source. "genpin status" lists the streams.`,
		Args: cobra.ExactArgs(1),
	}, func(invocation *invocation) error {
		if err := deleteStream(invocation, invocation.arguments[0]); err != nil {
			return err
		}
		return printResult(invocation.command, streamDeletionResult{invocation.arguments[0]}, func(writer io.Writer, result streamDeletionResult) {
			fmt.Fprintf(writer, "Stream %q is deleted.\n", result.Deleted)
		})
	}))
	return command
}

func deleteStream(invocation *invocation, stream string) error {
	_, err := callWithTimeout(invocation, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, invocation.client.DeleteStream(ctx, stream)
	})
	return err
}

func formatStreamState(stream *genpinv1.StreamState) string {
	var facts []string
	if stream.IsTemporary {
		facts = append(facts, "temporary")
	}
	if stream.FollowsSource {
		facts = append(facts, "follows a source")
	}
	if stream.StagedPartCount > 0 {
		facts = append(facts, fmt.Sprintf("%d events staged", stream.StagedEventCount))
	}
	if stream.SourceStatus != "" {
		facts = append(facts, strconv.Quote(stream.SourceStatus))
	}
	return cmp.Or(strings.Join(facts, ", "), "-")
}

// formatSources returns a row for each stream that follows a source.
func formatSources(sources []*genpinv1.SourceState) (rows []string) {
	for _, source := range sources {
		state := "ok"
		if source.IsLagging {
			state = "reads fail"
		}
		status := "-"
		if source.Status != "" {
			status = strconv.Quote(source.Status)
		}
		rows = append(rows, strings.Join([]string{
			source.Stream, formatDuration(source.Lag), formatDuration(source.MaxSourceLag), state,
			sourcelag.FormatWriteSet(source.WriteSet), status,
		}, "\t"))
	}
	return rows
}
