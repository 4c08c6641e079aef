package streams_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

func newGroupEvent(group string) *genpinv1.Event {
	return &genpinv1.Event{
		Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: "ann", Group: group}},
	}
}

func newGroupRead(groups ...string) *genpinv1.GetContextRequest {
	return &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "ann", Groups: groups}}
}

func withLease(request *genpinv1.GetContextRequest, leased *genpinv1.GetContextResponse) *genpinv1.GetContextRequest {
	request.LeaseToken = leased.LeaseToken
	return request
}

func withMaxStaleness(request *genpinv1.GetContextRequest, bound time.Duration) *genpinv1.GetContextRequest {
	request.MaxStaleness = durationpb.New(bound)
	return request
}

// startCRM returns the producer of a followed stream that has written the group "contract", beside the group "usage".
func (c *testCluster) startCRM(options ...client.ProducerOption) *client.Producer {
	columns := []*genpinv1.Column{{Name: "value", Type: genpinv1.ColumnType_COLUMN_TYPE_INT64}}
	_, err := c.client.ExtendSchema(c.ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{
		{Name: "contract", Columns: columns}, {Name: "usage", Columns: columns},
	}})
	require.NoError(c.t, err)
	producer := c.openProducer("crm", append(options, client.FollowSource())...)
	require.NoError(c.t, producer.Submit(c.ctx, []*genpinv1.Event{newGroupEvent("contract")}, nil, nil))
	require.NoError(c.t, producer.Flush(c.ctx))
	return producer
}

func (c *testCluster) waitForAnswer(request *genpinv1.GetContextRequest) (response *genpinv1.GetContextResponse) {
	c.t.Helper()
	c.waitUntil("the read succeeds", func() bool {
		var err error
		response, err = c.client.GetContext(c.ctx, request)
		return err == nil
	})
	return response
}

func (c *testCluster) waitForSourceLagging(request *genpinv1.GetContextRequest) (failure *apierror.Error) {
	c.t.Helper()
	c.waitUntil("the read fails with SOURCE_LAGGING", func() bool {
		_, err := c.client.GetContext(c.ctx, request)
		if err != nil {
			failure = apierror.FromError(err)
		}
		return apierror.GetReason(err) == apierror.SourceLagging
	})
	require.Equal(c.t, "crm", failure.Metadata[apierror.KeyStream])
	return failure
}

// requireNoAnswer waits for SOURCE_LAGGING. No attempt until then may succeed.
func (c *testCluster) requireNoAnswer(request *genpinv1.GetContextRequest) {
	c.t.Helper()
	c.waitUntil("the read fails with SOURCE_LAGGING", func() bool {
		_, err := c.client.GetContext(c.ctx, request)
		require.Error(c.t, err)
		return apierror.GetReason(err) == apierror.SourceLagging
	})
}

func TestStoppedSourceFailsOnlyTheReadsOfItsData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{})
	producer := c.startCRM()
	stopFollowing := c.followIdleSource(producer)
	// The lag is unknown between the stream's first write and its first marker, so that marker must be published.
	barrier, err := c.client.Append(c.ctx, newNode("barrier", ""))
	require.NoError(t, err)
	healthyRead := newGroupRead()
	healthyRead.SessionToken = barrier.SessionToken
	healthy := c.waitForAnswer(healthyRead)
	require.NoError(t, producer.SetSourceStatus(c.ctx, "the slot is gone"))
	stopTime := stopFollowing()

	// Nothing is appended meanwhile.
	failure := c.waitForSourceLagging(newGroupRead("contract"))
	require.Equal(t, "the slot is gone", failure.Metadata[apierror.KeySourceStatus])
	require.Contains(t, failure.Message, "5s")
	c.requireNoAnswer(newGroupRead())
	c.waitForAnswer(withLease(newGroupRead("contract"), healthy))

	receipt, err := c.client.Append(c.ctx, newGroupEvent("usage"), newNode("a", ""), newNode("b", ""), newNode("c", ""),
		newEdge("a", "b"), newEdge("a", "c"))
	require.NoError(t, err)
	usageRead := newGroupRead("usage")
	usageRead.SessionToken = receipt.SessionToken
	usage := c.waitForAnswer(usageRead)
	require.Len(t, usage.Features, 1)
	c.requireNoAnswer(withLease(newGroupRead("contract"), usage))
	c.requireNoAnswer(withLease(newGroupRead("contract"), c.waitForAnswer(withLease(newGroupRead("usage"), usage))))

	nextPage := &genpinv1.GetContextRequest{
		Walk: &genpinv1.WalkQuery{StartNodeId: "a", EdgeTypes: []string{"has"}, PageSize: 1},
	}
	nextPage.Walk.PageToken = c.waitForAnswer(nextPage).Walk.NextPageToken
	require.Equal(t, "c", c.waitForAnswer(nextPage).Walk.Steps[0].Target.Id)
	nextPage.Features = newGroupRead("contract").Features
	c.requireNoAnswer(nextPage)

	strict := c.waitForAnswer(withMaxStaleness(newGroupRead("usage"), time.Second))
	require.Empty(t, strict.PublicationBlocker.GetStream())
	c.requireNoAnswer(withLease(newGroupRead("contract"), strict))
	minStaleness := time.Since(stopTime)
	tolerant := c.waitForAnswer(withMaxStaleness(newGroupRead("contract"), time.Hour))
	require.GreaterOrEqual(t, tolerant.Staleness.AsDuration(), minStaleness)
	c.waitForAnswer(
		withLease(newGroupRead("contract"), c.waitForAnswer(withMaxStaleness(newGroupRead("usage"), time.Hour))),
	)

	response, err := http.Post("http://"+c.Config.Gateways[0].HTTPAddress+"/v1/context", "application/json",
		strings.NewReader(`{"features": {"entity_id": "ann"}}`))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Contains(t, string(body), "SOURCE_LAGGING")
	require.Regexp(t, `crm +\S+ +5s +reads fail +group "contract" +"the slot is gone"`, c.runCommand("", "status"))

	defer c.followIdleSource(producer)()
	c.waitForAnswer(newGroupRead())
	c.requireNoAnswer(withLease(newGroupRead("contract"), usage))
}

func TestVerdictAndWriteSetOutlastRestartsAndTheOutbox(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{OutboxNodeCount: 1, CoordinatorCount: 3})
	const maxLag = time.Second
	producer := c.startCRM(client.MaxSourceLag(maxLag))
	stopFollowing := c.followIdleSource(producer)
	// Reads also fail before the first marker is published, which is not the verdict that must outlast the restart.
	c.waitForAnswer(newGroupRead("contract"))
	stopFollowing()
	require.NoError(t, producer.Flush(c.ctx))
	time.Sleep(maxLag)
	_ = c.waitForSourceLagging(newGroupRead("contract"))
	c.crashNodes(listNames(c.Config.ListNodes())...)
	c.requireNoAnswer(newGroupRead("contract"))
	usage := c.waitForAnswer(newGroupRead("usage"))

	// No coordinator or gateway that runs afterwards has ever heard from the outbox.
	require.NoError(t, c.Kill(c.Config.ListOutboxNodes()[0].Name))
	for _, name := range append(listNames(c.Config.Coordinators), listNames(c.Config.Gateways)...) {
		c.crashNodes(name)
	}
	c.requireNoAnswer(newGroupRead("contract"))
	c.requireNoAnswer(withLease(newGroupRead("contract"), usage))
	c.waitForAnswer(newGroupRead("usage"))
}

func TestStoppedShardIsNoSourceLag(t *testing.T) {
	t.Parallel()
	const maxLag = 3 * time.Second
	c := startCluster(t, cluster.Shape{ReplicaCount: 1})
	producer := c.startCRM(client.MaxSourceLag(maxLag))
	defer c.followIdleSource(producer)()
	// A generation from before the stream's write answers too, but one between that and the first marker does lag.
	c.waitUntil("the first marker is published", func() bool { return len(c.waitForAnswer(newGroupRead("contract")).Features) == 1 })
	require.NoError(t, c.Kill(c.Config.ListReplicas(cluster.StoreDocument, 0)[0].Name))
	c.waitUntil("the generation is older than the bound", func() bool {
		response, err := c.client.GetContext(c.ctx, newGroupRead("contract"))
		require.NotEqual(t, apierror.SourceLagging, apierror.GetReason(err))
		return response.GetStaleness().AsDuration() > maxLag+time.Second
	})
}

func TestDeclaredWriteSetFailsReadsUntilTheFirstMarker(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{})
	c.waitUntilFresh()
	writeSet := &genpinv1.WriteSet{EdgeTypes: []string{"has"}}
	producer := c.openProducer("crm", client.FollowSource(), client.DeclareWriteSet(writeSet))
	require.True(t, proto.Equal(writeSet, producer.GetResumeState().WriteSet))
	require.Equal(t, 5*time.Second, producer.GetResumeState().MaxSourceLag.AsDuration())
	walk := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "n", EdgeTypes: []string{"has"}}}
	c.requireNoAnswer(walk)
	c.waitUntilFresh()
	defer c.followIdleSource(producer)()
	c.waitForAnswer(walk)

	for field, options := range map[string][]client.ProducerOption{
		"max_source_lag":       {client.FollowSource(), client.MaxSourceLag(time.Millisecond)},
		"write_set":            {client.DeclareWriteSet(writeSet)},
		"write_set.edge_types": {client.FollowSource(), client.DeclareWriteSet(&genpinv1.WriteSet{EdgeTypes: []string{""}})},
	} {
		_, err := c.client.OpenProducer(c.ctx, "refused", options...)
		require.Error(t, err)
		require.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField])
	}
}

func TestFirstWriteOfALaggingStreamIsNeverReadable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{})
	producer := c.openProducer("crm", client.FollowSource())
	for index := range 20 {
		edge := newEdge("a", "b")
		edge.GetPutEdge().Type = fmt.Sprint("type-", index)
		receipt, err := producer.Append(c.ctx, []*genpinv1.Event{edge}, nil)
		require.NoError(t, err)
		c.requireNoAnswer(&genpinv1.GetContextRequest{
			Walk:         &genpinv1.WalkQuery{StartNodeId: "a", EdgeTypes: []string{edge.GetPutEdge().Type}},
			SessionToken: receipt.SessionToken,
		})
	}
}

// K1416
func TestSnapshotBesideALaggingStreamPermitsTheOtherData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{})
	// The stream reports no marker, so it lags.
	c.startCRM(client.DeclareWriteSet(&genpinv1.WriteSet{FeatureGroups: []string{"contract"}, Nodes: true, Documents: true}))
	_ = c.waitForSourceLagging(newGroupRead("contract"))
	snapshot, err := c.client.CreateSnapshot(c.ctx, "campaign", "", time.Minute)
	require.NoError(t, err)
	leased := &genpinv1.GetContextResponse{LeaseToken: snapshot.LeaseToken}
	c.waitForAnswer(withLease(newGroupRead("usage"), leased))
	c.requireNoAnswer(withLease(newGroupRead("contract"), leased))
}
