package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/readlog"
)

func newReplayCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "replay [FILE]",
		Short: "Repeat logged reads on a restored cluster, and show what their callers saw",
		Long: `Repeat the reads that FILE, or standard input, has from a gateway's read_log_directory, and print each answer.
The cluster must be a restore --at their generation. The command fails at an answer whose digest differs from the logged one.`,
		Example: `  grep '"customer-7"' reads/*/*.jsonl --no-filename | tail -n 1 | genpin replay --config replay.yaml`,
		Args:    cobra.MaximumNArgs(1),
	}, func(invocation *invocation) error {
		source, err := openInput(invocation.command, append(invocation.arguments, "-")[0])
		if err != nil {
			return err
		}
		defer source.Close()
		records := json.NewDecoder(source)
		for recordNumber := 1; ; recordNumber++ {
			var record readlog.Record
			err := records.Decode(&record)
			if errors.Is(err, io.EOF) && recordNumber == 1 {
				return fmt.Errorf("%s has no record", source.name)
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = replayRecord(invocation, record)
			}
			if err != nil {
				return fmt.Errorf("%s: record %d: %w", source.name, recordNumber, err)
			}
		}
	})
}

func replayRecord(invocation *invocation, record readlog.Record) error {
	request := &genpinv1.GetContextRequest{}
	if err := request.UnmarshalVT(record.Request); err != nil {
		return fmt.Errorf("decode the request: %w", err)
	}
	if request.Walk.GetPageToken() != "" {
		return errors.New("it is a later page of a walk, whose token only the original cluster accepts")
	}
	// The other fields chose the generation, or named the caller's cache.
	request = &genpinv1.GetContextRequest{Features: request.Features, Walk: request.Walk, Documents: request.Documents}
	if request.Features != nil {
		request.Features.Packed = false
	}
	response, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.GetContextResponse, error) {
		return invocation.client.GetContext(ctx, request)
	})
	if err != nil {
		return err
	}
	if digest := readlog.ComputeDigest(response); digest != record.Digest {
		return fmt.Errorf("the answer has the digest %s, but the caller's had %s; replay on a cluster that is restored --at %d, "+
			"and has had no write since", digest, record.Digest, record.Generation)
	}
	return printResult(invocation.command, response, func(writer io.Writer, response *genpinv1.GetContextResponse) {
		fmt.Fprintf(writer, "Caller %q got this answer at %s, from generation %d.\n\n", record.Caller, record.Time.Format(time.RFC3339Nano), record.Generation)
		response.Generation = record.Generation
		writeContext(writer, request, response, terminalStyle)
		fmt.Fprintln(writer)
	})
}
