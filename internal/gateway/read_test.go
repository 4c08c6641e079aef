package gateway

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tracecollector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/token"
)

// parseJSON decodes the JSON form of a message.
func parseJSON[T any, P interface {
	*T
	proto.Message
}](format string, arguments ...any) P {
	message := P(new(T))
	if err := protojson.Unmarshal(fmt.Appendf(nil, format, arguments...), message); err != nil {
		panic(err)
	}
	return message
}

var (
	parseEvent   = parseJSON[genpinv1.Event]
	parseRequest = parseJSON[genpinv1.GetContextRequest]
)

// newRoundEvents rewrites every row: a customer with two contracts of two devices each, and eight documents.
func newRoundEvents(round int) []*genpinv1.Event {
	events := []*genpinv1.Event{
		parseEvent(`{"put_features": {"entity_id": "ann", "group": "usage", "values": {"round": %d}}}`, round),
		parseEvent(`{"put_features": {"entity_id": "ann", "group": "billing", "values": {"round": %d}}}`, round),
		parseEvent(`{"put_node": {"id": "ann", "type": "customer"}}`),
	}
	for i := range 4 {
		events = append(events,
			parseEvent(`{"put_node": {"id": "c%d", "type": "contract"}}`, i/2),
			parseEvent(`{"put_edge": {"source_id": "ann", "type": "has", "target_id": "c%d", "properties": {"round": %d}}}`, i/2, round),
			parseEvent(`{"put_node": {"id": "d%d", "type": "device", "properties": {"model": %d}}}`, i, i),
			parseEvent(`{"put_edge": {"source_id": "c%d", "type": "covers", "target_id": "d%d"}}`, i/2, i))
	}
	for i := range 8 {
		events = append(events, parseEvent(`{"put_document": {"id": "doc%d", "text": "round %d", "labels": ["model=%d"], "vector": [%d, 1]}}`, i, round, i, i/2))
	}
	return events
}

func newFullRequest() *genpinv1.GetContextRequest {
	return parseRequest(`{"features": {"entity_id": "ann"}, "walk": {"start_node_id": "ann", "edge_types": ["has", "covers"]},
		"documents": {"vector": [1, 0], "k": 3, "filters": [{"name": "model", "from_walk": {"hop": 2, "property": "model"}}]}}`)
}

// checkFullResponse checks an answer to newFullRequest, if every generation has rewritten every row.
func checkFullResponse(response *genpinv1.GetContextResponse) error {
	var parts []string
	add := func(id string, generation uint64) { parts = append(parts, fmt.Sprint(id, "@", generation)) }
	for _, group := range response.Features {
		add(group.Name, group.WrittenGeneration)
	}
	for _, step := range response.Walk.GetSteps() {
		add(step.Target.Id, min(step.EdgeWrittenGeneration, step.Target.WrittenGeneration))
	}
	for _, document := range response.Documents {
		add(document.Id, document.WrittenGeneration)
	}
	expected := strings.ReplaceAll("billing@ usage@ c0@ d0@ d1@ c1@ d2@ d3@ doc2@ doc3@ doc0@", "@", fmt.Sprint("@", response.Generation))
	if actual := strings.Join(parts, " "); actual != expected {
		return fmt.Errorf("got %q, expected %q", actual, expected)
	}
	return nil
}

func listDocumentIDs(response *genpinv1.GetContextResponse) (ids []string) {
	for _, document := range response.Documents {
		ids = append(ids, document.Id)
	}
	return ids
}

func TestResponseHasEveryField(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(5)...)
		request := newFullRequest()
		request.Walk.PageSize, request.Documents.K = 2, 1
		response := f.requireRead(request)
		require.Less(t, response.Staleness.AsDuration(), testTimeout)
		require.NotEmpty(t, response.Walk.NextPageToken)
		expected := parseJSON[genpinv1.GetContextResponse](`{
		"generation": 2, "session_token": %q, "lease_token": %q, "lease_duration": "60s",
		"features": [{"name": "billing", "written_generation": 2, "values": {"round": 5}}, {"name": "usage", "written_generation": 2, "values": {"round": 5}}],
		"walk": {"start": {"id": "ann", "written_generation": 2, "type": "customer"}, "steps": [
			{"hop": 1, "source_id": "ann", "edge_properties": {"round": 5}, "edge_written_generation": 2, "target": {"id": "c0", "written_generation": 2, "type": "contract"}},
			{"hop": 2, "source_id": "c0", "edge_written_generation": 2, "target": {"id": "d0", "written_generation": 2, "type": "device", "properties": {"model": 0}}}]},
		"documents": [{"id": "doc2", "written_generation": 2, "score": 1, "labels": ["model=2"], "text": "round 5"}]}`,
			f.tokens.Encode(token.Session, token.Content{HistoryID: 7, Generation: 2}), f.tokens.Encode(token.Lease, token.Content{HistoryID: 7, Generation: 2}))
		expected.Staleness, expected.Walk.NextPageToken = response.Staleness, response.Walk.NextPageToken
		require.JSONEq(t, protojson.Format(expected), protojson.Format(response))
	})
}

func TestEachPartCanBeReadAlone(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(5)...)
		features := f.requireRead(parseRequest(`{"features": {"entity_id": "ann", "groups": ["usage", "billing", "usage"], "packed": true}}`)).Features
		require.Len(t, features, 2)
		require.Equal(t, "billing", features[0].Name)
		require.Equal(t, []byte{2, 5, 0, 0, 0, 0, 0, 0, 0}, features[0].PackedRow)
		require.Equal(t, []uint64{7, 7}, []uint64{features[0].HistoryId, features[1].HistoryId})
		require.Empty(t, f.requireRead(parseRequest(`{"features": {"entity_id": "nobody"}}`)).Features)

		missing := f.requireRead(parseRequest(`{"walk": {"start_node_id": "nobody", "edge_types": ["has"]},
		"documents": {"vector": [1, 0], "filters": [{"name": "model", "from_walk": {"hop": 1, "property": "model"}}]}}`))
		require.True(t, proto.Equal(&genpinv1.Walk{}, missing.Walk))
		require.Empty(t, missing.Documents)

		ranked := f.requireRead(parseRequest(`{"documents": {"vector": [1, 0], "k": 5, "omit_text": true}}`))
		require.Equal(t, []string{"doc6", "doc7", "doc4", "doc5", "doc2"}, listDocumentIDs(ranked))
		require.Equal(t, []string{"model=6"}, ranked.Documents[0].Labels)
		require.Empty(t, ranked.Documents[0].Text)
		filtered := f.requireRead(parseRequest(`{"documents": {"vector": [1, 0], "filters": [{"name": "model", "values": ["1", "6"]}]}}`))
		require.Equal(t, []string{"doc6", "doc1"}, listDocumentIDs(filtered))
		require.Equal(t, "round 5", filtered.Documents[0].Text)
	})
}

func TestFiltersThatShareAWalkPropertyAreEachApplied(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(append(newRoundEvents(1), parseEvent(`{"put_document": {"id": "both", "labels": ["model=1", "accessory=2"], "vector": [0, 1]}}`))...)
		request := newFullRequest()
		filter := proto.CloneOf(request.Documents.Filters[0])
		filter.Name = "accessory"
		request.Documents.Filters = append(request.Documents.Filters, filter)
		require.Equal(t, []string{"both"}, listDocumentIDs(f.requireRead(request)))
	})
}

func TestFilterWithoutValuesMatchesNoDocument(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		request := newFullRequest()
		require.NotEmpty(t, f.requireRead(request).Documents)
		request.Documents.Filters = append(request.Documents.Filters, &genpinv1.LabelFilter{Name: "model"})
		require.Empty(t, f.requireRead(request).Documents)
		request.Documents.Filters = request.Documents.Filters[1:]
		require.Empty(t, f.requireRead(request).Documents)
	})
}

func TestCachedDocumentsEqualFetchedOnes(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(5)...)
		for range 20 {
			response := f.requireRead(newFullRequest())
			require.NoError(t, checkFullResponse(response))
			require.Equal(t, "round 5", response.Documents[2].Text)
		}
	})
}

func TestPagesAndLeasesStayInTheirGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		generation := f.publish(newRoundEvents(1)...)
		request := newFullRequest()
		request.Walk.PageSize = 4
		first := f.requireRead(request)
		f.publish(parseEvent(`{"delete_node": {"id": "c1"}}`), parseEvent(`{"retract_document": {"id": "doc0"}}`))

		request.Walk.PageToken = first.Walk.NextPageToken
		second := f.requireRead(request)
		require.Equal(t, generation, second.Generation)
		require.Empty(t, second.Walk.NextPageToken)
		require.Nil(t, second.LeaseDuration)
		second.Walk.Steps = append(first.Walk.Steps, second.Walk.Steps...)
		require.NoError(t, checkFullResponse(second), "the filter uses the whole walk on every page")

		leased := newFullRequest()
		require.Equal(t, []string{"doc1"}, listDocumentIDs(f.requireRead(leased)))
		leased.LeaseToken = first.LeaseToken
		require.NoError(t, checkFullResponse(f.requireRead(leased)))

		f.update(func() { f.publication.Floor = generation + 1 })
		f.requireRead(newFullRequest())
		_, err := f.read(leased)
		requireError(t, err, apierror.LeaseExpired, apierror.KeyRequestedGeneration, fmt.Sprint(generation))
		leased.LeaseToken = f.tokens.Encode(token.Lease, token.Content{Generation: f.propose()})
		_, err = f.read(leased)
		requireError(t, err, apierror.GenerationNotPublished)
	})
}

func TestInvalidRequestsNameTheField(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		requireField := func(field string, change func(*genpinv1.GetContextRequest)) {
			t.Helper()
			request := newFullRequest()
			change(request)
			_, err := f.read(request)
			require.Error(t, err, field)
			require.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField], err)
		}
		type request = genpinv1.GetContextRequest
		// The first runs before the gateway has a schema.
		requireField("documents.vector", func(r *request) { r.Documents.Vector = []float32{1} })
		requireField("documents.vector", func(r *request) { r.Documents.Vector = nil })
		requireField("documents.vector[1]", func(r *request) { r.Documents.Vector[1] = float32(math.NaN()) })
		requireField("documents.k", func(r *request) { r.Documents.K = 1001 })
		requireField("documents.filters[0].name", func(r *request) { r.Documents.Filters[0].Name = "a=b" })
		requireField("documents.filters[0].values", func(r *request) { r.Documents.Filters[0].Values = []string{"1"} })
		requireField("documents.filters[0].from_walk", func(r *request) { r.Walk = nil })
		requireField("documents.filters[0].from_walk.hop", func(r *request) { r.Walk.EdgeTypes = nil })
		requireField("request", func(r *request) { r.Reset() })
		requireField("request", func(r *request) { r.SessionToken = strings.Repeat("x", 5<<20) })
		requireField("features.entity_id", func(r *request) { r.Features.EntityId = "" })
		requireField("features.groups", func(r *request) { r.Features.Groups = []string{"usage", "unknown"} })
		requireField("walk.edge_types", func(r *request) { r.Walk.EdgeTypes[0] = "" })
		requireField("walk.page_size", func(r *request) { r.Walk.PageSize = 10_001 })
		requireField("walk.page_token", func(r *request) {
			r.Walk.PageToken = f.tokens.Encode(token.Page, token.Content{Generation: 1, Payload: []byte("another walk")})
		})
		requireField("session_token", func(r *request) {
			r.SessionToken = token.NewCodec("other").Encode(token.Session, token.Content{Generation: 1})
		})
		requireField("lease_token", func(r *request) { r.LeaseToken = "damaged" })
		lease := f.tokens.Encode(token.Lease, token.Content{Generation: 1})
		requireField("session_token", func(r *request) {
			r.LeaseToken, r.SessionToken = lease, f.tokens.Encode(token.Session, token.Content{Generation: 2})
		})
		requireField("max_staleness", func(r *request) { r.LeaseToken, r.MaxStaleness = lease, durationpb.New(time.Second) })
		requireField("max_staleness", func(r *request) { r.MaxStaleness = durationpb.New(-time.Second) })
	})
}

func TestOutdatedSchemaIsRefreshed(t *testing.T) {
	t.Parallel()
	t.Run("format version 3", func(t *testing.T) {
		nodetest.Simulate(t, func(t *testing.T) { testOutdatedSchemaIsRefreshed(t, true) })
	})
	t.Run("format version 4", func(t *testing.T) {
		nodetest.Simulate(t, func(t *testing.T) { testOutdatedSchemaIsRefreshed(t, false) })
	})
}

func testOutdatedSchemaIsRefreshed(t *testing.T, omitsStamps bool) {
	f := newFixture(t)
	f.omitsStamps = omitsStamps
	f.publish(newRoundEvents(1)...)
	f.requireRead(newFullRequest())

	f.extendSchema(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("usage", "minutes")}})
	f.publish(parseEvent(`{"put_features": {"entity_id": "ann", "group": "usage", "values": {"minutes": null}}}`))
	values := f.requireRead(parseRequest(`{"features": {"entity_id": "ann", "groups": ["usage"]}}`)).Features[0].Values
	require.True(t, proto.Equal(parseJSON[structpb.Struct](`{"minutes": null}`), values))

	f.extendSchema(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("risk", "score")}})
	f.publish()
	require.Empty(t, f.requireRead(parseRequest(`{"features": {"entity_id": "ann", "groups": ["risk"]}}`)).Features)

	f.extendSchema(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{newGroupSchema("churn")}})
	f.publish()
	fetched, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{})
	require.NoError(t, err)
	require.Len(t, fetched.FeatureGroups, 4)
}

// callHTTP returns the status code and body of the gateway's response. headers are pairs of name and value.
func (f *fixture) callHTTP(method, path, body string, headers ...string) (int, string) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, "http://"+f.config.Gateways[0].HTTPAddress+path, strings.NewReader(body))
	require.NoError(f.t, err)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(content)
}

func TestHTTPServesAnswersErrorsAndMetrics(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		statusCode, body := f.callHTTP(http.MethodPost, "/v1/context", protojson.Format(newFullRequest()))
		require.Equal(t, http.StatusOK, statusCode)
		require.NoError(t, checkFullResponse(parseJSON[genpinv1.GetContextResponse]("%s", body)))
		statusCode, body = f.callHTTP(http.MethodPost, "/v1/context", `{"features": {"entity_id": "ann", "groups": ["unknown"]}}`)
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, body, `"features.groups"`)
		statusCode, body = f.callHTTP(http.MethodPost, "/v1/context", `{"documents": {"vector": [`+strings.Repeat("1,", 1<<20))
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, body, "LIMIT_EXCEEDED")
		_, body = f.callHTTP(http.MethodGet, "/v1/endpoints", "")
		require.Contains(t, body, f.config.ListOutboxNodes()[1].Address)
		_, body = f.callHTTP(http.MethodGet, "/metrics", "")
		require.Contains(t, body, `genpin_gateway_read_duration_seconds_count{mode="default"} 1`)
		require.Contains(t, body, `genpin_gateway_read_errors_total{reason="INVALID_ARGUMENT",store=""} 1`)
	})
}

func TestWatchGenerationsShowsOnlyPublishedOnes(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		stream, err := f.client.WatchGenerations(t.Context(), &genpinv1.WatchGenerationsRequest{})
		require.NoError(t, err)
		for expected := uint64(1); expected < 8; expected += 2 {
			update, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, expected, update.Generation)
			f.propose()
			time.Sleep(20 * time.Millisecond)
			f.publish()
		}
	})
}

func TestSampledReadExportsSpanPerStore(t *testing.T) {
	var mutex sync.Mutex
	var spans []string
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var export tracecollector.ExportTraceServiceRequest
		mutex.Lock()
		defer mutex.Unlock()
		if proto.Unmarshal(body, &export) == nil {
			for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
				spans = append(spans, fmt.Sprintf("%x %s", span.TraceId[15], span.Name))
			}
		}
	}))
	defer collector.Close()
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", collector.URL)
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL", "http/protobuf")
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	for flags := range 2 {
		traceparent := fmt.Sprintf("00-%032x-%016x-%02x", 10+flags, 1, flags)
		_, err := f.client.GetContext(metadata.AppendToOutgoingContext(t.Context(), traceparentHeader, traceparent), newFullRequest())
		require.NoError(t, err)
	}
	f.callHTTP(http.MethodPost, "/v1/context", `{"features": {"entity_id": "ann"}}`, traceparentHeader, fmt.Sprintf("00-%032x-%016x-01", 12, 1))
	f.instances["gateway-0"].Stop()
	mutex.Lock()
	defer mutex.Unlock()
	require.ElementsMatch(t, []string{"b genpin.v1.ReadService/GetContext", "b feature store", "b graph store", "b document store",
		"c genpin.v1.ReadService/GetContext", "c feature store"}, spans)
}

type fakeOutbox struct {
	genpinv1.UnimplementedOutboxServiceServer
}

func (fakeOutbox) OpenCluster(context.Context, *genpinv1.OpenClusterRequest) (*genpinv1.OpenClusterResponse, error) {
	return &genpinv1.OpenClusterResponse{Generation: 9}, nil
}

func (fakeOutbox) ExtendSchema(context.Context, *genpinv1.Schema) (*genpinv1.Schema, error) {
	return nil, apierror.NewInvalidField("documents.dimension", 3, "the dimension is already 2")
}

func (fakeOutbox) GetOutboxStatus(context.Context, *genpinv1.GetOutboxStatusRequest) (*genpinv1.OutboxStatus, error) {
	return &genpinv1.OutboxStatus{HeadGeneration: 9}, nil
}

func TestAdminCallsSkipUnreachableOutboxNode(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		nodetest.StartServices(t, f.config, "outbox-1", func(n *node.Node) { genpinv1.RegisterOutboxServiceServer(n.GRPC, fakeOutbox{}) })
		admin := genpinv1.NewAdminServiceClient(nodetest.Dial(t, f.config, "gateway-0"))
		opened, err := admin.OpenCluster(t.Context(), &genpinv1.OpenClusterRequest{})
		require.NoError(t, err)
		require.Equal(t, uint64(9), opened.Generation)
		_, err = admin.ExtendSchema(t.Context(), &genpinv1.Schema{})
		requireError(t, err, apierror.InvalidArgument, apierror.KeyField, "documents.dimension")
		status, err := admin.GetStatus(t.Context(), &genpinv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Len(t, status.Coordinators, 3)
		require.Len(t, status.OutboxNodes, 1)
		require.Contains(t, status.UnreachableNodes, "outbox-0")
	})
}
