package conformance

import (
	"github.com/bilmora/genpin/storekit"
)

func testAppliesPredicates(s *suite) {
	s.skipUnlessDocumentCapability(storekit.DocumentProperties)
	s.EnableDocumentProperties()
	s.requireCorrectAcrossRestart()
}
