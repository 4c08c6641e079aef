package conformance

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

func testSearchesNamedVectors(s *suite) {
	s.skipUnlessDocumentCapability(storekit.NamedVectors)
	s.EnableNamedVector()
	if s.hasCapability(storekit.DocumentProperties) {
		s.EnableDocumentProperties()
	}
	if s.hasCapability(storekit.DocumentsWithoutVector) {
		s.EnableDocumentsWithoutVector()
	}
	s.followDocumentRows()
}

func testHoldsOwnDocuments(s *suite) {
	s.skipUnlessDocumentCapability(storekit.OwnDocuments)
	s.EnableOwnDocuments()
	if s.hasCapability(storekit.NamedVectors) {
		s.EnableNamedVector()
	}
	s.followDocumentRows()
}

func (s *suite) hasCapability(capability storekit.Capability) bool {
	return !slices.Contains(s.missingCapabilities, capability)
}

func (s *suite) skipUnlessDocumentCapability(capability storekit.Capability) {
	if s.Store != genpinv1.Store_STORE_DOCUMENT || !s.hasCapability(capability) {
		s.t.Skip("the replica lacks the capability", capability)
	}
}

// followDocumentRows checks random rows after a backfill, a restart and a transfer to another replica.
func (s *suite) followDocumentRows() {
	if s.hasCapability(storekit.InvalidItems) {
		s.EnableMarks()
	}
	floor, stop := s.startWithData(20)
	s.SetBackfillOpen(true)
	s.AppendRandom(20)
	s.requireHistory(floor, stop, s.SetBackfillOpen(false))
}
