package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/eventfile"
)

// appendResult counts what this run saved. The generation is a JSON string, as everywhere in the API.
type appendResult struct {
	Stream           string `json:"stream"`
	TransactionCount int    `json:"transaction_count"`
	EventCount       int    `json:"event_count"`
	Generation       uint64 `json:"generation,string,omitempty"`
	SessionToken     string `json:"session_token,omitempty"`

	lastLineNumber int
}

func newAppendCommand() *cobra.Command {
	var stream string
	command := newClientCommand(&cobra.Command{
		Use:   "append [FILE]",
		Short: "Append the events of a JSON Lines file or of standard input",
		Long: `Append events in order. A line is one event, or one transaction as {"events": [...]}.
A file is checked first, so a bad line changes nothing; standard input is saved up to the bad line.`,
		Example: `  echo '{"put_node": {"id": "customer-7", "type": "customer"}}' | genpin append
  genpin append changes.jsonl --stream nightly-export`,
		Args: cobra.MaximumNArgs(1),
	}, func(s *session) error {
		return runAppend(s, append(s.arguments, "-")[0], cmp.Or(stream, "append-"+strings.ToLower(rand.Text()[:12])))
	})
	command.Flags().StringVar(&stream, "stream", "", "skip the lines that this stream has already saved (default: a new stream)")
	return command
}

func runAppend(s *session, path, stream string) error {
	source, err := openInput(s.command, path)
	if err != nil {
		return err
	}
	defer source.Close()
	options := eventfile.Options{IsInteractive: source.file == nil}
	if options.Schema, err = callWithTimeout(s, s.client.GetOutboxSchema); err != nil {
		return err
	}
	if err := source.checkEvents(s.command, options); err != nil {
		return err
	}
	producer, err := callWithTimeout(s, func(ctx context.Context) (*client.Producer, error) { return s.client.OpenProducer(ctx, stream) })
	if err != nil {
		return err
	}
	options.ResumeAfter = producer.GetResumeState().SourceCheckpoint

	// The callbacks run one at a time, and the last has returned when Close does.
	result := appendResult{Stream: stream}
	err = source.readEvents(s.command, "appending", options, func(record eventfile.Record) error {
		lineNumber, eventCount := record.LineNumber, len(record.Events)
		return producer.Submit(s.command.Context(), record.Events, record.Position, func(receipt *genpinv1.AppendResponse, err error) {
			if err == nil {
				result.TransactionCount++
				result.EventCount += eventCount
				result.Generation, result.SessionToken, result.lastLineNumber = receipt.Generation, receipt.SessionToken, lineNumber
			}
		})
	})
	err = cmp.Or(producer.Flush(s.command.Context()), err)
	producer.Close()
	switch {
	case errors.Is(err, eventfile.ErrDifferentInput):
		return fmt.Errorf("%w in stream %q; use another --stream for other input", err, stream)
	case err != nil && s.command.Context().Err() != nil:
		return fmt.Errorf("interrupted; to continue after the lines that are saved, repeat the input with --stream %s", stream)
	case err != nil && result.lastLineNumber > 0:
		return fmt.Errorf("%w\nlines up to %d are saved; to continue after them, repeat the input with --stream %s", err, result.lastLineNumber, stream)
	case err != nil:
		return err
	}
	return printResult(s.command, result, writeAppendResult)
}

func writeAppendResult(writer io.Writer, result appendResult) {
	if result.TransactionCount == 0 {
		fmt.Fprintf(writer, "The input has nothing new for stream %s.\n", result.Stream)
		return
	}
	fmt.Fprintf(writer, "transactions\t%d\nevents\t%d\ngeneration\t%d\nsession token\t%s\n",
		result.TransactionCount, result.EventCount, result.Generation, result.SessionToken)
}
