package client

import (
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func hasDocumentProperties(event *genpinv1.Event) bool {
	return len(event.GetPutDocument().GetProperties().GetFields()) > 0
}

// protectProperties returns events in a form that an outbox node of release 1f8b8a7 refuses if it would otherwise drop a
// document's properties. It does not modify events.
func protectProperties(events []*genpinv1.Event) []*genpinv1.Event {
	if !slices.ContainsFunc(events, hasDocumentProperties) {
		return events
	}
	protected := slices.Clone(events)
	for index, event := range events {
		if hasDocumentProperties(event) {
			change := &genpinv1.Event_PutDocumentWithProperties{PutDocumentWithProperties: event.GetPutDocument()}
			protected[index] = &genpinv1.Event{Change: change}
		}
	}
	return protected
}

// protectChunkProperties is protectProperties for the events of chunk.
func protectChunkProperties(chunk *genpinv1.BackfillChunk) *genpinv1.BackfillChunk {
	if !slices.ContainsFunc(chunk.GetEvents(), hasDocumentProperties) {
		return chunk
	}
	protected := proto.CloneOf(chunk)
	protected.Events = protectProperties(protected.Events)
	return protected
}
