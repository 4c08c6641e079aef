package recorder

import (
	"context"
	"fmt"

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

// runGoProducer submits transactions to a Producer, and records each as a request of its own. The Producer must
// obtain every receipt by itself.
func (c *client) runGoProducer(ctx, load context.Context) error {
	goProducer, err := c.goClient.OpenProducer(ctx, goProducerStream)
	if err != nil {
		return fmt.Errorf("open the Go producer: %w", err)
	}
	defer goProducer.Close()
	state := goProducer.GetResumeState()
	for sequence := state.NextSequence; c.pause(load, 4); sequence++ {
		transaction := c.drawTransaction(c.getSharedSpace())
		request := &genpinv1.AppendRequest{Stream: state.Stream, Epoch: state.Epoch, FirstSequence: sequence, Transactions: []*genpinv1.Transaction{transaction}}
		sent := c.writer.GetTime()
		err := goProducer.Submit(ctx, transaction.Events, nil, func(receipt *genpinv1.AppendResponse, err error) {
			c.writer.WriteCall(history.Append, goClientName, sent, request, receipt, convertError(err))
		})
		if err != nil {
			return fmt.Errorf("submit sequence %d to the Go producer: %w", sequence, err)
		}
	}
	if err := goProducer.Flush(ctx); err != nil {
		return fmt.Errorf("flush the Go producer: %w", err)
	}
	return nil
}

// runGoStagingProducer is runGoProducer for staged transactions.
func (c *client) runGoStagingProducer(ctx, load context.Context) error {
	if !c.waitForUpgrade(load) {
		return nil
	}
	goProducer, err := c.goClient.OpenProducer(ctx, goStagingStream)
	if err != nil {
		return fmt.Errorf("open the Go producer of %s: %w", goStagingStream, err)
	}
	defer goProducer.Close()
	state := goProducer.GetResumeState()
	for sequence := state.NextSequence; c.pause(load, 20); sequence++ {
		for _, request := range c.drawStagedRequests(state.Stream, state.Epoch, sequence) {
			if err := c.submitPart(ctx, goProducer, request); err != nil {
				return fmt.Errorf("submit part %d of sequence %d to the Go producer: %w", request.Part.Number, sequence, err)
			}
		}
	}
	return goProducer.Flush(ctx)
}

func (c *client) submitPart(ctx context.Context, goProducer *genpin.Producer, request *genpinv1.AppendRequest) error {
	sent := c.writer.GetTime()
	if !request.Part.Commit {
		// A part has no receipt. Its failure is that of the commit.
		c.writer.WriteCall(history.Append, goClientName, sent, request, &genpinv1.AppendResponse{}, nil)
		return goProducer.Stage(ctx, request.Part.Events)
	}
	return goProducer.Commit(ctx, request.SourceCheckpoint, func(receipt *genpinv1.AppendResponse, err error) {
		c.writer.WriteCall(history.Append, goClientName, sent, request, receipt, convertError(err))
	})
}
