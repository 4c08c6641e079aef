package conformance

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/store/storetest"
)

func testReadsEveryGeneration(s *suite) {
	s.startWithData(40)
	// The two halves of a generation come from different outbox sets, and the later write wins.
	s.AppendLive(s.NewPut("order", "a", "first"), s.NewPut("order", "a", "second"))
	s.AppendLive(s.NewPut("order", "a", "third"), s.NewDelete("order", "a"))
	head := s.AppendLive(s.NewDelete("order", "a"), s.NewPut("order", "a", ""))
	s.WaitForDurable(s.name, head)
	s.reader.RequireCorrect(1, head)
}

func testRefusesUnreadableGeneration(s *suite) {
	head, _ := s.startWithData(20)
	const floor = 10
	s.SetFloor(floor)
	s.WaitForFloor(s.name, floor)
	outcomes, err := s.reader.CheckRequest(s.BuildRequest(floor, floor-1, head+1, head, head+1000))
	require.NoError(s.t, err)
	require.Equal(s.t, storetest.Outcomes{
		floor - 1: {apierror.LeaseExpired: true}, floor: {"": true}, head: {"": true},
		head + 1: {apierror.StoreLagging: true}, head + 1000: {apierror.StoreLagging: true},
	}, outcomes)

	response, err := s.reader.SendRequest(&genpinv1.StoreReadRequest{Id: 7})
	require.NoError(s.t, err)
	expected := &genpinv1.StoreReadResponse{Id: 7, DurableGeneration: head, Store: s.Store, HistoryId: s.GetReport(s.name).HistoryId}
	require.True(s.t, proto.Equal(expected, response), "the response is {%v}", response)

	// A gateway cannot check results whose response leaves these fields unset.
	response, err = s.reader.SendRequest(s.BuildRequest(head))
	require.NoError(s.t, err)
	require.Equal(s.t, expected.Store, response.Store, "store of a response with results")
	require.Equal(s.t, expected.HistoryId, response.HistoryId, "history_id of a response with results")
}

func testPaginatesLargeScan(s *suite) {
	if s.Store == genpinv1.Store_STORE_DOCUMENT {
		s.t.Skip("documents have no subkeys")
	}
	const rowCount = 150
	s.startWithData(1)
	var mutations []*genpinv1.Mutation
	for index := range rowCount {
		mutations = append(mutations, s.NewPut("large", fmt.Sprintf("row%04d", index), strings.Repeat(fmt.Sprintf("%04d", index), 2500)))
	}
	head := s.AppendLive(mutations...)
	s.WaitForDurable(s.name, head)

	lookup := &genpinv1.Lookup{Generation: head, Key: []byte("large"), ScanLimit: 120}
	var rows []*genpinv1.Row
	for hasMore := true; hasMore; {
		response, err := s.reader.SendRequest(&genpinv1.StoreReadRequest{Lookups: []*genpinv1.Lookup{lookup}})
		require.NoError(s.t, err)
		result := response.Lookups[0]
		require.Nil(s.t, result.Error)
		require.NotEmpty(s.t, result.Rows)
		require.LessOrEqual(s.t, len(result.Rows), int(lookup.ScanLimit))
		rows, hasMore = append(rows, result.Rows...), result.HasMore
		require.LessOrEqual(s.t, len(rows), rowCount)
		lookup.ScanAfter = rows[len(rows)-1].Subkey
	}
	require.Len(s.t, rows, rowCount)
	for index, row := range rows {
		expected := &genpinv1.Row{Subkey: mutations[index].Subkey, Value: mutations[index].Value, WrittenGeneration: head}
		require.True(s.t, proto.Equal(expected, row), "row %d has subkey %q or another value", index, row.Subkey)
	}
}

func testAnswersPipelinedBatches(s *suite) {
	const batchCount = 50
	head, _ := s.startWithData(10)
	stream, err := s.reader.Client.Read(s.t.Context(), grpc.WaitForReady(true))
	require.NoError(s.t, err)
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for id := range uint64(batchCount) {
			// Every second batch is for a generation that does not exist yet.
			lookup := &genpinv1.Lookup{Generation: head + id%2, Key: []byte("key1"), ScanLimit: 10}
			assert.NoError(s.t, stream.Send(&genpinv1.StoreReadRequest{Id: id, Lookups: []*genpinv1.Lookup{lookup}}))
		}
	})
	isAnswered := map[uint64]bool{}
	for range batchCount {
		response, err := stream.Recv()
		require.NoError(s.t, err)
		require.Less(s.t, response.Id, uint64(batchCount))
		require.Equal(s.t, response.Id%2 == 1, response.Lookups[0].Error != nil, "response %d is {%v}", response.Id, response)
		isAnswered[response.Id] = true
	}
	require.Len(s.t, isAnswered, batchCount)
}

func testServesSchema(s *suite) {
	_, stop := s.startWithData(1)
	expected := storetest.NewSchema(3)
	changeSchema := func(control *genpinv1.StoreControl, generation uint64) {
		expected = proto.CloneOf(expected)
		expected.ChangeGenerations = append(expected.ChangeGenerations, generation)
		control.Schema = expected
	}
	firstChange := s.AppendGeneration(storetest.Generation{ChangeControl: changeSchema})
	unchanged := s.AppendLive()
	head := s.AppendGeneration(storetest.Generation{ChangeControl: changeSchema})
	requireSchema := func() {
		s.WaitForDurable(s.name, head)
		historyID := s.GetReport(s.name).HistoryId
		getSchema := func(generation, historyID uint64) (*genpinv1.Schema, error) {
			request := &genpinv1.GetSchemaRequest{Generation: generation, HistoryId: historyID}
			return s.reader.Client.GetSchema(s.t.Context(), request, grpc.WaitForReady(true))
		}
		actual, err := getSchema(firstChange, historyID)
		require.NoError(s.t, err)
		require.True(s.t, proto.Equal(expected, actual), "the schema is {%v}", actual)
		_, err = getSchema(head+1, historyID)
		require.Error(s.t, err, "GetSchema for a generation that the replica lacks")
		_, err = getSchema(head, historyID+1)
		require.Error(s.t, err, "GetSchema for another history")

		response, err := s.reader.SendRequest(s.BuildRequest(firstChange-1, unchanged, head, unchanged))
		require.NoError(s.t, err)
		schemaGenerations := map[uint64]uint64{}
		for _, reported := range response.Schemas {
			if reported.SchemaGeneration != 0 {
				schemaGenerations[reported.Generation] = reported.SchemaGeneration
			}
		}
		require.Equal(s.t, map[uint64]uint64{unchanged: firstChange, head: head}, schemaGenerations, "StoreReadResponse.schemas")
	}
	requireSchema()
	stop()
	s.startReplica(s.name)
	requireSchema()
}

// testReadsDuringCollection reads at a floor that keeps rising. A read may fail, but must not be wrong.
func testReadsDuringCollection(s *suite) {
	s.startWithData(1)
	var floor, correctCount atomic.Uint64
	var isDone atomic.Bool
	var reading sync.WaitGroup
	floor.Store(1)
	for range 2 {
		reading.Go(func() {
			for !isDone.Load() {
				generation := max(floor.Load(), 6) - 5
				outcomes, err := s.reader.CheckRequest(s.BuildRequest(generation, generation+5))
				if !assert.NoError(s.t, err) {
					return
				}
				if outcomes[generation+5][""] {
					correctCount.Add(1)
				}
			}
		})
	}
	defer reading.Wait()
	defer isDone.Store(true)
	for range 8 {
		head := s.AppendRandom(5)
		s.WaitForDurable(s.name, head)
		floor.Store(head)
		s.SetFloor(head)
		s.WaitForFloor(s.name, head)
	}
	s.WaitUntil("a concurrent read succeeds", func() bool { return correctCount.Load() > 0 })
	s.reader.RequireOutcome(floor.Load(), "")
}

// testRefusesInvalidSearch sends a vector of the wrong dimension, or to another store any search.
func testRefusesInvalidSearch(s *suite) {
	head, _ := s.startWithData(5)
	request := s.BuildRequest(head)
	request.Searches = append(request.Searches, &genpinv1.SearchQuery{Generation: head, K: 1, Vector: make([]float32, storetest.Dimension+1)})
	response, err := s.reader.SendRequest(request)
	require.NoError(s.t, err)
	require.Nil(s.t, response.Lookups[0].Error)
	for index, result := range response.Searches {
		if index < len(request.Searches)-1 {
			require.Nil(s.t, result.Error)
		} else {
			require.EqualValues(s.t, apierror.InvalidArgument, result.Error.GetReason())
		}
	}
}
