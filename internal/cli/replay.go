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
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/readlog"
	"github.com/bilmora/genpin/internal/token"
)

var errOtherDigest = errors.New("the answer's digest differs from the caller's")

func newReplayCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "replay [FILE]",
		Short: "Repeat logged reads on a restored cluster, and show what their callers saw",
		Long: `Repeat the reads that FILE, or standard input, has from a gateway's read_log_directory, and print each answer.
The cluster must be a restore --at their generation. The command fails at an answer whose digest differs from the logged one.
A read that used the data of a followed source needs the scope admin too.`,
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
		response, err := readLoggedAnswer(ctx, invocation.client, request, record)
		if !errors.Is(err, errOtherDigest) && apierror.GetReason(err) != apierror.SourceLagging {
			return response, err
		}
		// A restored cluster has no producers, so its sources lag, and it can change an index by itself.
		lease, retryErr := buildOldestLease(ctx, invocation.client)
		if retryErr == nil {
			request.LeaseToken = lease
			if response, retryErr = readLoggedAnswer(ctx, invocation.client, request, record); retryErr == nil {
				return response, nil
			}
		}
		return nil, fmt.Errorf("%w; at the oldest retained generation: %w; replay on a cluster that is restored --at %d, "+
			"within lease_ttl of its first change", err, retryErr, record.Generation)
	})
	if err != nil {
		return err
	}
	return printResult(invocation.command, response, func(writer io.Writer, response *genpinv1.GetContextResponse) {
		fmt.Fprintf(writer, "Caller %q got this answer at %s, from generation %d.\n\n", record.Caller, record.Time.Format(time.RFC3339Nano), record.Generation)
		response.Generation = record.Generation
		writeContext(writer, request, response, terminalStyle)
		fmt.Fprintln(writer)
	})
}

func readLoggedAnswer(ctx context.Context, genpin *client.Client, request *genpinv1.GetContextRequest, record readlog.Record,
) (*genpinv1.GetContextResponse, error) {
	response, err := genpin.GetContext(ctx, request)
	if err != nil {
		return nil, err
	}
	if digest := readlog.ComputeDigest(response); digest != record.Digest {
		return nil, fmt.Errorf("%w: it is %s, expected %s", errOtherDigest, digest, record.Digest)
	}
	return response, nil
}

// buildOldestLease returns a lease token for the floor, which in a restored cluster begins at the restored generation.
// The token lists no lagging source, because the original cluster has applied their bounds to the logged read.
func buildOldestLease(ctx context.Context, genpin *client.Client) (string, error) {
	status, err := genpin.GetStatus(ctx)
	if err != nil {
		return "", fmt.Errorf("get the status: %w", err)
	}
	for _, coordinator := range status.Coordinators {
		if publication := coordinator.Publication; publication.GetFloor() > 0 {
			lease := token.Content{HistoryID: publication.HistoryId, Generation: publication.Floor}
			return token.NewCodec(status.ClusterId).Encode(token.Lease, lease), nil
		}
	}
	return "", errors.New("no coordinator leader has answered")
}
