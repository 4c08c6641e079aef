package checker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/history"
)

// step is a call with its messages in the protobuf text format. It takes half a second.
type step struct {
	name              string
	second            int
	method            history.Method
	request, response string
	failure           *history.Error
}

const (
	oldFeatures = `features {name: "billing" written_generation: 2 values {fields {key: "amount" value {number_value: 1}}}}`
	newFeatures = `features {name: "billing" written_generation: 3 values {fields {key: "amount" value {number_value: 2}}}}`
	walkStart   = `start {id: "ann" written_generation: 2}`
	phoneStep   = `steps {hop: 1 source_id: "ann" edge_written_generation: 2
		target {id: "phone" written_generation: 2 properties {fields {key: "model" value {number_value: 7}}}}}`
	routerStep = `steps {hop: 1 source_id: "ann" edge_written_generation: 3 target {id: "router" written_generation: 3}}`
	// The reverse walk from the router.
	routerStart = `start {id: "router" written_generation: 3}`
	ownerStep   = `steps {hop: 1 source_id: "router" edge_written_generation: 3 target {id: "ann" written_generation: 2}}`
	documentA   = `documents {id: "a" written_generation: 2 score: 2 labels: "model=7"}`
	documentB   = `documents {id: "b" written_generation: 2 score: 2 labels: "model=8"}`
	documentC   = `documents {id: "c" written_generation: 2 score: 1 labels: "model=7"}`
	ownB        = `documents {id: "b" owner_id: "ann" written_generation: 2 score: 2 text: "summary"}`
	// The results of a search of the named vector.
	namedOwnB = `documents {id: "b" owner_id: "ann" written_generation: 2 score: 1 text: "summary"}`
	namedA    = `documents {id: "a" written_generation: 2 labels: "model=7"}`
	fetchedC  = `documents {id: "c" written_generation: 2 labels: "model=7"}`

	numberKey   = `{name: "number" value: "555"}`
	oldKey      = `keys {name: "number" value: "555" entity_id: "ann" written_generation: 2}`
	newKey      = `keys {name: "number" value: "555" entity_id: "router" written_generation: 3}`
	annFeatures = `features {entity_id: "ann" name: "billing" written_generation: 2 values {fields {key: "amount" value {number_value: 1}}}}`

	featureQuery = `features {entity_id: "ann"}`
	fullQuery    = featureQuery + ` walk {start_node_id: "ann" edge_types: "owns"} documents {vector: [1, 0] k: 2}`
	oldContents  = oldFeatures + ` walk {` + walkStart + phoneStep + `}` + documentA + documentB
	newContents  = newFeatures + ` walk {` + walkStart + phoneStep + routerStep + `}` + documentB + documentC

	firstRequest = `stream: "s" epoch: 1 first_sequence: 1 source_checkpoint: "1" transactions {
		events {put_node {id: "marker-1"}}
		events {put_features {entity_id: "ann" group: "billing" values {fields {key: "amount" value {number_value: 1}}}}}
		events {put_node {id: "ann"}}
		events {put_key {name: "number" value: "555" entity_id: "ann"}}
		events {put_node {id: "phone" properties {fields {key: "model" value {number_value: 7}}}}}
		events {put_edge {source_id: "ann" type: "owns" target_id: "phone"}}
		events {put_edge {source_id: "ann" type: "owns" target_id: "hidden"}}
		events {put_own_document {owner_id: "ann" document {id: "b" text: "summary" vector: [2, 0]}}}
		events {put_vector {id: "b" owner_id: "ann" name: "second" vector: [0, 4] text: "summary"}}
		events {put_vector {id: "a" name: "second" vector: [4, 0] text: ""}}
		events {put_vector {id: "c" name: "second" vector: [0, 4] text: "an earlier text"}}
		events {put_document {id: "a" labels: "model=7" vector: [2, 0]}}
		events {put_document {id: "b" labels: "model=8" vector: [2, 1]}}
		events {put_document {id: "c" labels: "model=7" vector: [1, 0]}}}`
	secondRequest = `stream: "s" epoch: 1 first_sequence: 2 source_checkpoint: "2" transactions {
		events {put_node {id: "marker-2"}}
		events {put_features {entity_id: "ann" group: "billing" values {fields {key: "amount" value {number_value: 2}}}}}
		events {put_node {id: "router"}}
		events {put_key {name: "number" value: "555" entity_id: "router"}}
		events {put_edge {source_id: "ann" type: "owns" target_id: "router"}}
		events {retract_document {id: "a"}}}`
	stagedStream  = `stream: "staged" epoch: 1 first_sequence: 1 `
	backfillState = `store: STORE_GRAPH begin_generation: 2 `
	finalState    = backfillState + `next_sequence: 2 end_generation: 7`
	chunkRequest  = backfillState + `sequence: 1 live_stream: "s" source_checkpoint: "2"
		events {put_node {id: "marker-6"}} events {put_node {id: "router" type: "outdated"}}`
)

func formatMetadata(generation int) string {
	return fmt.Sprintf(`generation: %[1]d session_token: "session-%[1]d" lease_token: "lease-%[1]d" `, generation)
}

func buildRead(name string, second int, request string, generation int, contents string) step {
	return step{name, second, history.GetContext, request, formatMetadata(generation) + `lease_duration {seconds: 60} ` + contents, nil}
}

// buildMarkerScan finds a marker at writtenGeneration, or not at all if that is 0.
func buildMarkerScan(number, writtenGeneration int) step {
	contents := ""
	if writtenGeneration != 0 {
		contents = fmt.Sprintf(`walk {start {id: "marker-%d" written_generation: %d}}`, number, writtenGeneration)
	}
	return buildRead(fmt.Sprint("scan ", number), 100, fmt.Sprintf(`walk {start_node_id: "marker-%d"}`, number), 20, contents)
}

// buildValidSteps returns a history that keeps every promise.
func buildValidSteps() []step {
	return []step{
		{"open", 0, history.OpenStream, `stream: "s"`, `stream: "s" epoch: 1 next_sequence: 1`, nil},
		{"first append", 1, history.Append, firstRequest, `partition: 1 offset: 10 generation: 2 session_token: "session-2"`, nil},
		{"closed read", 1, history.GetContext, featureQuery, "", &history.Error{Code: codes.FailedPrecondition, Reason: "CLUSTER_CLOSED"}},
		{"open cluster", 1, history.OpenCluster, "", `generation: 2`, nil},
		buildRead("old read", 2, fullQuery, 2, oldContents),
		buildRead("filtered search", 2, `walk {start_node_id: "ann" edge_types: "owns"}
			documents {vector: [1, 0] filters {name: "model" from_walk {hop: 1 property: "model"}}}`, 2, `walk {`+walkStart+phoneStep+`}`+documentA+documentC),
		buildRead("hop filter", 2, `walk {start_node_id: "ann" edge_types: "owns"
			filters {hop: 1 node {property: "model" operator: OPERATOR_LESS_THAN type: VALUE_TYPE_NUMBER values: "7"}}}`, 2, `walk {`+walkStart+`}`),
		buildRead("document predicate", 2, `walk {start_node_id: "ann" edge_types: "owns"} documents {vector: [1, 0]
			predicate {none_of {label: "model" operator: OPERATOR_EQUAL from_walk {hop: 1 property: "model"}}}}`, 2, `walk {`+walkStart+phoneStep+`}`+documentB),
		buildRead("read by key", 2, `features {entities {key `+numberKey+`} entities {walk_hop: 1}} walk {start_key `+numberKey+` edge_types: "owns"}`,
			2, oldKey+annFeatures+` walk {`+walkStart+phoneStep+`}`),
		buildRead("own search", 2, `documents {vector: [1, 0] k: 3 owner_id: "ann"}`, 2, documentA+ownB+documentB),
		buildRead("named search", 2, `documents {vector: [0, 1] vector_name: "second" owner_id: "ann"}`, 2, namedOwnB+namedA+` missing_vector_count: 2`),
		buildRead("fetch", 2, `documents {ids: ["c", "absent"] owner_id: "ann"}`, 2, fetchedC),
		{"begin", 2, history.BeginBackfill, `store: STORE_GRAPH`, backfillState + `next_sequence: 1`, nil},
		{"second append", 3, history.Append, secondRequest, `partition: 1 offset: 11 generation: 3 session_token: "session-3"`, nil},
		{"retry", 4, history.Append, secondRequest, `partition: 1 offset: 11 generation: 3 session_token: "session-3" duplicate: true`, nil},
		buildRead("session read", 5, fullQuery+` session_token: "session-3"`, 3, newContents),
		buildRead("new read", 6, featureQuery, 3, newFeatures),
		buildRead("moved key", 6, `features {entities {key `+numberKey+`}}`, 3, newKey),
		buildRead("reverse hop", 6, `walk {start_node_id: "router" edge_types: "owns" reverse_hops: 1}`, 3, `walk {`+routerStart+ownerStep+`}`),
		buildRead("later reverse hop", 8, `walk {start_node_id: "ann" edge_types: "owns" reverse_hops: 1}`, 3, `walk {`+walkStart+`}`),
		buildRead("first page", 6, `walk {start_node_id: "ann" edge_types: "owns" page_size: 1}`, 3, `walk {`+walkStart+phoneStep+` next_page_token: "page"}`),
		buildRead("second page", 7, `walk {start_node_id: "ann" edge_types: "owns" page_size: 1 page_token: "page"}`, 3, `walk {`+walkStart+routerStep+`}`),
		{"bounded read", 8, history.GetContext, featureQuery + ` max_staleness {seconds: 10}`, formatMetadata(2) + `staleness {seconds: 5} ` + oldFeatures, nil},
		{"store error", 8, history.GetContext, featureQuery, "", &history.Error{Code: codes.Unavailable, Reason: "STORE_UNAVAILABLE", Metadata: map[string]string{"store": "feature", "shard": "0"}}},
		{"first announcement", 8, history.WatchGenerations, "", `generation: 2`, nil},
		{"second announcement", 8, history.WatchGenerations, "", `generation: 3`, nil},
		{"checkpoint", 8, history.Append, `stream: "s" epoch: 1 first_sequence: 3 source_checkpoint: "2a"`, `generation: 3 session_token: "session-3"`, nil},
		{"reopen", 9, history.OpenStream, `stream: "s"`, `stream: "s" epoch: 2 next_sequence: 3 source_checkpoint: "2a"`, nil},
		{"fenced append", 10, history.Append, `stream: "s" epoch: 1 first_sequence: 3 transactions {events {put_node {id: "marker-3"}}}`, "", &history.Error{Code: codes.Aborted, Reason: "STREAM_FENCED"}},
		{"other partition", 11, history.Append, `transactions {events {put_node {id: "marker-4"}}}`, `partition: 0 offset: 5 generation: 4 session_token: "session-4"`, nil},
		{"unknown outcome", 12, history.Append, `transactions {events {put_node {id: "marker-5"}}}`, "", &history.Error{Code: codes.DeadlineExceeded}},
		{"chunk", 13, history.StageBackfillChunk, chunkRequest, backfillState + `next_sequence: 2`, nil},
		{"end", 14, history.EndBackfill, backfillState, finalState, nil},
		buildRead("read after backfill", 15, fullQuery, 7, newContents),
		{"next begin", 16, history.BeginBackfill, `store: STORE_GRAPH`, `store: STORE_GRAPH begin_generation: 8 next_sequence: 1`, nil},
		{"repeated end", 17, history.EndBackfill, backfillState, finalState, nil},
		{"repeated chunk", 18, history.StageBackfillChunk, chunkRequest, finalState, nil},
		{"first part", 20, history.Append, stagedStream + `part {number: 1 events {put_node {id: "marker-7"}}}`, "", nil},
		{"second part", 21, history.Append, stagedStream + `part {number: 2 events {put_node {id: "staged"}}}`, "", nil},
		{"commit", 22, history.Append, stagedStream + `part {number: 3 commit: true} source_checkpoint: "marker-7"`, `offset: 20 generation: 12`, nil},
		{"abandoned part", 23, history.Append, `stream: "staged" epoch: 1 first_sequence: 2 part {number: 1 events {put_node {id: "marker-8"}}}`, "", nil},
		buildRead("staged read", 24, `walk {start_node_id: "staged"}`, 12, `walk {start {id: "staged" written_generation: 11}}`),
		{"source commit", 25, history.SourceCommit, `events {put_node {id: "marker-9"}}`, "", nil},
		{"lagging read", 29, history.Probe, featureQuery, formatMetadata(12) + `lease_duration {seconds: 60} staleness {seconds: 4} ` + newFeatures, nil},
		{"open source", 24, history.OpenStream, `stream: "crm" follows_source: true max_source_lag {seconds: 2}`, `stream: "crm" epoch: 1 next_sequence: 1`, nil},
		{"source marker", 24, history.CreateSourceMarker, "", `marker: 12`, nil},
		{"marker report", 24, history.Append, `stream: "crm" epoch: 1 first_sequence: 1 source_marker: 12`, `generation: 12`, nil},
		{"fresh append", 29, history.Append, `transactions {events {put_node {id: "marker-10"}}}`, `offset: 21 generation: 13`, nil},
		{"source error", 30, history.GetContext, featureQuery, "", &history.Error{Code: codes.FailedPrecondition, Reason: "SOURCE_LAGGING", Metadata: map[string]string{"stream": "crm"}}},
		{"tolerant read", 30, history.GetContext, featureQuery + ` max_staleness {seconds: 9}`, formatMetadata(13) + `lease_duration {seconds: 60} staleness {seconds: 6} ` + newFeatures, nil},
		{"tolerant lease", 31, history.GetContext, featureQuery + ` lease_token: "lease-13"`, formatMetadata(13) + newFeatures, nil},
		{"source append", 32, history.Append, `stream: "crm" epoch: 1 first_sequence: 1 transactions {events {put_node {id: "marker-9"}}}`, `offset: 22 generation: 14`, nil},
		{"lease read", 61, history.GetContext, fullQuery + ` lease_token: "lease-2"`, formatMetadata(2) + oldContents, nil},
		{"expired lease", 63, history.GetContext, fullQuery + ` lease_token: "lease-2"`, "", &history.Error{Code: codes.FailedPrecondition, Reason: "LEASE_EXPIRED"}},
		buildMarkerScan(1, 2), buildMarkerScan(2, 3), buildMarkerScan(3, 0), buildMarkerScan(4, 4), buildMarkerScan(5, 5), buildMarkerScan(6, 6),
		buildMarkerScan(7, 10), buildMarkerScan(8, 0), buildMarkerScan(9, 14), buildMarkerScan(10, 13),
		buildRead("restored read", 200, fullQuery, 1<<32, oldContents),
		{"restored stream", 200, history.GetStream, `stream: "s"`, `stream: "s" next_sequence: 2 source_checkpoint: "1"`, nil},
		{"restored lease", 200, history.GetContext, featureQuery + ` lease_token: "lease-2"`, oldFeatures, &history.Error{Code: codes.InvalidArgument}},
		{"restored epoch", 200, history.Append, `stream: "s" epoch: 1`, "", &history.Error{Code: codes.Aborted}},
	}
}

var messageTypes = map[history.Method][2]proto.Message{
	history.Append:             {&genpinv1.AppendRequest{}, &genpinv1.AppendResponse{}},
	history.OpenStream:         {&genpinv1.OpenStreamRequest{}, &genpinv1.StreamState{}},
	history.GetStream:          {&genpinv1.GetStreamRequest{}, &genpinv1.StreamState{}},
	history.BeginBackfill:      {&genpinv1.BeginBackfillRequest{}, &genpinv1.BackfillState{}},
	history.StageBackfillChunk: {&genpinv1.BackfillChunk{}, &genpinv1.BackfillState{}},
	history.EndBackfill:        {&genpinv1.EndBackfillRequest{}, &genpinv1.BackfillState{}},
	history.OpenCluster:        {&genpinv1.OpenClusterRequest{}, &genpinv1.OpenClusterResponse{}},
	history.GetContext:         {&genpinv1.GetContextRequest{}, &genpinv1.GetContextResponse{}},
	history.Probe:              {&genpinv1.GetContextRequest{}, &genpinv1.GetContextResponse{}},
	history.CreateSourceMarker: {&genpinv1.CreateSourceMarkerRequest{}, &genpinv1.CreateSourceMarkerResponse{}},
	history.SourceCommit:       {&genpinv1.Transaction{}, &genpinv1.AppendResponse{}},
	history.WatchGenerations:   {&genpinv1.WatchGenerationsRequest{}, &genpinv1.WatchGenerationsResponse{}},
}

func buildHistory(t *testing.T, steps []step) *history.History {
	t.Helper()
	recorded := &history.History{Header: history.Header{Metric: genpinv1.Metric_METRIC_INNER_PRODUCT, LeaseTTL: time.Minute, IsInitialLoad: true}, IsComplete: true, RestoredGeneration: 2}
	for _, s := range steps {
		var messages [2]proto.Message
		for index, text := range []string{s.request, s.response} {
			messages[index] = proto.Clone(messageTypes[s.method][index])
			if err := prototext.Unmarshal([]byte(text), messages[index]); err != nil {
				t.Fatalf("step %q: %v", s.name, err)
			}
		}
		sent := time.Duration(s.second) * time.Second
		call, err := history.NewCall(s.method, "node", sent, sent+time.Second/2, messages[0], messages[1], s.failure)
		if err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(s.name, "restored") {
			recorded.RestoredCalls = append(recorded.RestoredCalls, call)
		} else {
			recorded.Calls = append(recorded.Calls, call)
		}
	}
	return recorded
}

func checkHistory(t *testing.T, recorded *history.History) *checker.Report {
	t.Helper()
	report, err := checker.Check(recorded)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func findStep(t *testing.T, steps []step, name string) *step {
	t.Helper()
	index := slices.IndexFunc(steps, func(s step) bool { return s.name == name })
	if index < 0 {
		t.Fatalf("no step has the name %q", name)
	}
	return &steps[index]
}
