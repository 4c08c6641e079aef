package conformance

import (
	"github.com/bilmora/genpin/storekit"
)

func testAppliesPredicates(s *suite) {
	s.skipUnlessDocumentCapability(storekit.DocumentProperties)
	s.EnableDocumentProperties()
	head, stop := s.startWithData(40)
	s.reader.RequireCorrect(1, head)
	stop()
	s.startReplica(s.name)
	head = s.AppendRandom(10)
	s.WaitForDurable(s.name, head)
	s.reader.RequireCorrect(1, head)
}
