package cluster

import (
	"fmt"
	"slices"
)

// Capability is an optional part of the store protocol. Package storekit says what each requires of an adapter.
type Capability string

// The capabilities. The built-in engines have all of them.
const (
	CapabilityInvalidItems           Capability = "invalid_items"
	CapabilityDocumentsWithoutVector Capability = "documents_without_vector"
	CapabilityDocumentProperties     Capability = "document_properties"
	CapabilityNamedVectors           Capability = "named_vectors"
	CapabilityOwnDocuments           Capability = "own_documents"
	// CapabilityApproximateSearch is not available to adapters: every replica must rank with the same code.
	CapabilityApproximateSearch Capability = "approximate_search"
	// CapabilityErasure is part of the host, so only an adapter that speaks the store protocol itself can lack it.
	CapabilityErasure Capability = "erasure"
)

// Capabilities lists every capability of a backend.
var Capabilities = []Capability{
	CapabilityInvalidItems, CapabilityDocumentsWithoutVector, CapabilityDocumentProperties,
	CapabilityNamedVectors, CapabilityOwnDocuments, CapabilityApproximateSearch,
}

// FindStoreWithoutErasure returns a store whose missing_capabilities has CapabilityErasure, or "".
func (c *Config) FindStoreWithoutErasure() StoreKind {
	for _, kind := range StoreKinds {
		if slices.Contains(c.GetStore(kind).MissingCapabilities, CapabilityErasure) {
			return kind
		}
	}
	return ""
}

func validateMissingCapabilities(kind StoreKind, missing []Capability) error {
	for _, capability := range missing {
		switch {
		case capability == CapabilityErasure:
		case kind != StoreDocument:
			return fmt.Errorf("stores.%s.missing_capabilities must be empty or [%s], because every %[1]s store can hold any value",
				kind, CapabilityErasure)
		case !slices.Contains(Capabilities, capability):
			return fmt.Errorf("stores.%s.missing_capabilities has %q, expected any of %q or %q",
				kind, capability, Capabilities, CapabilityErasure)
		}
	}
	return nil
}
