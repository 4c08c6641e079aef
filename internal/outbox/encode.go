package outbox

import (
	"context"
	"fmt"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/entry"
	"github.com/bilmora/genpin/internal/schema"
)

const (
	// maxPooledEntryBytes keeps the buffers of rare, large entries out of encoderPool.
	maxPooledEntryBytes = 4 << 20
	// requestOverheadBytes is charged to limits.MaxQueuedAppendBytes for the call that holds a request.
	requestOverheadBytes = 16 << 10
)

// encoder validates events and encodes them as the body of an entry.
type encoder struct {
	entry.Builder
	converter  schema.Converter
	eventCount int
}

var encoderPool = sync.Pool{New: func() any { return &encoder{} }}

func (e *encoder) release() {
	if e.GetSize() <= maxPooledEntryBytes {
		encoderPool.Put(e)
	}
}

// addEvents adds events, which must be for onlyStore unless that is 0. An error's field begins with "events".
func (e *encoder) addEvents(shards *shardLayout, index *schema.Index, events []*genpinv1.Event, onlyStore genpinv1.Store) *apierror.Error {
	for i, event := range events {
		store, mutation, err := e.converter.Convert(index, event)
		if err == nil && onlyStore != 0 && store != onlyStore {
			err = apierror.NewInvalidField("change", apierror.GetStoreName(store), "expected an event for the %s store", apierror.GetStoreName(onlyStore))
		}
		if err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("events[%d].", i))
		}
		if err := e.AddMutation(shards.getKeyIndex(store, mutation.Key), mutation); err != nil {
			return apierror.New(apierror.Internal, "events[%d] cannot be encoded: %v", i, err)
		}
		if size := e.GetSize(); size > limits.MaxEncodedAppendBytes {
			return apierror.NewLimitExceeded("events", int(size), limits.MaxEncodedAppendBytes, "bytes of encoded mutations in the request so far")
		}
	}
	e.eventCount += len(events)
	return nil
}

// encodeBody replaces e's body with what addAll adds. It refuses an event only under a schema that
// was read linearizably. An event that an older schema accepts is valid under every later one.
func (s *server) encodeBody(ctx context.Context, e *encoder, addAll func(*schema.Index) *apierror.Error) error {
	head := s.cuts.getHead()
	for isCurrent := false; ; isCurrent = true {
		e.Reset()
		e.eventCount = 0
		refusal := addAll(head.schemaIndex)
		if refusal == nil {
			e.EncodeBody()
			return nil
		}
		if isCurrent {
			return refusal
		}
		var err error
		if head, err = s.cuts.syncHead(ctx); err != nil {
			return err
		}
	}
}

// encodeTransactions encodes the transactions from index first.
func (s *server) encodeTransactions(ctx context.Context, e *encoder, transactions []*genpinv1.Transaction, first int) error {
	return s.encodeBody(ctx, e, func(index *schema.Index) *apierror.Error {
		for i := first; i < len(transactions); i++ {
			if err := e.addEvents(&s.shards, index, transactions[i].GetEvents(), 0); err != nil {
				return err.WithFieldPrefix(fmt.Sprintf("transactions[%d].", i))
			}
		}
		return nil
	})
}

// admitRequest accounts for a request of size bytes until release is called.
func (s *server) admitRequest(size int) (release func(), err error) {
	if size > limits.MaxAppendRequestBytes {
		return nil, apierror.NewLimitExceeded("request", size, limits.MaxAppendRequestBytes, "bytes")
	}
	charge := int64(size + requestOverheadBytes)
	if s.queuedBytes.Add(charge) > limits.MaxQueuedAppendBytes {
		s.queuedBytes.Add(-charge)
		return nil, apierror.New(apierror.Overloaded, "%s has %d bytes of requests queued, which is its limit", s.node.Name, limits.MaxQueuedAppendBytes)
	}
	return func() { s.queuedBytes.Add(-charge) }, nil
}

// checkWritable returns an error if this node must not propose new data.
func (s *server) checkWritable() error {
	if err := s.diskFullError.Load(); err != nil {
		return err
	}
	return s.cuts.checkHalt()
}

func checkPosition(field string, position []byte) error {
	if len(position) > limits.MaxSourceCheckpointBytes {
		return apierror.NewLimitExceeded(field, len(position), limits.MaxSourceCheckpointBytes, "bytes")
	}
	return nil
}

// checkName is schema.CheckName with an untyped nil result.
func checkName(field, name string) error {
	if err := schema.CheckName(field, name); err != nil {
		return err
	}
	return nil
}
