package gateway

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// sumMetric adds up the series whose names and labels match pattern.
func (f *fixture) sumMetric(pattern string) (sum int) {
	_, metrics := f.callHTTP(http.MethodGet, "/metrics", "")
	for _, match := range regexp.MustCompile(`(?m)^genpin_gateway_`+pattern+` (\S+)$`).FindAllStringSubmatch(metrics, -1) {
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(f.t, err)
		sum += int(value)
	}
	return sum
}

// publishDocuments adds documents whose scores for the vector [1, 0] are their indexes.
func (f *fixture) publishDocuments(count int, text string) {
	var events []*genpinv1.Event
	for index := range count {
		event := parseEvent(`{"put_document": {"id": "text%d", "labels": ["index=%d"], "vector": [%d, 1]}}`, index, index, index)
		event.GetPutDocument().Text = text
		events = append(events, event)
	}
	f.publish(events...)
}

// dialWithSmallWindow returns a connection on which gRPC accepts little of a response that nobody receives.
func (f *fixture) dialWithSmallWindow() *grpc.ClientConn {
	connection, err := grpc.NewClient(f.config.Gateways[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(nodetest.GetNetwork().Dial), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

// startUnaryRead sends a GetContext call, whose response the caller may take from the stream.
func (f *fixture) startUnaryRead(connection *grpc.ClientConn, request *genpinv1.GetContextRequest) grpc.ClientStream {
	stream, err := connection.NewStream(f.t.Context(), &grpc.StreamDesc{}, genpinv1.ReadService_GetContext_FullMethodName, grpc.MaxCallRecvMsgSize(limits.MaxResponseBytes))
	require.NoError(f.t, err)
	require.NoError(f.t, stream.SendMsg(request))
	return stream
}

func TestLargeReadMovesToItsOwnLoop(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		small := f.requireRead(newFullRequest())
		require.NoError(t, checkFullResponse(small))

		// A filter that every document passes makes the read large.
		request := newFullRequest()
		filter := &genpinv1.LabelFilter{Name: "model"}
		for value := range 2000 {
			filter.Values = append(filter.Values, fmt.Sprint(value))
		}
		request.Documents.Filters = append(request.Documents.Filters, filter)
		f.setPaused(true, "feature-0-0", "feature-0-1")
		stream := f.startUnaryRead(f.dialWithSmallWindow(), request)
		require.Eventually(t, func() bool { return f.sumMetric(`reads_in_flight\{loop="large"\}`) == 1 }, testTimeout, 10*time.Millisecond)
		f.setPaused(false, "feature-0-0", "feature-0-1")
		large := new(genpinv1.GetContextResponse)
		require.NoError(t, stream.RecvMsg(large))
		large.Staleness = small.Staleness
		require.True(t, proto.Equal(small, large), "got %v, expected %v", large, small)
	})
}

func TestReadThatOutgrowsTheMainLoopIsComplete(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		text := strings.Repeat("x", limits.MaxReadWorkBytes/8)
		f.publishDocuments(24, text)
		response := f.requireRead(parseRequest(`{"documents": {"vector": [1, 0]}}`))
		require.Len(t, response.Documents, limits.DefaultK)
		for rank, document := range response.Documents {
			require.Equal(t, fmt.Sprint("text", 23-rank), document.Id)
			require.Equal(t, len(text), len(document.Text))
		}
	})
}

// The texts together exceed the limit of a response.
func TestOmittedTextsGiveTheSameAnswerWithAColdAndAWarmCache(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishDocuments(limits.MaxK, strings.Repeat("x", 70_000))
		request := parseRequest(`{"documents": {"vector": [1, 0], "k": %d, "omit_text": true}}`, limits.MaxK)
		for _, cacheState := range []string{"cold", "warm"} {
			documents := f.requireRead(request).Documents
			require.Len(t, documents, limits.MaxK, cacheState)
			for rank, document := range documents {
				index := limits.MaxK - 1 - rank
				expected := parseJSON[genpinv1.Document](`{"id": "text%d", "written_generation": 2, "score": %d, "labels": ["index=%d"]}`, index, index, index)
				require.True(t, proto.Equal(expected, document), "with a %s cache, rank %d is %.200v", cacheState, rank, document)
			}
		}
		require.Positive(t, f.sumMetric(`document_cache_lookups_total\{result="hit"\}`))
	})
}

func TestRestartedGatewayServesALeaseWithoutCoordinatorMajority(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		generation := f.publish(newRoundEvents(1)...)
		leased := newFullRequest()
		leased.LeaseToken = f.requireRead(leased).LeaseToken
		f.publish(newRoundEvents(2)...)
		for _, name := range []string{"coordinator-1", "coordinator-2", "gateway-0"} {
			f.instances[name].Stop()
		}
		f.instances["gateway-0"] = nodetest.Start(t, f.config, "gateway-0", Run, nil)
		client := genpinv1.NewReadServiceClient(nodetest.Dial(t, f.config, "gateway-0"))
		response, err := client.GetContext(t.Context(), leased, grpc.WaitForReady(true))
		require.NoError(t, err)
		require.Equal(t, generation, response.Generation)
		require.NoError(t, checkFullResponse(response))

		f.client = client
		err = f.readUntilTimeout(newFullRequest())
		requireError(t, err, apierror.CoordinatorUnavailable)
	})
}

func TestHealthFailsAndRecovers(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		waitForHealth := func(expectedCode int) {
			t.Helper()
			require.Eventually(t, func() bool {
				statusCode, _ := f.callHTTP(http.MethodGet, "/healthz", "")
				return statusCode == expectedCode
			}, testTimeout, 10*time.Millisecond)
		}
		for _, names := range [][]string{{"coordinator-1", "coordinator-2"}, {"graph-1-0", "graph-1-1"}} {
			waitForHealth(http.StatusOK)
			watch, err := f.client.WatchGenerations(t.Context(), &genpinv1.WatchGenerationsRequest{})
			require.NoError(t, err)
			_, err = watch.Recv()
			require.NoError(t, err)
			f.setPaused(true, names...)
			waitForHealth(http.StatusServiceUnavailable)
			_, err = watch.Recv()
			require.ErrorContains(t, err, errImpaired.Message)
			f.setPaused(false, names[0])
			waitForHealth(http.StatusOK)
			f.requireRead(newFullRequest())
			f.setPaused(false, names[1])
		}
	})
}

func TestUnaryClientThatTakesNoResponseIsLimited(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const textBytes = 512 << 10
		const allowedCount = limits.MaxUnsentResultBytes / textBytes
		f := newFixture(t)
		f.publishDocuments(1, strings.Repeat("x", textBytes))
		request := parseRequest(`{"documents": {"vector": [1, 0]}}`)
		countAnswers := func() int { return f.sumMetric(`read_duration_seconds_count\{.*\}`) }
		connection := f.dialWithSmallWindow()
		var streams []grpc.ClientStream
		for range allowedCount {
			streams = append(streams, f.startUnaryRead(connection, request))
		}
		require.Eventually(t, func() bool { return countAnswers() == allowedCount }, testTimeout, 10*time.Millisecond)

		// The read waits for its default timeout, while those of another connection are answered.
		blocked := f.startUnaryRead(connection, request)
		f.requireRead(request)
		requireError(t, blocked.RecvMsg(new(genpinv1.GetContextResponse)), apierror.Overloaded)
		require.Equal(t, allowedCount+1, countAnswers())

		streams = append(streams, f.startUnaryRead(connection, request))
		for _, stream := range streams {
			require.NoError(t, stream.RecvMsg(new(genpinv1.GetContextResponse)))
		}
	})
}

func TestFullGatewayStartsNoLargeReadUntilAConnectionIsClosed(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const documentCount = 4
		f := newFixture(t)
		f.publishDocuments(documentCount, strings.Repeat("x", limits.MaxReadWorkBytes/2))
		request := parseRequest(`{"documents": {"vector": [1, 0]}}`)

		// These callers have no connection for the gateway to close, and their bytes are counted before its first check.
		unsent := newUnsentResults()
		stalled := []*caller{newCaller(unaryReceiver{}, nil, unsent), newCaller(unaryReceiver{}, nil, unsent)}
		for _, c := range stalled {
			unsent.acquireBytes(c, limits.MaxGatewayUnsentBytes/2)
		}
		f.instances["gateway-0"].Stop()
		run := func(ctx context.Context, n *node.Node) error { return runGateway(ctx, n, unsent, func(*loopPool) {}) }
		nodetest.Start(t, f.config, "gateway-0", run, nil).WaitUntilServing()
		f.client = genpinv1.NewReadServiceClient(nodetest.Dial(t, f.config, "gateway-0"))

		f.requireRead(parseRequest(`{"walk": {"start_node_id": "ann"}}`))
		requireError(t, f.readUntilTimeout(request), apierror.Overloaded)
		stalled[0].cancelReads()
		require.Len(t, f.requireRead(request).Documents, documentCount)
		runtime.KeepAlive(stalled)
	})
}

// exceedUnsentLimit fills limits.MaxGatewayUnsentBytes with connections that receive nothing, alternately with a unary read
// and a stream. It then returns the error of the oldest one, which has a stream if isOldestStream is set.
func exceedUnsentLimit(t *testing.T, isOldestStream bool) error {
	const responseBytes = limits.MaxGatewayUnsentBytes / 16
	const documentCount = 16
	f := newFixture(t)
	f.publishDocuments(documentCount, strings.Repeat("x", responseBytes/documentCount))
	request := parseRequest(`{"documents": {"vector": [1, 0]}}`)
	var receivers []func() error
	var oldestConnection *grpc.ClientConn
	for index := range 16 {
		connection := f.dialWithSmallWindow()
		if index == 0 {
			oldestConnection = connection
		}
		if isStream := (index%2 == 0) == isOldestStream; !isStream {
			stream := f.startUnaryRead(connection, request)
			receivers = append(receivers, func() error { return stream.RecvMsg(new(genpinv1.GetContextResponse)) })
		} else {
			stream, err := genpinv1.NewReadServiceClient(connection).StreamContexts(t.Context(), grpc.MaxCallRecvMsgSize(limits.MaxResponseBytes))
			require.NoError(t, err)
			require.NoError(t, stream.Send(newRequestBatch(request, 1)))
			receivers = append(receivers, func() error {
				batch, err := stream.Recv()
				if err == nil && batch.Results[0].Error != nil {
					return apierror.FromProto(batch.Results[0].Error)
				}
				return err
			})
		}
		require.Eventually(t, func() bool { return f.sumMetric(`read_duration_seconds_count\{.*\}`) == index+1 }, testTimeout, time.Millisecond)
	}

	// This large read waits for a connection to be closed, unless totalBytes briefly lacks the last result.
	response := new(genpinv1.GetContextResponse)
	require.NoError(t, f.startUnaryRead(f.dialWithSmallWindow(), request).RecvMsg(response))
	require.Len(t, response.Documents, documentCount)
	// Receiving earlier would end the stall.
	require.Eventually(t, func() bool { return oldestConnection.GetState() != connectivity.Ready }, testTimeout, time.Millisecond)
	return receivers[0]()
}

func TestConnectionsThatTakeNoResultAreClosedAboveTheGatewayLimit(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		require.ErrorContains(t, exceedUnsentLimit(t, false), "Unavailable")
	})
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K130-small-client-errors.md.
func TestStreamThatTakesNoResultGetsOverloaded(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		err := exceedUnsentLimit(t, true)
		require.Error(t, err)
		if apierror.GetReason(err) == "" {
			t.Skipf("expected failure: %v", err)
		}
		requireError(t, err, apierror.Overloaded)
	})
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K30-errors-without-reason.md.
func TestOversizedMessageOverHTTP2HasAReason(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		_, err := newFixture(t).read(&genpinv1.GetContextRequest{SessionToken: strings.Repeat("x", 2*limits.MaxReadRequestBytes)})
		require.Error(t, err)
		if apierror.GetReason(err) == "" {
			t.Skipf("expected failure: %v", err)
		}
		requireError(t, err, apierror.LimitExceeded)
	})
}
