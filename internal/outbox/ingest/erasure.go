package ingest

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
)

const erasureField = "erase_entity"

// ConvertEraseRequest returns the append that request stands for.
func ConvertEraseRequest(request *genpinv1.EraseRequest) (*genpinv1.AppendRequest, error) {
	const field = "entity_ids"
	if len(request.EntityIds) == 0 {
		return nil, apierror.NewInvalidField(field, "", "expected at least one id")
	}
	if len(request.EntityIds) > limits.MaxEventsPerRequest {
		return nil, apierror.NewLimitExceeded(field, len(request.EntityIds), limits.MaxEventsPerRequest, "ids")
	}
	transaction := &genpinv1.Transaction{}
	for _, id := range request.EntityIds {
		if err := schema.CheckID(field, id); err != nil {
			return nil, err
		}
		change := &genpinv1.Event_EraseEntity{EraseEntity: &genpinv1.EraseEntity{Id: id}}
		transaction.Events = append(transaction.Events, &genpinv1.Event{Change: change})
	}
	return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{transaction}}, nil
}

// CheckErasure returns an error, in the terms of the Erase call, if EncodeAppend would refuse converted, a result of
// ConvertEraseRequest. It leaves the body undefined.
func (e *Encoder) CheckErasure(rules Rules, converted *genpinv1.AppendRequest) *apierror.Error {
	e.reset(converted, 0)
	events := converted.Transactions[0].Events
	for index, event := range events {
		if err := e.addEvent(rules, event, 0); err != nil {
			return err
		}
		if e.GetSize() > limits.MaxEncodedAppendBytes {
			return apierror.NewLimitExceeded("entity_ids", len(events), index, "ids, each of which is stored for every graph shard")
		}
		if err := e.expansion.reserveBody(int64(e.GetSize())); err != nil {
			return err
		}
	}
	return nil
}

// checkErasureSupport refuses an erasure unless every store applies it.
func (r Rules) checkErasureSupport() *apierror.Error {
	if err := format.Require(r.FormatVersion, format.V4, erasureField); err != nil {
		return apierror.FromError(err).With(apierror.KeyField, erasureField)
	}
	if store := r.StoreWithoutErasure; store != "" {
		failure := apierror.New(apierror.CapabilityMissing,
			"%s needs the capability %s, which is in stores.%s.missing_capabilities of the cluster file",
			erasureField, cluster.CapabilityErasure, store)
		return failure.With(apierror.KeyField, erasureField).With(apierror.KeyStore, string(store))
	}
	return nil
}

// addErasure adds an erasure for each shard that can have a row of the entity. An error's field is relative to the event.
func (e *Encoder) addErasure(rules Rules, mutation *genpinv1.Mutation, isBackfill bool) *apierror.Error {
	if isBackfill {
		return apierror.NewInvalidField(erasureField, string(mutation.Key), "a backfill writes one store; append this event instead")
	}
	if err := rules.checkErasureSupport(); err != nil {
		return err
	}
	// AddMutation cannot fail for this message.
	_ = e.AddMutation(e.layout.GetKeyIndex(genpinv1.Store_STORE_FEATURE, mutation.Key), mutation)
	for shard := range e.layout.GetShardCount(genpinv1.Store_STORE_GRAPH) {
		_ = e.AddMutation(e.layout.GetShardIndex(genpinv1.Store_STORE_GRAPH, shard), mutation)
	}
	if !slices.Contains(rules.MissingCapabilities, cluster.CapabilityOwnDocuments) {
		mutation.Key = storewire.DocumentRow{OwnerID: string(mutation.Key)}.AppendKey(nil)
		_ = e.AddMutation(e.layout.GetKeyIndex(genpinv1.Store_STORE_DOCUMENT, mutation.Key), mutation)
	}
	return nil
}
