package recorder

import (
	"context"
	"fmt"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	genpin "github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/test/audit/history"
)

// goClientName is the node of a call that the Go client has routed, repeated or hedged. The call spans all its attempts.
const goClientName = "the Go client"

func newGoClient(options Options) (*genpin.Client, error) {
	return genpin.New(genpin.Options{
		Gateways: listAddresses(options.Gateways), Outbox: listAddresses(options.OutboxNodes),
		TLS: options.TLS, Token: options.Token, Dial: options.Dial,
	})
}

func listAddresses(endpoints []Endpoint) []string {
	var addresses []string
	for _, endpoint := range endpoints {
		addresses = append(addresses, endpoint.Address)
	}
	return addresses
}

// goProducer submits to a Producer of the Go client, and records each transaction as a request of its own. The Producer
// must obtain every receipt by itself, unless the outbox halts.
type goProducer struct {
	*client
	*genpin.Producer
	state     *genpinv1.StreamState
	startTime time.Duration
	// unresolved holds the requests that have failed. The Producer's callbacks write it, one at a time.
	unresolved []*genpinv1.AppendRequest
}

// runGoProducer calls submit about every intervalCount intervals, with ascending sequence numbers.
func (c *client) runGoProducer(ctx, load context.Context, stream string, intervalCount float64,
	submit func(p *goProducer, ctx context.Context, sequence uint64) error,
) error {
	for {
		p := &goProducer{client: c}
		err := p.submitUntilEnd(ctx, load, stream, intervalCount, submit)
		if err == nil {
			return nil
		}
		if convertError(err).Reason != "HISTORY_MISMATCH" {
			return fmt.Errorf("the Go producer of %s: %w", stream, err)
		}
		// The checker judges whether the halt was due.
		c.writer.WriteCall(history.OpenStream, goClientName, p.startTime, &genpinv1.OpenStreamRequest{Stream: stream}, nil, convertError(err))
		successor := &producer{client: c, stream: stream, pending: p.unresolved}
		if err := successor.openStream(ctx); err != nil {
			return err
		}
		if err := successor.flushPending(ctx); err != nil {
			return err
		}
	}
}

func (p *goProducer) submitUntilEnd(ctx, load context.Context, stream string, intervalCount float64,
	submit func(p *goProducer, ctx context.Context, sequence uint64) error,
) (err error) {
	p.startTime = p.writer.GetTime()
	if p.Producer, err = p.goClient.OpenProducer(ctx, stream); err != nil {
		return err
	}
	defer p.Close()
	p.state = p.GetResumeState()
	for sequence := p.state.NextSequence; p.pause(load, intervalCount); sequence++ {
		if err := submit(p, ctx, sequence); err != nil {
			return fmt.Errorf("submit sequence %d: %w", sequence, err)
		}
	}
	return p.Flush(ctx)
}

// newCallback returns the function that records the result of request.
func (p *goProducer) newCallback(request *genpinv1.AppendRequest) func(*genpinv1.AppendResponse, error) {
	sent := p.writer.GetTime()
	return func(receipt *genpinv1.AppendResponse, err error) {
		p.writer.WriteCall(history.Append, goClientName, sent, request, receipt, convertError(err))
		if err != nil {
			p.unresolved = append(p.unresolved, request)
		}
	}
}

func (p *goProducer) submitTransaction(ctx context.Context, sequence uint64) error {
	transaction := p.drawTransaction(p.getSharedSpace())
	request := &genpinv1.AppendRequest{
		Stream: p.state.Stream, Epoch: p.state.Epoch, FirstSequence: sequence, Transactions: []*genpinv1.Transaction{transaction},
	}
	return p.Submit(ctx, transaction.Events, nil, p.newCallback(request))
}

func (p *goProducer) submitStagedTransaction(ctx context.Context, sequence uint64) error {
	requests := p.drawStagedRequests(p.state.Stream, p.state.Epoch, sequence)
	parts, commit := requests[:len(requests)-1], requests[len(requests)-1]
	for _, request := range parts {
		// A part has no receipt. Its failure is that of the commit.
		p.writer.WriteCall(history.Append, goClientName, p.writer.GetTime(), request, &genpinv1.AppendResponse{}, nil)
		if err := p.Stage(ctx, request.Part.Events); err != nil {
			return err
		}
	}
	return p.Commit(ctx, commit.SourceCheckpoint, p.newCallback(commit))
}
