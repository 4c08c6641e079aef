package storekit

import (
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
)

// Capability is an optional part of the store protocol.
type Capability = cluster.Capability

// The capabilities.
const (
	// InvalidItems says that the Backend counts the values for which IsMark holds, in Statistics.InvalidItemCount.
	// A Searcher also skips them, and counts them in SearchResult.InvalidDocumentCount.
	InvalidItems = cluster.CapabilityInvalidItems
	// DocumentsWithoutVector says that a Searcher stores a StoredDocument that has no vector, never returns it as a hit
	// for the default vector, and counts it in SearchResult.MissingVectorCount.
	DocumentsWithoutVector = cluster.CapabilityDocumentsWithoutVector
	// DocumentProperties says that a Searcher returns the properties of a StoredDocument with its labels, and applies
	// SearchQuery.Predicate, for example with CompilePredicate. Without it, a Searcher gets no query with a predicate.
	DocumentProperties = cluster.CapabilityDocumentProperties
	// NamedVectors says that a Searcher stores the rows for which DecodeDocumentRow gives a VectorName, and applies
	// SearchQuery.VectorName. Without it, a Searcher gets no query with that field.
	NamedVectors = cluster.CapabilityNamedVectors
	// OwnDocuments says that a Searcher stores the rows for which DecodeDocumentRow gives an OwnerID, answers lookups and
	// scans of them, and leaves them out of every search and its counts. A gateway ranks them.
	OwnDocuments = cluster.CapabilityOwnDocuments
	// ApproximateSearch stands for a recall and keywords in the schema. An adapter always lacks it, because every replica
	// must rank with the same code, so it belongs in missing_capabilities and in the arguments of conformance.Run.
	ApproximateSearch = cluster.CapabilityApproximateSearch
	// Erasure needs nothing from a Backend. Only a replica that does not use package server can lack it.
	Erasure = cluster.CapabilityErasure
)

// CapabilityLister is the optional method of a Backend that has capabilities.
//
// A Searcher interprets its values, so it must never receive one that it does not understand. The cluster file lists
// the capabilities that it lacks in stores.document.missing_capabilities, and the outbox then refuses the events
// that need them. A host does not start if that list is incomplete. The other stores hold any value as it is.
type CapabilityLister interface {
	// ListCapabilities returns the same list at every call.
	ListCapabilities() []Capability
}

// HasCapability reports whether backend lists capability.
func HasCapability(backend Backend, capability Capability) bool {
	lister, isLister := backend.(CapabilityLister)
	return isLister && slices.Contains(lister.ListCapabilities(), capability)
}

// MarkPrefix begins the value of an invalid item, and no other value.
const MarkPrefix = storewire.MarkPrefix

// IsMark reports whether the value of a put is the mark of an invalid item. A lookup returns it like any other value.
func IsMark(value []byte) bool { return storewire.IsMark(value) }

// DocumentRow identifies a row of the document store.
type DocumentRow = storewire.DocumentRow

// DecodeDocumentRow returns what the key and subkey of a mutation of the document store stand for.
func DecodeDocumentRow(key, subkey []byte) DocumentRow {
	return storewire.DecodeDocumentRow(key, subkey)
}
