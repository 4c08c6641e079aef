package simulation_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/test/simulation"
)

// entityTest has the customers ann and bob. The phone number 555 names ann, who owns two devices.
type entityTest struct{ *simulation.Cluster }

func runEntityTest(t *testing.T, scenario func(entityTest)) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		e := entityTest{c}
		c.WaitForOutput("schema extend -", `{"unique_keys": [{"name": "phone"}], "documents": {"dimension": 1, "metric": "METRIC_COSINE"},
			"feature_groups": [{"name": "state", "columns": [{"name": "of", "type": "COLUMN_TYPE_STRING"}]}]}`, "UNIQUE KEY")
		e.appendEvents(`{"put_key": {"name": "phone", "value": "555", "entity_id": "ann"}}`,
			`{"put_document": {"id": "manual", "vector": [1], "labels": ["model=x"]}}`)
		for _, id := range []string{"ann", "bob"} {
			e.appendEvents(formatEntityEvents(id)...)
		}
		e.addDevices("ann", 2)
		scenario(e)
	})
}

func formatEntityEvents(id string) []string {
	return []string{
		fmt.Sprintf(`{"put_node": {"id": %q, "type": "entity", "properties": {"model": "x"}}}`, id),
		fmt.Sprintf(`{"put_features": {"entity_id": %q, "group": "state", "values": {"of": %[1]q}}}`, id),
	}
}

func (e entityTest) addDevices(ownerID string, count int) {
	var events []string
	for index := range count {
		id := fmt.Sprint(ownerID, "-", index)
		events = append(events, formatEntityEvents(id)...)
		events = append(events, fmt.Sprintf(`{"put_edge": {"source_id": %q, "type": "owns", "target_id": %q}}`, ownerID, id))
	}
	e.appendEvents(events...)
}

// appendEvents returns once the events are published.
func (e entityTest) appendEvents(events ...string) {
	var transaction genpinv1.Transaction
	require.NoError(e.T, protojson.Unmarshal([]byte(`{"events": [`+strings.Join(events, ",")+`]}`), &transaction))
	receipt, err := e.Client.Append(e.T.Context(), transaction.Events...)
	require.NoError(e.T, err)
	e.requireRead(`{"walk": {"start_node_id": "ann"}, "session_token": %q}`, receipt.SessionToken)
}

func (e entityTest) read(format string, arguments ...any) (*genpinv1.GetContextResponse, error) {
	var request genpinv1.GetContextRequest
	require.NoError(e.T, protojson.Unmarshal(fmt.Appendf(nil, format, arguments...), &request))
	return e.Client.GetContext(e.T.Context(), &request)
}

func (e entityTest) requireRead(format string, arguments ...any) *genpinv1.GetContextResponse {
	e.T.Helper()
	response, err := e.read(format, arguments...)
	require.NoError(e.T, err)
	return response
}

// listFeatureEntities requires that each row belongs to the entity that it is listed for.
func (e entityTest) listFeatureEntities(response *genpinv1.GetContextResponse) (ids []string) {
	for _, group := range response.Features {
		require.Equal(e.T, map[string]any{"of": group.EntityId}, group.Values.AsMap())
		ids = append(ids, group.EntityId)
	}
	return ids
}

const phoneKey = `{"name": "phone", "value": "555"}`

func TestKeyNamesItsEntityAtEachGeneration(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		const request = `{"features": {"entities": [{"walk_hop": 1}, {"key": ` + phoneKey + `}]},
			"walk": {"start_key": ` + phoneKey + `, "edge_types": ["owns"], "page_size": 1, "page_token": %q},
			"documents": {"vector": [1], "filters": [{"name": "model", "from_walk": {"property": "model"}}]}}`
		first := e.requireRead(request, "")
		require.Equal(e.T, []string{"ann", "ann-0", "ann-1"}, e.listFeatureEntities(first))
		require.Len(e.T, first.Documents, 1)

		e.appendEvents(`{"put_key": {"name": "phone", "value": "555", "entity_id": "bob"}}`)
		moved := e.requireRead(request, "")
		require.Equal(e.T, "bob", moved.Walk.Start.Id)
		require.Equal(e.T, []string{"bob"}, e.listFeatureEntities(moved))
		second := e.requireRead(request, first.Walk.NextPageToken)
		require.Equal(e.T, "ann-1", second.Walk.Steps[0].Target.Id)
		require.Equal(e.T, e.listFeatureEntities(first), e.listFeatureEntities(second))
		_, err := e.read(strings.ReplaceAll(request, "555", "556"), first.Walk.NextPageToken)
		require.ErrorContains(e.T, err, "walk.page_token")
		e.WaitForOutput("read --key phone=555 --features-of ann-0 --walk owns", "", "key phone=555 names bob")

		e.appendEvents(`{"mark_invalid": {"store": "STORE_GRAPH", "item": {"id": "555", "key_name": "phone"}, "cause": "two owners"}}`)
		_, err = e.read(request, "")
		require.Equal(e.T, apierror.InvalidItem, apierror.GetReason(err))

		e.appendEvents(`{"delete_key": ` + phoneKey + `}`)
		absent := e.requireRead(request, "")
		require.Len(e.T, absent.Keys, 1)
		require.Empty(e.T, absent.Keys[0].EntityId)
		require.Nil(e.T, absent.Walk.GetStart())
		require.Empty(e.T, absent.Features)
		require.Empty(e.T, absent.Documents)
	})
}

func TestInvalidEntityReferencesAreRefused(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.addDevices("bob", limits.MaxEntities)
		const walk = `"walk": {"start_node_id": "bob", "edge_types": ["owns"]}`
		require.Len(e.T, e.requireRead(`{"features": {"entities": [{"walk_hop": 1}]}, `+walk+`}`).Features, limits.MaxEntities)
		tooMany := strings.Repeat(`{"id": "a"},`, limits.MaxEntities) + `{"id": "a"}`
		for _, test := range []struct{ field, request string }{
			{"features.entities", `{"features": {"entities": [{"walk_hop": 1}, {"walk_hop": 0}]}, ` + walk + `}`},
			{"features.entities", `{"features": {"entities": [` + tooMany + `]}}`},
			{"features.entities[0]", `{"features": {"entities": [{}]}}`},
			{"features.entities[0]", `{"features": {"entities": [{"id": "ann", "walk_hop": 0}]}, ` + walk + `}`},
			{"features.entities[0].walk_hop", `{"features": {"entities": [{"walk_hop": 0}]}}`},
			{"features.entities[0].walk_hop", `{"features": {"entities": [{"walk_hop": 2}]}, ` + walk + `}`},
			{"features.entities[0].key.value", `{"features": {"entities": [{"key": {"name": "phone"}}]}}`},
			{"features.entity_id", `{"features": {"entity_id": "ann", "entities": [{"id": "bob"}]}}`},
			{"walk.start_node_id", `{"walk": {"start_node_id": "ann", "start_key": ` + phoneKey + `}}`},
			{"walk.start_key.name", `{"walk": {"start_key": {"name": "imei", "value": "1"}}}`},
		} {
			_, err := e.read("%s", test.request)
			require.Error(e.T, err, test.request)
			require.Equal(e.T, test.field, apierror.FromError(err).Metadata[apierror.KeyField], err)
		}
		e.addDevices("bob", limits.MaxEntities+1)
		_, err := e.read(`{"features": {"entities": [{"walk_hop": 1}]}, ` + walk + `}`)
		require.Equal(e.T, apierror.LimitExceeded, apierror.GetReason(err))

		put := &genpinv1.PutKey{Name: "imei", Value: "1", EntityId: "ann"}
		_, err = e.Client.Append(e.T.Context(), &genpinv1.Event{Change: &genpinv1.Event_PutKey{PutKey: put}})
		require.ErrorContains(e.T, err, "no such unique key, only phone")
	})
}

func TestSnapshotWalkKeepsItsKeyAndFilters(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.appendEvents(`{"put_node": {"id": "ann-0", "type": "entity"}}`)
		var query genpinv1.WalkQuery
		require.NoError(e.T, protojson.Unmarshal([]byte(`{"start_key": `+phoneKey+`, "edge_types": ["owns"], "page_size": 1,
			"filters": [{"hop": 1, "node": {"property": "model", "operator": "OPERATOR_EXISTS"}}]}`), &query))
		var ids []string
		for step, err := range e.Client.NewSnapshot().Walk(e.T.Context(), &query) {
			require.NoError(e.T, err)
			ids = append(ids, step.Target.Id)
		}
		require.Equal(e.T, []string{"ann-1"}, ids)
	})
}
