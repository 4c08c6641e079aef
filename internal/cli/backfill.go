package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/eventfile"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A chunk becomes visible atomically, so live events wait while a store applies it: chunks are kept small.
	chunkEventCount = 1000
	chunkSize       = 1 << 20
	// backfillPollInterval paces the retries of a call.
	backfillPollInterval = 250 * time.Millisecond
)

type backfillFlags struct {
	storeName, name, liveStream string
	sourceCheckpoint            []byte
	isBegin, isCancel           bool
}

func newBackfillCommand() *cobra.Command {
	var options backfillFlags
	command := newClientCommand(&cobra.Command{
		Use:   "backfill --store STORE --name NAME (FILE | --begin | --cancel)",
		Short: "Load bulk data into one store without delaying live events",
		Long: `Stage the events of a JSON Lines file ("-" for standard input) and finish the backfill.
A pipe finishes it only if its last line is {"end":true}.
Repeat the command to resume after an interruption. An idle backfill expires after an hour,
so pipe a slower export to the command.

A backfill never overwrites a live change made after it began. If the source is live,
run --begin first and export the file afterwards. A name identifies one export: it is
refused once its backfill has finished, expired or been cancelled.`,
		Example: `  genpin backfill --store graph --name devices --begin
  genpin backfill --store graph --name devices edges.jsonl`,
		Args: cobra.MaximumNArgs(1),
	}, func(invocation *invocation) error { return runBackfill(invocation, options) })
	flags := command.Flags()
	flags.StringVar(&options.storeName, "store", "", "feature, graph or document")
	flags.StringVar(&options.name, "name", "", "identifies the backfill when it is resumed; use a new name for each export")
	flags.BoolVar(&options.isBegin, "begin", false, "only open the backfill")
	flags.BoolVar(&options.isCancel, "cancel", false, "end the backfill early; what is staged still becomes visible")
	flags.StringVar(&options.liveStream, "live-stream", "", "stage only once this stream has reached --source-checkpoint")
	flags.BytesHexVar(&options.sourceCheckpoint, "source-checkpoint", nil, "the source's position when the file was exported, in hexadecimal")
	requireFlags(command, "store", "name")
	command.MarkFlagsMutuallyExclusive("begin", "cancel")
	command.MarkFlagsRequiredTogether("live-stream", "source-checkpoint")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("store", cobra.FixedCompletions([]string{"feature", "graph", "document"}, cobra.ShellCompDirectiveNoFileComp)))
	return command
}

// backfill is one run of the command; state is the outbox's latest answer.
type backfill struct {
	*invocation
	flags backfillFlags
	store genpinv1.Store
	state *genpinv1.BackfillState
}

func runBackfill(invocation *invocation, flags backfillFlags) (err error) {
	b := &backfill{invocation: invocation, flags: flags, store: genpinv1.Store(genpinv1.Store_value["STORE_"+strings.ToUpper(flags.storeName)])}
	switch {
	case b.store == genpinv1.Store_STORE_UNSPECIFIED:
		return fmt.Errorf("--store %q must be feature, graph or document", flags.storeName)
	case (len(invocation.arguments) == 1) == (flags.isBegin || flags.isCancel):
		return errors.New("expected exactly one of FILE, --begin and --cancel")
	case len(invocation.arguments) == 1:
		err = b.stageFile(invocation.arguments[0])
	default:
		err = b.begin()
	}
	if err == nil && !flags.isBegin {
		err = b.end()
	}
	if apierror.GetReason(err) == apierror.BackfillEnded && flags.isCancel {
		return printResult(invocation.command, &genpinv1.BackfillState{Store: b.store, Name: flags.name}, func(writer io.Writer, state *genpinv1.BackfillState) {
			fmt.Fprintf(writer, "Backfill %s has already ended.\n", state.Name)
		})
	}
	if apierror.GetReason(err) == apierror.BackfillEnded {
		return fmt.Errorf("%w\n--name %q cannot be used again, because its export could overwrite newer live changes\n"+
			"to load more data, run --begin with a new --name, then export the file again", err, flags.name)
	}
	if err != nil {
		return err
	}
	return printResult(invocation.command, b.state, writeBackfillState)
}

// begin opens or resumes the backfill. Only --cancel may resume one that the first release opened with the name of an
// ended one: it has a later begin generation, so an export of the ended one would overwrite the live changes in between.
func (b *backfill) begin() (err error) {
	beginBackfill := b.client.BeginUniqueBackfill
	if b.flags.isCancel {
		beginBackfill = b.client.BeginBackfill
	}
	b.state, err = callWithTimeout(b.invocation, func(ctx context.Context) (*genpinv1.BackfillState, error) {
		return beginBackfill(ctx, b.store, b.flags.name)
	})
	return err
}

func (b *backfill) stageFile(path string) error {
	source, err := openInput(b.command, path)
	if err != nil {
		return err
	}
	defer source.Close()
	options := eventfile.Options{Store: b.store, RequiresEnd: source.file == nil}
	if err := addSchema(b.invocation, &options); err != nil {
		return err
	}
	if err := source.checkEvents(b.command, options); err != nil {
		return err
	}
	if err := b.begin(); err != nil {
		return err
	}
	options.ResumeAfter = b.state.ResumePosition

	chunk, size := &genpinv1.BackfillChunk{}, 0
	stageFullChunk := func() error {
		full := chunk
		chunk, size = &genpinv1.BackfillChunk{}, 0
		return b.stageChunk(full)
	}
	err = source.readEvents(b.command, "staging", options, func(record eventfile.Record) error {
		recordSize := (&genpinv1.Transaction{Events: record.Events}).SizeVT()
		// A large record gets a chunk of its own, because together with others it could exceed a limit.
		if len(chunk.Events) > 0 && (len(record.Events) >= chunkEventCount || recordSize >= chunkSize) {
			if err := stageFullChunk(); err != nil {
				return err
			}
		}
		chunk.Events, chunk.ResumePosition = append(chunk.Events, record.Events...), record.Position
		if size += recordSize; len(chunk.Events) < chunkEventCount && size < chunkSize {
			return nil
		}
		return stageFullChunk()
	})
	if err == nil && len(chunk.Events) > 0 {
		err = b.stageChunk(chunk)
	}
	if err != nil && apierror.GetReason(err) != apierror.BackfillEnded {
		return fmt.Errorf("%w\nbackfill %q stays open with %d staged events: repeat the command with the same input to resume, or use --cancel",
			err, b.flags.name, b.state.StagedEventCount)
	}
	return err
}

// stageChunk retries for as long as the live stream is behind, or the outbox is unavailable or has too much staged.
func (b *backfill) stageChunk(chunk *genpinv1.BackfillChunk) error {
	chunk.Store, chunk.BeginGeneration, chunk.Sequence = b.store, b.state.BeginGeneration, b.state.NextSequence
	chunk.HistoryId = b.state.HistoryId
	chunk.LiveStream, chunk.SourceCheckpoint = b.flags.liveStream, b.flags.sourceCheckpoint
	for {
		state, err := b.client.StageBackfillChunk(b.command.Context(), chunk)
		if err == nil {
			// Two runs of the same input make the same chunks. With other input, this chunk was dropped as a repetition.
			if state.NextSequence != chunk.Sequence+1 || !bytes.Equal(state.ResumePosition, chunk.ResumePosition) {
				return fmt.Errorf("another process is staging chunks of backfill %q", b.flags.name)
			}
			b.state = state
			return nil
		}
		if reason := apierror.GetReason(err); reason != apierror.StreamBehind && !apierror.IsTransient(err) || !b.waitForPollInterval() {
			return err
		}
	}
}

func (b *backfill) end() (err error) {
	request := &genpinv1.EndBackfillRequest{
		Store: b.store, BeginGeneration: b.state.BeginGeneration, HistoryId: b.state.HistoryId, Cancel: b.flags.isCancel,
		MinNextSequence: b.state.NextSequence,
	}
	for {
		if b.state, err = b.client.EndBackfill(b.command.Context(), request); apierror.IsTransient(err) && b.waitForPollInterval() {
			continue
		}
		if err != nil && b.command.Context().Err() != nil {
			return fmt.Errorf("interrupted; backfill %q may have ended: see genpin status, and repeat the command if it is open", b.flags.name)
		}
		return err
	}
}

// waitForPollInterval waits for backfillPollInterval, and returns false if the command is interrupted.
func (b *backfill) waitForPollInterval() bool {
	return wait.Sleep(b.command.Context(), backfillPollInterval) == nil
}

func writeBackfillState(writer io.Writer, state *genpinv1.BackfillState) {
	fmt.Fprintf(writer, "backfill\t%s\nstore\t%s\nphase\t%s\nbegin generation\t%d\nstaged events\t%d\n", state.Name,
		apierror.GetStoreName(state.Store), formatEnum(state.Phase, "BACKFILL_PHASE_"), state.BeginGeneration, state.StagedEventCount)
	if state.EndGeneration > 0 {
		fmt.Fprintf(writer, "end generation\t%d\nsession token\t%s\n", state.EndGeneration, state.SessionToken)
	}
}
