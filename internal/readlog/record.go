// Package readlog records which answer each caller got, so that a read can be repeated on a restored cluster.
package readlog

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// Record is one line of the log, as JSON.
type Record struct {
	Time time.Time `json:"time"`
	// Caller is the name of the bearer token. It is empty without one.
	Caller     string `json:"caller,omitempty"`
	Generation uint64 `json:"generation,string"`
	// IDs are the entities and keys that the request names, and the entities of those keys, for searching the log.
	IDs []string `json:"ids,omitempty"`
	// Request is the encoded GetContextRequest.
	Request []byte `json:"request"`
	Digest  string `json:"digest"`
}

// decodeAnswer decodes a GetContextResponse without the values of its features, which are JSON in an answer over HTTP.
func decodeAnswer(encoded []byte) (*genpinv1.GetContextResponse, error) {
	response := &genpinv1.GetContextResponse{}
	fields := wire.Reader{Rest: encoded}
	for field := encoded; fields.Next(); field = fields.Rest {
		if fields.Number != fieldnumber.GetContextResponseFeatures {
			if err := response.UnmarshalVTUnsafe(field[:len(field)-len(fields.Rest)]); err != nil {
				return nil, err
			}
			continue
		}
		group := &genpinv1.FeatureGroup{}
		for groupFields := (wire.Reader{Rest: fields.Bytes}); groupFields.Next(); {
			switch groupFields.Number {
			case fieldnumber.FeatureGroupName:
				group.Name = string(groupFields.Bytes)
			case fieldnumber.FeatureGroupEntityID:
				group.EntityId = string(groupFields.Bytes)
			case fieldnumber.FeatureGroupWrittenGeneration:
				group.WrittenGeneration = groupFields.Integer
			}
		}
		response.Features = append(response.Features, group)
	}
	return response, fields.GetError()
}

// ComputeDigest identifies what an answer says: each item in its order, with the generation that wrote it, and each
// score. A generation has one content, so that covers the values, which an answer may encode in several ways or leave
// to the client's cache. It leaves out what differs in a restored cluster: the generation, the tokens and the staleness.
func ComputeDigest(response *genpinv1.GetContextResponse) string {
	newNode := func(node *genpinv1.Node) *genpinv1.Node {
		return &genpinv1.Node{Id: node.GetId(), WrittenGeneration: node.GetWrittenGeneration()}
	}
	// The message has no map, so its encoding is deterministic.
	identities := &genpinv1.GetContextResponse{
		Keys: response.Keys, InvalidDocumentCount: response.InvalidDocumentCount, MissingVectorCount: response.MissingVectorCount,
		Walk: &genpinv1.Walk{Start: newNode(response.Walk.GetStart())},
	}
	for _, group := range response.Features {
		identities.Features = append(identities.Features,
			&genpinv1.FeatureGroup{Name: group.Name, EntityId: group.EntityId, WrittenGeneration: group.WrittenGeneration})
	}
	for _, step := range response.Walk.GetSteps() {
		identities.Walk.Steps = append(identities.Walk.Steps, &genpinv1.WalkStep{
			Hop: step.Hop, SourceId: step.SourceId, EdgeWrittenGeneration: step.EdgeWrittenGeneration, Target: newNode(step.Target),
		})
	}
	for _, document := range response.Documents {
		identities.Documents = append(identities.Documents, &genpinv1.Document{
			Id: document.Id, OwnerId: document.OwnerId, WrittenGeneration: document.WrittenGeneration, Score: document.Score,
		})
	}
	encoded, _ := identities.MarshalVT() // MarshalVT cannot fail for this message.
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:16])
}

// completeRecord sets the fields of record that follow from its request and the encoded answer.
func completeRecord(record *Record, answer []byte) error {
	var request genpinv1.GetContextRequest
	response, err := decodeAnswer(answer)
	if err := cmp.Or(err, request.UnmarshalVTUnsafe(record.Request)); err != nil {
		return fmt.Errorf("decode a read: %w", err)
	}
	record.Generation = response.Generation
	record.Digest = ComputeDigest(response)
	documents := request.Documents
	ids := []string{request.Features.GetEntityId(), request.Walk.GetStartNodeId(), documents.GetOwnerId(), documents.GetOwner().GetId()}
	for _, entity := range request.Features.GetEntities() {
		ids = append(ids, entity.Id)
	}
	for _, resolved := range response.Keys {
		ids = append(ids, resolved.Value, resolved.EntityId)
	}
	slices.Sort(ids)
	record.IDs = slices.Compact(slices.DeleteFunc(ids, func(id string) bool { return id == "" }))
	return nil
}
