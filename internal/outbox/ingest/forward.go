package ingest

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
)

// A leader of release 1f8b8a7 refuses the events that it does not know, but it saves a put_document without its
// properties. So the node that receives a request checks those itself, before it may forward the request.

// CheckForwardedAppend refuses a request of which a leader of an earlier release would save only a part.
func (r Rules) CheckForwardedAppend(request *genpinv1.AppendRequest) *apierror.Error {
	for i, transaction := range request.Transactions {
		if err := r.CheckForwardedEvents(transaction.GetEvents()); err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("transactions[%d].", i))
		}
	}
	if err := r.CheckForwardedEvents(request.Part.GetEvents()); err != nil {
		return err.WithFieldPrefix("part.")
	}
	return nil
}

// CheckForwardedEvents is CheckForwardedAppend for a list of events. An error's field begins with "events".
func (r Rules) CheckForwardedEvents(events []*genpinv1.Event) *apierror.Error {
	if r.FormatVersion >= format.V4 {
		return nil
	}
	for i, event := range events {
		// That leader's refusal would not name the cause.
		if event.GetEraseEntity() != nil {
			return r.checkErasureSupport().WithFieldPrefix(fmt.Sprintf("events[%d].", i))
		}
		if put := event.GetPutDocument(); hasProperties(put) {
			return r.checkDocumentSupport(put).WithFieldPrefix(fmt.Sprintf("events[%d].", i))
		}
	}
	return nil
}
