package conformance

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

func testAppliesPredicates(s *suite) {
	if s.Store != genpinv1.Store_STORE_DOCUMENT || slices.Contains(s.missingCapabilities, storekit.DocumentProperties) {
		s.t.Skip("the replica lacks the capability", storekit.DocumentProperties)
	}
	s.EnableDocumentProperties()
	head, stop := s.startWithData(40)
	s.reader.RequireCorrect(1, head)
	stop()
	s.startReplica(s.name)
	head = s.AppendRandom(10)
	s.WaitForDurable(s.name, head)
	s.reader.RequireCorrect(1, head)
}
