package ingest

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// maxPooledEntryBytes keeps the buffers of rare, large entries out of encoderPool.
const maxPooledEntryBytes = 4 << 20

// Encoder validates events and encodes them as the body of an entry.
type Encoder struct {
	entry.Builder
	// EventCount is the number of events in the body.
	EventCount int

	layout    *entry.Layout
	budget    *Budget
	expansion expansion
	converter schema.Converter
	// normalizedBytes is the size of the texts that the keyword index will get, if that could exceed its limit.
	normalizedBytes int
	// scratchStruct holds the decoded deferred fields of one event.
	scratchStruct structpb.Struct
	// isSkipped is that of a running EncodeChunk.
	isSkipped func(*genpinv1.Mutation) bool
}

var encoderPool = sync.Pool{New: func() any { return &Encoder{} }}

// AcquireEncoder returns an Encoder that the caller releases.
func AcquireEncoder(layout *entry.Layout, budget *Budget) *Encoder {
	encoder := encoderPool.Get().(*Encoder)
	encoder.layout = layout
	encoder.budget = budget
	return encoder
}

// Release ends the use of e.
func (e *Encoder) Release() {
	e.expansion.releaseBytes()
	e.expansion = expansion{}
	if e.GetSize() <= maxPooledEntryBytes {
		encoderPool.Put(e)
	}
}

// EncodeAppend replaces the body with the request's part, or with its transactions from index first.
func (e *Encoder) EncodeAppend(rules Rules, request *genpinv1.AppendRequest, first int) *apierror.Error {
	e.reset(request, 0)
	if err := e.addEvents(rules, request.Part.GetEvents(), 0); err != nil {
		return err.WithFieldPrefix("part.")
	}
	for i := first; i < len(request.Transactions); i++ {
		if err := e.addEvents(rules, request.Transactions[i].GetEvents(), 0); err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("transactions[%d].", i))
		}
	}
	e.EncodeBody()
	return nil
}

// EncodeChunk replaces the body with the chunk's events. isSkipped, unless it is nil, selects mutations to leave out.
func (e *Encoder) EncodeChunk(rules Rules, chunk *genpinv1.BackfillChunk, isSkipped func(*genpinv1.Mutation) bool) *apierror.Error {
	e.reset(chunk, chunk.Store)
	e.isSkipped = isSkipped
	defer func() { e.isSkipped = nil }()
	if err := e.addEvents(rules, chunk.Events, chunk.Store); err != nil {
		return err
	}
	e.EncodeBody()
	return nil
}

// reset begins the body of request, which is a chunk of chunkStore unless that is 0.
func (e *Encoder) reset(request interface{ SizeVT() int }, chunkStore genpinv1.Store) {
	e.Reset()
	e.expansion.releaseBytes()
	e.expansion = expansion{totalBytes: &e.budget.expansionBytes[chunkStore], request: request}
	e.EventCount = 0
	e.normalizedBytes = 0
}

// addEvents adds events, which must be for onlyStore unless that is 0. An error's field begins with "events".
func (e *Encoder) addEvents(rules Rules, events []*genpinv1.Event, onlyStore genpinv1.Store) *apierror.Error {
	for i, event := range events {
		if err := e.addEvent(rules, event, onlyStore); err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("events[%d].", i))
		}
		if size := e.GetSize(); size > limits.MaxEncodedAppendBytes {
			return apierror.NewLimitExceeded("events", int(size), limits.MaxEncodedAppendBytes, "bytes of encoded mutations in the request so far")
		}
		if err := e.expansion.reserveBody(int64(e.GetSize())); err != nil {
			return err
		}
	}
	e.EventCount += len(events)
	return nil
}

func (e *Encoder) addEvent(rules Rules, event *genpinv1.Event, onlyStore genpinv1.Store) *apierror.Error {
	if deferred := findDeferredFields(event); len(deferred.encoded) > 0 {
		defer e.budget.releaseDecoding(e.budget.acquireDecoding(len(deferred.encoded)))
		defer deferred.releaseFields(&e.scratchStruct)
		if err := deferred.decodeFields(&e.scratchStruct); err != nil {
			return apierror.NewInvalidField("change", "...", "%v", err)
		}
	}
	store, mutation, err := e.converter.Convert(rules.Schema, event)
	if err != nil {
		return err
	}
	if store == genpinv1.Store_STORE_UNSPECIFIED {
		return e.addErasure(rules, mutation, onlyStore != 0)
	}
	if err := rules.checkSupport(store, event); err != nil {
		return err
	}
	if onlyStore != 0 && store != onlyStore {
		return apierror.NewInvalidField("change", apierror.GetStoreName(store),
			"expected an event for the %s store", apierror.GetStoreName(onlyStore))
	}
	if e.isSkipped != nil && e.isSkipped(mutation) {
		return nil
	}
	if err := e.countNormalizedText(rules, event.GetPutDocument().GetText()); err != nil {
		return err
	}
	if err := e.AddMutation(e.layout.GetKeyIndex(store, mutation.Key), mutation); err != nil {
		return apierror.New(apierror.Internal, "the event cannot be encoded: %v", err)
	}
	return nil
}
