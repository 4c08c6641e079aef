package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/termlist"
)

func (f *fixture) requireSchemaRequest(generation uint64, terms termlist.List) {
	f.t.Helper()
	f.update(func() {
		require.EqualExportedValues(f.t, &genpinv1.GetSchemaRequest{Generation: generation, Terms: terms}, f.lastSchemaRequest)
	})
}

func TestSchemaOfAGenerationIsFetchedWithoutCoordinators(t *testing.T) {
	f := newFixture(t)
	terms := termlist.NewRange(5, 1, 2)
	f.update(func() { f.publication.Terms = terms })
	generation := f.publish(newRoundEvents(1)...)
	watch, err := f.client.WatchGenerations(t.Context(), &genpinv1.WatchGenerationsRequest{})
	require.NoError(t, err)
	for announced := uint64(0); announced < generation; {
		response, err := watch.Recv()
		require.NoError(t, err)
		announced = response.Generation
	}
	leaseToken := f.requireRead(parseRequest(`{"walk": {"start_node_id": "ann"}}`)).LeaseToken
	for _, spec := range f.config.Coordinators {
		f.instances[spec.Name].Stop()
	}

	request := &genpinv1.GetSchemaRequest{Generation: generation, HistoryId: 7}
	fetched, err := f.client.GetSchema(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, fetched.FeatureGroups, 2)
	f.requireSchemaRequest(generation, terms)
	_, err = f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: generation, HistoryId: 9})
	requireError(t, err, apierror.HistoryMismatch)
	_, err = f.client.GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: generation + 1, HistoryId: 7})
	requireError(t, err, apierror.StoreUnavailable)

	// A new gateway learns the history and a term only from a lease.
	f.restartGateway(f.config)
	_, err = f.client.GetSchema(t.Context(), request)
	requireError(t, err, apierror.CoordinatorUnavailable)
	f.requireRead(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "ann"}, LeaseToken: leaseToken})
	f.requireSchemaRequest(generation, termlist.NewRange(5, generation, generation))
	_, err = f.client.GetSchema(t.Context(), request)
	require.NoError(t, err)
}

func TestLeasedReadWithoutCoordinatorsMayNameANewerGroup(t *testing.T) {
	f := newFixture(t)
	f.publish(newRoundEvents(1)...)
	request := parseRequest(`{"features": {"entity_id": "ann", "groups": ["usage"]}}`)
	request.LeaseToken = f.requireRead(request).LeaseToken
	for _, spec := range f.config.Coordinators {
		f.instances[spec.Name].Stop()
	}
	require.Eventually(t, func() bool {
		response, err := f.read(request)
		return err == nil && response.PublicationBlocker != nil
	}, testTimeout, time.Millisecond)
	request.Features.Groups = []string{"account", "usage"}
	_, err := f.read(request)
	requireError(t, err, apierror.InvalidArgument)

	f.extendSchema(newAccountSchema("minutes", "debt"))
	f.publishAccount()
	require.Len(t, f.requireRead(request).Features, 1)

	// From here on, each fetch fails its read.
	f.update(func() {
		f.onGetSchema = func(string) (*genpinv1.Schema, error) {
			return nil, apierror.New(apierror.StoreUnavailable, "restoring")
		}
	})
	require.Len(t, f.requireRead(request).Features, 1)
	request.Features.Groups = []string{"unknown"}
	_, err = f.read(request)
	requireError(t, err, apierror.StoreUnavailable, apierror.KeyStore, "feature")
}
