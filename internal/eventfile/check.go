package eventfile

import (
	"fmt"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// mutationOverheadBytes is at least what the outbox stores for a mutation besides its encoding.
const mutationOverheadBytes = 8

// eventChecker applies the outbox's rules to the events of a line. It is safe for concurrent use.
type eventChecker struct {
	options Options
	index   atomic.Pointer[schema.Index]
}

// checkEvents returns a refusal only under the newest schema.
func (c *eventChecker) checkEvents(converter *schema.Converter, events []*genpinv1.Event) error {
	refusal := c.checkWithIndex(converter, c.index.Load(), events)
	if refusal == nil || c.options.FetchSchema == nil {
		return refusal
	}
	newest, err := c.options.FetchSchema()
	if err != nil {
		return fmt.Errorf("fetch the schema: %w", err)
	}
	index := schema.NewIndex(newest)
	c.index.Store(index)
	return c.checkWithIndex(converter, index, events)
}

func (c *eventChecker) checkWithIndex(converter *schema.Converter, index *schema.Index, events []*genpinv1.Event) error {
	if len(events) > limits.MaxEventsPerRequest {
		return apierror.NewLimitExceeded("events", len(events), limits.MaxEventsPerRequest, "events")
	}
	expectedStore := c.options.Store
	storedSize := 0
	for eventIndex, event := range events {
		store, mutation, err := converter.Convert(index, event)
		if err != nil && len(events) > 1 {
			err = err.WithFieldPrefix(fmt.Sprintf("events[%d].", eventIndex))
		}
		if err != nil {
			return err
		}
		if expectedStore != genpinv1.Store_STORE_UNSPECIFIED && event.GetEraseEntity() != nil {
			return fmt.Errorf("erase_entity changes all stores, expected an event for the %s store", apierror.GetStoreName(expectedStore))
		}
		if expectedStore != genpinv1.Store_STORE_UNSPECIFIED && store != expectedStore {
			return fmt.Errorf("the event changes the %s store, expected the %s store", apierror.GetStoreName(store), apierror.GetStoreName(expectedStore))
		}
		storedSize += mutation.SizeVT() + mutationOverheadBytes
	}
	request := genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
	switch size := request.SizeVT(); {
	case size > limits.MaxTransactionBytes:
		return apierror.NewLimitExceeded("events", size, limits.MaxTransactionBytes, "bytes")
	case storedSize > limits.MaxEncodedAppendBytes:
		return apierror.NewLimitExceeded("events", storedSize, limits.MaxEncodedAppendBytes, "bytes of encoded mutations")
	}
	return nil
}
