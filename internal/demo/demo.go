// Package demo writes the sample data of `genpin up --demo`: a telecom's customers, contracts, devices and
// support articles.
//
// The data is an endless sequence of transactions, each a pure function of its step number, so a restarted demo
// resumes at its stream's next sequence number. In every generation, a customer's account.device_model equals the
// model of the customer's first device.
package demo

import (
	"context"
	"fmt"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
)

const (
	streamName     = "demo"
	changeInterval = 100 * time.Millisecond
	// loadStepCount is one step for the articles and one for each customer.
	loadStepCount = 1 + customerCount
)

// Writer appends the sample data.
type Writer struct {
	producer *client.Producer
	nextStep uint64
}

// Load adds the schema and the part of the sample data that the cluster lacks, and returns a session token that
// covers it. The Writer ends with genpinClient.
func Load(ctx context.Context, genpinClient *client.Client) (writer *Writer, sessionToken string, err error) {
	if _, err := genpinClient.ExtendSchema(ctx, newSchema()); err != nil {
		return nil, "", fmt.Errorf("add the demo's schema: %w", err)
	}
	producer, err := genpinClient.OpenProducer(ctx, streamName)
	if err != nil {
		return nil, "", fmt.Errorf("open stream %q: %w", streamName, err)
	}
	writer = &Writer{producer: producer, nextStep: producer.GetResumeState().NextSequence - 1}
	for ; writer.nextStep < loadStepCount; writer.nextStep++ {
		if err := producer.Submit(ctx, getTransaction(writer.nextStep), nil, nil); err != nil {
			return nil, "", fmt.Errorf("load the demo's data: %w", err)
		}
	}
	receipt, err := writer.appendChange(ctx)
	return writer, receipt.GetSessionToken(), err
}

// KeepChanging appends ten transactions a second until ctx ends.
func (w *Writer) KeepChanging(ctx context.Context) error {
	ticker := time.NewTicker(changeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			if _, err := w.appendChange(ctx); err != nil {
				return err
			}
		}
	}
}

func (w *Writer) appendChange(ctx context.Context) (*genpinv1.AppendResponse, error) {
	receipt, err := w.producer.Append(ctx, getTransaction(w.nextStep), nil)
	if err != nil {
		return nil, fmt.Errorf("change the demo's data: %w", err)
	}
	w.nextStep++
	return receipt, nil
}

// NewRequest returns a read of a customer's features, contracts and devices, and of the documents about dropped
// calls on those devices.
func NewRequest() *genpinv1.GetContextRequest {
	vector := make([]float32, len(topics))
	vector[0] = 1
	return &genpinv1.GetContextRequest{
		Features: &genpinv1.FeatureQuery{EntityId: getCustomerID(0)},
		Walk:     &genpinv1.WalkQuery{StartNodeId: getCustomerID(0), EdgeTypes: []string{"has_contract", "has_device"}},
		Documents: &genpinv1.DocumentQuery{
			Vector:  vector,
			K:       3,
			Filters: []*genpinv1.LabelFilter{{Name: "model", FromWalk: &genpinv1.WalkProperty{Hop: 2, Property: "model"}}},
		},
	}
}
