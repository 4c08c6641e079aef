package simulation_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/test/simulation"
)

const teamSecret = "the-secret-of-the-churn-team"

// teamTest has the groups "state" and "other". team has the token that setTeamEntry describes.
type teamTest struct {
	entityTest
	team           *client.Client
	originalTokens []byte
}

func runTeamTest(t *testing.T, limits string, scenario func(teamTest)) {
	t.Parallel()
	simulation.Run(t, simulation.Options{UsesTLS: true}, func(c *simulation.Cluster) {
		e := teamTest{entityTest: entityTest{c}}
		c.WaitForOutput("schema extend -", `{"feature_groups": [{"name": "other"},
			{"name": "state", "columns": [{"name": "of", "type": "COLUMN_TYPE_STRING"}]}]}`, "state")
		var err error
		e.originalTokens, err = os.ReadFile(c.Config.Security.TokenFile)
		require.NoError(c.T, err)
		e.setTeamEntry(limits)
		options := c.ClientOptions
		options.Token = teamSecret
		e.team, err = client.New(options)
		require.NoError(c.T, err)
		scenario(e)
	})
}

// writeTokens adds entry to the generated tokens, and waits for as long as the docs say that this takes.
func (e teamTest) writeTokens(entry string) {
	require.NoError(e.T, os.WriteFile(e.Config.Security.TokenFile, fmt.Append(nil, string(e.originalTokens), entry), 0o600))
	time.Sleep(3 * security.TokenPollInterval)
}

func (e teamTest) setTeamEntry(limits string) {
	e.writeTokens(fmt.Sprintf("- {name: team, token: %s, scopes: [read, append], %s}\n", teamSecret, limits))
}

func (e teamTest) readGroups(groups ...string) error {
	_, err := e.team.GetContext(e.T.Context(), &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "0", Groups: groups}})
	return err
}

func (e teamTest) requireDenied(_ any, err error) {
	e.T.Helper()
	require.Equal(e.T, apierror.PermissionDenied, apierror.GetReason(err), err)
}

func TestTokenIsLimitedToItsStreamsAndGroups(t *testing.T) {
	runTeamTest(t, "streams: [churn-*, exact], feature_groups: [state]", func(e teamTest) {
		ctx := e.T.Context()
		ownEvents := e.parseEvents(newGroupRows("own", 0).formatEvents()...)
		foreign, err := e.Client.OpenProducer(ctx, "exactly")
		require.NoError(e.T, err)
		e.requireDenied(e.team.OpenProducer(ctx, "exactly"))
		e.requireDenied(e.team.GetStream(ctx, "exactly"))
		e.requireDenied(nil, e.team.DeleteStream(ctx, "exactly"))
		_, err = foreign.Append(ctx, ownEvents, nil)
		require.NoError(e.T, err, "it was neither fenced nor deleted")
		e.requireDenied(e.team.Append(ctx, ownEvents...))
		e.requireDenied(e.team.Erase(ctx, "0"))
		e.requireDenied(nil, e.team.ListItems(ctx, featureStore, 1, func(*genpinv1.Item) error { return nil }))
		e.requireDenied(e.team.OpenProducer(ctx, "churn-source", client.FollowSource()))
		e.requireDenied(e.team.OpenProducer(ctx, "churn-source", client.FollowSource(), client.DeclareWriteSet(&genpinv1.WriteSet{Nodes: true})))

		for _, event := range e.parseEvents(`{"put_features": {"entity_id": "0", "group": "other"}}`, `{"delete_node": {"id": "0"}}`,
			`{"erase_entity": {"id": "0"}}`, `{"mark_invalid": {"store": "STORE_GRAPH", "item": {"id": "0", "group": "state"}, "cause": "x"}}`) {
			producer, err := e.team.OpenProducer(ctx, "exact")
			require.NoError(e.T, err)
			_, err = producer.Append(ctx, ownEvents, nil)
			require.NoError(e.T, err)
			e.requireDenied(producer.Append(ctx, []*genpinv1.Event{ownEvents[0], event}, nil))
			producer.Close()
		}

		other, err := e.Client.BeginReplacement(ctx, "other", "churn-other")
		require.NoError(e.T, err)
		e.requireDenied(e.team.EndBackfill(ctx, &genpinv1.EndBackfillRequest{Store: featureStore, BeginGeneration: other.BeginGeneration}))
		e.endReplacement(other, true)
		e.requireDenied(e.team.BeginReplacement(ctx, "other", "churn-1"))
		e.requireDenied(e.team.BeginReplacement(ctx, "state", "foreign"))
		e.requireDenied(e.team.BeginBackfill(ctx, graphStore, "churn-1"))
		own := entityTest{&simulation.Cluster{T: e.T, Client: e.team}}
		session := own.endReplacement(own.stageReplacement("churn-1", newGroupRows("loaded", 1)), false)
		e.requireGroupRows(newGroupRows("loaded", 1), session)

		require.NoError(e.T, e.readGroups("state"))
		e.requireDenied(nil, e.readGroups())
		e.requireDenied(nil, e.readGroups("state", "other"))
		own.requireRead(`{"walk": {"start_node_id": "0"}}`)
	})
}

// K1315
func TestLimitedTokenUsesOnlyItsOwnBackfills(t *testing.T) {
	runTeamTest(t, "streams: [load-*], feature_groups: [state]", func(e teamTest) {
		ctx := e.T.Context()
		events := e.parseEvents(newGroupRows("own", 0).formatEvents()...)
		foreign, err := e.Client.BeginBackfill(ctx, featureStore, "load-foreign")
		require.NoError(e.T, err)
		endForeign := &genpinv1.EndBackfillRequest{Store: featureStore, BeginGeneration: foreign.BeginGeneration}
		chunk := &genpinv1.BackfillChunk{Store: featureStore, BeginGeneration: foreign.BeginGeneration, Sequence: 1, Events: events}
		e.requireDenied(e.team.BeginBackfill(ctx, featureStore, "load-foreign"))
		e.requireDenied(e.team.StageBackfillChunk(ctx, chunk))
		e.requireDenied(e.team.EndBackfill(ctx, endForeign))
		ended, err := e.Client.EndBackfill(ctx, endForeign)
		require.NoError(e.T, err)
		require.Zero(e.T, ended.StagedEventCount)

		own, err := e.team.BeginBackfill(ctx, featureStore, "load-own")
		require.NoError(e.T, err)
		e.requireDenied(e.team.EndBackfill(ctx, endForeign))
		chunk.BeginGeneration = own.BeginGeneration
		chunk.LiveStream = "billing"
		e.requireDenied(e.team.StageBackfillChunk(ctx, chunk))
		chunk.LiveStream = ""
		_, err = e.team.StageBackfillChunk(ctx, chunk)
		require.NoError(e.T, err)
		_, err = e.Client.EndBackfill(ctx, &genpinv1.EndBackfillRequest{Store: featureStore, BeginGeneration: own.BeginGeneration})
		require.NoError(e.T, err, "a token without limits can end any backfill")
	})
}

// connectOutbox returns a client of the named node that has a certificate of the cluster.
func (e teamTest) connectOutbox(name string) genpinv1.AppendServiceClient {
	connection, err := e.Supervisor.Dialer.Dial(name)
	require.NoError(e.T, err)
	return genpinv1.NewAppendServiceClient(connection)
}

// K1660
func TestLimitedTokenCannotUseTheBackfillOfACertificate(t *testing.T) {
	runTeamTest(t, "streams: [load-*]", func(e teamTest) {
		_, err := e.connectOutbox("outbox-0").BeginBackfill(e.T.Context(), &genpinv1.BeginBackfillRequest{Store: featureStore, Name: "load-operator"})
		require.NoError(e.T, err)
		e.requireDenied(e.team.BeginBackfill(e.T.Context(), featureStore, "load-operator"))
	})
}

// K1663: the clients of d64f3d93 send no marker, and hedge to a node that has its own rate.
func TestErasureThatWaitsForItsRateDeletesNoLaterWrite(t *testing.T) {
	runTeamTest(t, "events_per_second: 1", func(e teamTest) {
		ctx := metadata.AppendToOutgoingContext(e.T.Context(), "authorization", "Bearer "+teamSecret)
		erase := func(name string, ids ...string) {
			_, err := e.connectOutbox(name).Erase(ctx, &genpinv1.EraseRequest{EntityIds: ids})
			assert.NoError(e.T, err)
		}
		erase("outbox-0", strings.Split("abcdefghij", "")...)
		var attempt sync.WaitGroup
		attempt.Go(func() { erase("outbox-0", "0") })
		time.Sleep(time.Second)
		erase("outbox-1", "0")
		rows := newGroupRows("later", 0)
		e.appendEvents(rows.formatEvents()...)
		attempt.Wait()
		receipt, err := e.Client.Append(e.T.Context(), e.parseEvents(`{"delete_node": {"id": "other"}}`)...)
		require.NoError(e.T, err)
		e.requireGroupRows(rows, &genpinv1.GetContextRequest{SessionToken: receipt.SessionToken})
	})
}

func TestChangeOfTheTokenFileAppliesToCallsInProgress(t *testing.T) {
	runTeamTest(t, "", func(e teamTest) {
		events := e.parseEvents(newGroupRows("own", 0).formatEvents()...)
		producer, err := e.team.OpenProducer(e.T.Context(), "churn")
		require.NoError(e.T, err)
		requireService := func() {
			_, err = producer.Append(e.T.Context(), events, nil)
			require.NoError(e.T, err)
			require.NoError(e.T, e.readGroups("state"))
		}
		requireService()
		e.writeTokens("- {name: team, token: " + teamSecret)
		requireService()
		require.Contains(e.T, e.ReadLog("gateway-0"), "keeping the previous tokens")
		require.NotContains(e.T, e.ReadLog("gateway-0"), teamSecret)

		e.setTeamEntry("feature_groups: [state]")
		requireService()
		e.requireDenied(nil, e.readGroups("other"))

		e.writeTokens("")
		ctx, cancel := context.WithTimeout(e.T.Context(), simulation.RecoveryTimeout)
		defer cancel()
		_, err = producer.Append(ctx, events, nil)
		require.Equal(e.T, apierror.Unauthenticated, apierror.GetReason(err), err)
		err = e.readGroups("state")
		require.Equal(e.T, apierror.Unauthenticated, apierror.GetReason(err), err)
		e.setState("the other tokens still work")

		// K1402
		e.setTeamEntry("")
		require.NoError(e.T, e.readGroups("state"))
	})
}

func TestTokenIsLimitedToItsRates(t *testing.T) {
	const rate = 20
	const seconds = 5
	runTeamTest(t, fmt.Sprintf("reads_per_second: %d, events_per_second: %[1]d", rate), func(e teamTest) {
		answeredCount := 0
		for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			if err := e.readGroups(); err == nil {
				answeredCount++
			} else {
				require.Equal(e.T, apierror.Overloaded, apierror.GetReason(err), err)
			}
			e.requireRead(stateRequest, "")
		}
		require.GreaterOrEqual(e.T, answeredCount, rate*seconds)
		require.LessOrEqual(e.T, answeredCount, len(e.Config.Gateways)*(rate*(seconds+1)+2))

		producer, err := e.team.OpenProducer(e.T.Context(), "churn")
		require.NoError(e.T, err)
		events := e.parseEvents(newGroupRows("own", 0, 1, 2, 3).formatEvents()...)
		startTime := time.Now()
		for range rate * (seconds + 1) / len(events) {
			_, err = producer.Append(e.T.Context(), events, nil)
			require.NoError(e.T, err)
		}
		require.InDelta(e.T, seconds, time.Since(startTime).Seconds(), 1.5)
	})
}
