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

// A part of an atomic append ends at either limit. The count bounds its stored size, because a row of a wide group
// takes kilobytes even if it has one value.
const (
	appendPartBytes      = 1 << 20
	appendPartEventCount = 2000
)

type appendFlags struct {
	stream   string
	isAtomic bool
}

func newAppendCommand() *cobra.Command {
	var flags appendFlags
	command := newClientCommand(&cobra.Command{
		Use:   "append [FILE]",
		Short: "Append the events of a JSON Lines file or of standard input",
		Long: `Append events in order. A line is one event, or one transaction as {"events": [...]}.
A file is checked first, so a bad line changes nothing; a pipe is saved up to the bad line.
With --stream, a file whose last line is incomplete is saved up to that line, and the command fails.
With --atomic, the whole input is one transaction, whatever its size. A pipe is then
committed only if its last line is {"end":true}. Ctrl-C cannot recall a commit that has been sent.

The input is UTF-8, or UTF-16 with a byte order mark. A stream names one input, which may grow: input that begins
differently is refused. After a failure the temporary stream stays, so that you can resume with --stream.
Once it has started to save, the command retries through failovers, whatever --timeout.`,
		Example: `  echo '{"put_node": {"id": "customer-7", "type": "customer"}}' | genpin append
  genpin append changes-2027-01-09.jsonl --stream changes-2027-01-09
  genpin append scores.jsonl --atomic
  { exporter && echo '{"end":true}'; } | genpin append --atomic`,
		Args: cobra.MaximumNArgs(1),
	}, func(invocation *invocation) error {
		return runAppend(invocation, append(invocation.arguments, "-")[0], flags)
	})
	command.Flags().StringVar(&flags.stream, "stream", "", "skip the lines that this stream has already saved (default: a temporary stream)")
	command.Flags().BoolVar(&flags.isAtomic, "atomic", false, "make all lines visible in one generation, or none")
	return command
}

func runAppend(invocation *invocation, path string, flags appendFlags) error {
	source, err := openInput(invocation.command, path)
	if err != nil {
		return err
	}
	defer source.Close()
	source.mayGrow = flags.stream != "" && !flags.isAtomic
	isPipe := source.file == nil
	options := eventfile.Options{IsInteractive: isPipe && !flags.isAtomic, RequiresEnd: isPipe && flags.isAtomic}
	if err := addSchema(invocation, &options); err != nil {
		return err
	}
	if err := source.checkEvents(invocation.command, options); err != nil {
		return err
	}
	stream := flags.stream
	var producerOptions []client.ProducerOption
	if stream == "" {
		stream = newRandomName("append")
		producerOptions = append(producerOptions, client.Temporary())
	}
	producer, err := callWithTimeout(invocation, func(ctx context.Context) (*client.Producer, error) {
		return invocation.client.OpenProducer(ctx, stream, producerOptions...)
	})
	if err != nil {
		return err
	}
	options.ResumeAfter = producer.GetResumeState().SourceCheckpoint

	writer := recordWriter{ctx: invocation.command.Context(), producer: producer, result: appendResult{Stream: stream}}
	if flags.isAtomic {
		err = source.readEvents(invocation.command, "staging", options, writer.stageRecord)
		if err == nil {
			err = writer.commitRecords()
		}
	} else {
		err = source.readEvents(invocation.command, "appending", options, writer.submitRecord)
	}
	if err == nil && !writer.hasRecord && len(options.ResumeAfter) > 0 {
		// An earlier run saved every line. The receipt of an empty transaction has a session token that covers them.
		err = producer.Submit(writer.ctx, nil, nil, writer.recordReceipt)
	}
	err = cmp.Or(producer.Flush(invocation.command.Context()), err)
	producer.Close()
	result := writer.result
	switch {
	case errors.Is(err, eventfile.ErrDifferentInput):
		return fmt.Errorf("%w in stream %q; use another --stream for other input", err, stream)
	case err != nil && invocation.command.Context().Err() != nil && writer.isCommitQueued:
		return fmt.Errorf("interrupted while the commit was being sent, so the whole input may be saved; to save it unless it is, repeat it with --atomic --stream %s", stream)
	case err != nil && invocation.command.Context().Err() != nil:
		return fmt.Errorf("interrupted; to continue after the lines that are saved, repeat the input with --stream %s", stream)
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("%w\nlines after %d may be saved; to continue after those that are, repeat the input with --stream %s", err, result.lastLineNumber, stream)
	case err != nil && result.lastLineNumber > 0:
		return fmt.Errorf("%w\nlines up to %d are saved; to continue after them, repeat the input with --stream %s", err, result.lastLineNumber, stream)
	case err != nil:
		return err
	}
	if flags.stream == "" {
		// The input is saved. If this fails, the stream expires, or makes room for another.
		_ = deleteStream(invocation, stream)
	}
	return printResult(invocation.command, result, writeAppendResult)
}

func newRandomName(prefix string) string { return prefix + "-" + strings.ToLower(rand.Text()[:12]) }

// recordWriter gives records to a producer. Its callbacks run one at a time, and the last has returned when Close does.
type recordWriter struct {
	ctx      context.Context
	producer *client.Producer
	result   appendResult
	// hasRecord is whether the input has a line that the stream had not saved.
	hasRecord bool

	// part holds the events of an atomic append that are not staged yet, and last is its latest record.
	part             []*genpinv1.Event
	partBytes        int
	stagedEventCount int
	last             eventfile.Record
	isCommitQueued   bool
}

func (w *recordWriter) newCallback(lineNumber, eventCount int) client.AppendCallback {
	return func(receipt *genpinv1.AppendResponse, err error) {
		if err != nil {
			return
		}
		w.result.TransactionCount++
		w.result.EventCount += eventCount
		w.result.lastLineNumber = lineNumber
		w.recordReceipt(receipt, nil)
	}
}

func (w *recordWriter) recordReceipt(receipt *genpinv1.AppendResponse, err error) {
	if err == nil {
		w.result.Generation, w.result.SessionToken = receipt.Generation, receipt.SessionToken
	}
}

func (w *recordWriter) submitRecord(record eventfile.Record) error {
	w.hasRecord = true
	return w.producer.Submit(w.ctx, record.Events, record.Position, w.newCallback(record.LineNumber, len(record.Events)))
}

func (w *recordWriter) stageRecord(record eventfile.Record) error {
	w.last, w.hasRecord = record, true
	for _, event := range record.Events {
		w.part = append(w.part, event)
		w.partBytes += event.SizeVT()
		if w.partBytes < appendPartBytes && len(w.part) < appendPartEventCount {
			continue
		}
		if err := w.stagePart(); err != nil {
			return err
		}
	}
	return nil
}

func (w *recordWriter) stagePart() error {
	err := w.producer.Stage(w.ctx, w.part)
	w.stagedEventCount += len(w.part)
	w.part = w.part[:0]
	w.partBytes = 0
	return err
}

func (w *recordWriter) commitRecords() error {
	if w.last.LineNumber == 0 {
		return nil
	}
	if err := w.stagePart(); err != nil {
		return err
	}
	// A commit cannot be recalled, so it must not wait behind the parts while the command can be interrupted.
	if err := w.producer.Flush(w.ctx); err != nil {
		return err
	}
	err := w.producer.Commit(w.ctx, w.last.Position, w.newCallback(w.last.LineNumber, w.stagedEventCount))
	w.isCommitQueued = err == nil
	return err
}

func writeAppendResult(writer io.Writer, result appendResult) {
	if result.TransactionCount == 0 {
		fmt.Fprintf(writer, "The input has nothing new for stream %s.\n", result.Stream)
	} else {
		fmt.Fprintf(writer, "transactions\t%d\nevents\t%d\n", result.TransactionCount, result.EventCount)
	}
	if result.SessionToken != "" {
		fmt.Fprintf(writer, "generation\t%d\nsession token\t%s\n", result.Generation, result.SessionToken)
	}
}
