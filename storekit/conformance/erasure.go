package conformance

import (
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/storetest"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

func testErasesEntity(s *suite) {
	if !s.hasCapability(storekit.Erasure) {
		s.t.Skip("the replica lacks the capability", storekit.Erasure)
	}
	key := []byte("ann")
	puts := []*genpinv1.Mutation{s.NewPut("ann", "profile", "erased"), s.NewPut("bob", "profile", "kept")}
	switch s.Store {
	case genpinv1.Store_STORE_GRAPH:
		encodeEntity := func(id string) string {
			encoded, err := (&genpinv1.Node{Id: id}).MarshalVT()
			require.NoError(s.t, err)
			return string(encoded)
		}
		puts = []*genpinv1.Mutation{
			s.NewPut("ann", "", "erased"), s.NewPut("ann", "knows\x00bob", "erased"), s.NewPut("bob", "knows\x00ann", "erased"),
			s.NewPut("555", "\x00phone", encodeEntity("ann")), s.NewPut("ann", "\x00alias", encodeEntity("bob")),
		}
	case genpinv1.Store_STORE_DOCUMENT:
		s.skipUnlessDocumentCapability(storekit.OwnDocuments)
		row := storekit.DocumentRow{OwnerID: "ann", ID: "note"}
		key = row.AppendKey(nil)
		puts[0].Key = key
		puts[0].Subkey = row.AppendSubkey(nil)
	}
	floor, _ := s.startWithData(5)
	erasure := &genpinv1.Mutation{Key: key, Subkey: []byte(storewire.ErasureSubkey), Delete: true}
	s.AppendLive(puts...)
	s.AppendLive(erasure)
	s.AppendLive(append(puts, erasure, puts[0])...)
	round := s.AppendGeneration(storetest.Generation{
		ChangeControl: func(control *genpinv1.StoreControl, generation uint64) { control.ErasureGeneration = generation },
	})
	s.WaitForDurable(s.name, round)
	s.reader.RequireCorrect(floor, round)

	require.Zero(s.t, s.GetReport(s.name).ErasedGeneration)
	s.SetFloor(round)
	s.WaitForReport(s.name, "has erased", func(report *genpinv1.ReplicaReport) bool { return report.ErasedGeneration >= round })
}
