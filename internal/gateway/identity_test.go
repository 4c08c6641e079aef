package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/token"
)

// restartGateway replaces the gateway by one with config, and waits until it listens.
func (f *fixture) restartGateway(config *cluster.Config) {
	f.instances["gateway-0"].Stop()
	f.instances["gateway-0"] = nodetest.Start(f.t, config, "gateway-0", Run, nil)
	f.client = genpinv1.NewReadServiceClient(nodetest.Dial(f.t, config, "gateway-0"))
	require.Eventually(f.t, func() bool {
		_, err := f.client.GetEndpoints(context.Background(), &genpinv1.GetEndpointsRequest{})
		return err == nil
	}, testTimeout, 5*time.Millisecond)
}

func (f *fixture) setHistory(historyID uint64) {
	f.instances["gateway-0"].Stop()
	f.update(func() { f.publication.HistoryId, f.storeHistoryID = historyID, historyID })
	f.restartGateway(f.config)
}

func (f *fixture) setIdentity(identity *genpinv1.StoreReadResponse, names ...string) {
	f.update(func() {
		for _, name := range names {
			f.identities[name] = identity
		}
	})
}

func (f *fixture) waitForImpairment(expected string) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		recorder := httptest.NewRecorder()
		f.instances["gateway-0"].HTTP.ServeHTTP(recorder, httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, "/healthz", nil))
		assert.Equal(t, http.StatusServiceUnavailable, recorder.Code)
		assert.Contains(t, recorder.Body.String(), expected)
	}, testTimeout, 5*time.Millisecond)
}

func TestGatewayWithOtherLayoutAnswersNoRead(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		for expected, change := range map[string]func(*cluster.Config){
			`document_shard_count is "1", expected "2"`: func(c *cluster.Config) {
				c.Stores.Document.ShardCount, c.Stores.Document.Replicas = 1, c.ListReplicas(cluster.StoreDocument, 0)
			},
			`coordinators is "coordinator-0", expected`: func(c *cluster.Config) { c.Coordinators = c.Coordinators[:1] },
		} {
			f := newFixture(t)
			f.publish(newRoundEvents(1)...)
			request := newFullRequest()
			leaseToken := f.requireRead(request).LeaseToken
			changed := *f.config
			change(&changed)
			f.restartGateway(&changed)
			f.waitForImpairment(expected)

			err := f.readUntilTimeout(request)
			requireError(t, err, apierror.CoordinatorUnavailable)
			request.LeaseToken = leaseToken
			_, err = f.read(request)
			requireError(t, err, apierror.StoreUnavailable)
			require.ErrorContains(t, err, expected)
		}
	})
}

func TestResultsOfAnotherHistoryOrStoreAreDiscarded(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		request := parseRequest(`{"features": {"entity_id": "ann", "packed": true}}`)
		for expected, identity := range map[string]*genpinv1.StoreReadResponse{
			"it holds history 0000000000000009, expected 0000000000000007": {HistoryId: 9},
			"it belongs to the graph store":                                {Store: genpinv1.Store_STORE_GRAPH},
		} {
			f.setIdentity(identity, "feature-0-0", "feature-0-1")
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				_, err := f.read(request)
				assert.Equal(t, apierror.StoreUnavailable, apierror.GetReason(err))
				assert.ErrorContains(t, err, expected)
			}, testTimeout, 5*time.Millisecond)
		}
	})
}

func TestSchemaOfAnotherHistoryIsNotCached(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		for _, spec := range f.config.ListNodes() {
			f.setIdentity(&genpinv1.StoreReadResponse{HistoryId: 9}, spec.Name)
		}
		_, err := f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{})
		require.ErrorContains(t, err, "it holds history 0000000000000009")
	})
}

func TestTokensOfAnotherHistoryAreRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		const walk = `"start_node_id": "ann", "edge_types": ["has"], "page_size": 1`
		for _, nextHistoryID := range []uint64{8, 10} {
			first := f.requireRead(parseRequest(`{"walk": {%s}}`, walk))
			requests := []*genpinv1.GetContextRequest{
				parseRequest(`{"walk": {%s}, "session_token": %q}`, walk, first.SessionToken),
				parseRequest(`{"walk": {%s}, "lease_token": %q}`, walk, first.LeaseToken),
				parseRequest(`{"walk": {%s, "page_token": %q}}`, walk, first.Walk.NextPageToken),
			}
			// The first history is one of the first release, whose tokens name no history.
			if nextHistoryID == 8 {
				sessionToken := f.tokens.Encode(token.Session, token.Content{Generation: first.Generation})
				requests = append(requests, parseRequest(`{"walk": {%s}, "session_token": %q}`, walk, sessionToken))
			}
			for _, request := range requests {
				f.requireRead(request)
			}
			f.setHistory(nextHistoryID)
			for _, request := range requests {
				_, err := f.read(request)
				requireError(t, err, apierror.HistoryMismatch)
			}
		}
	})
}

func TestNewGatewayWithoutCoordinatorsChecksLeaseAgainstStores(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		generation := f.publish(newRoundEvents(1)...)
		request := newFullRequest()
		request.LeaseToken = f.requireRead(request).LeaseToken
		for _, spec := range f.config.Coordinators {
			f.instances[spec.Name].Stop()
		}
		f.restartGateway(f.config)

		otherRequest := parseRequest(`{"documents": {"vector": [1, 0]}}`)
		otherRequest.LeaseToken = f.tokens.Encode(token.Lease, token.Content{HistoryID: 8, Generation: generation})
		_, err := f.read(otherRequest)
		require.ErrorContains(t, err, "it holds history 0000000000000007, expected 0000000000000008")

		require.EventuallyWithT(t, func(t *assert.CollectT) {
			response, err := f.read(request)
			assert.NoError(t, err)
			assert.Equal(t, request.LeaseToken, response.GetLeaseToken())
		}, testTimeout, 5*time.Millisecond)
		_, err = f.read(otherRequest)
		requireError(t, err, apierror.HistoryMismatch)
	})
}

func TestGatewayOfAnEarlierHistoryFailsItsHealthCheck(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.update(func() { f.publication.HistoryId++ })
		f.waitForImpairment("restart the gateway")
	})
}
