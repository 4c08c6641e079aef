package streams_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// followIdleSource reports progress until stop is called, which returns a time after the last marker.
func (c *testCluster) followIdleSource(producer *client.Producer) (stop func() time.Time) {
	firstMarker, err := c.client.CreateSourceMarker(c.ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, producer.ReportSourceProgress(c.ctx, firstMarker))
	require.NoError(c.t, producer.Flush(c.ctx))
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) == nil {
			if marker, err := c.client.CreateSourceMarker(ctx); err == nil {
				_ = producer.ReportSourceProgress(ctx, marker)
			}
		}
	})
	return func() time.Time {
		cancel()
		group.Wait()
		return time.Now()
	}
}

func (c *testCluster) readNode(maxStaleness *durationpb.Duration) (*genpinv1.GetContextResponse, error) {
	return c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "n"}, MaxStaleness: maxStaleness})
}

func (c *testCluster) waitUntilFresh() {
	c.t.Helper()
	c.waitUntil("a read with a bound succeeds", func() bool {
		response, err := c.readNode(durationpb.New(time.Second))
		return err == nil && response.PublicationBlocker == nil
	})
}

// requireStaleSince waits until stream is named. No answer until then may claim to be fresher than stopTime.
func (c *testCluster) requireStaleSince(stream string, stopTime time.Time) (blocker *genpinv1.PublicationBlocker) {
	c.t.Helper()
	c.waitUntil("the stream is the blocker", func() bool {
		minStaleness := time.Since(stopTime)
		response, err := c.readNode(nil)
		if err == nil && response.Staleness != nil {
			require.GreaterOrEqual(c.t, response.Staleness.AsDuration(), minStaleness)
		}
		blocker = response.GetPublicationBlocker()
		return blocker.GetStream() == stream && minStaleness > time.Second
	})
	c.waitUntil("a read with a bound names the stream", func() bool {
		_, err := c.readNode(durationpb.New(time.Second))
		require.Error(c.t, err)
		failure := apierror.FromError(err)
		return failure.Reason == apierror.StalenessExceeded && failure.Metadata[apierror.KeyStream] == stream
	})
	return blocker
}

func listNames(nodes []*cluster.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func TestStalenessCoversAStoppedSource(t *testing.T) {
	c := startCluster(t, replicatedShape)
	defer c.followIdleSource(c.openProducer("healthy", client.FollowSource()))()
	producer := c.openProducer("billing", client.FollowSource())
	stopFollowing := c.followIdleSource(producer)
	c.waitUntilFresh()
	stopTime := stopFollowing()
	require.NoError(t, producer.SetSourceStatus(c.ctx, "price is NaN"))
	require.NoError(t, producer.Flush(c.ctx))
	require.Contains(t, c.requireStaleSince("billing", stopTime).Cause, "price is NaN")

	coordinator, sequencer := c.findLeaders()
	response, err := http.Get("http://" + c.Config.FindNode(coordinator).HTTPAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `genpin_coordinator_source_lag_seconds\{stream="billing"\} [1-9]`, string(metrics))
	// A shard that is slow for a moment takes precedence as the blocker.
	statusPattern := regexp.MustCompile(`held back +stream "billing" lags .*\nsource lag +\S+ in stream "billing"`)
	c.waitUntil("status names the stream", func() bool { return statusPattern.MatchString(c.runCommand("", "status")) })

	c.crashNodes(coordinator, sequencer)
	c.requireStaleSince("billing", stopTime)
	c.crashNodes(listNames(c.Config.ListNodes())...)
	c.requireStaleSince("billing", stopTime)

	// The declaration outlasts the producer that made it.
	stopFollowing = c.followIdleSource(c.openProducer("billing"))
	c.waitUntilFresh()
	c.requireStaleSince("billing", stopFollowing())

	c.runCommand("", "stream", "delete", "billing")
	c.waitUntilFresh()
}

func TestStalenessIsUnknownUntilANewSourceReports(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	c.waitUntilFresh()
	producer := c.openProducer("billing", client.FollowSource())
	c.waitUntil("the stream is the blocker", func() bool {
		response, err := c.readNode(nil)
		return err == nil && response.PublicationBlocker.GetStream() == "billing"
	})
	response, err := c.readNode(nil)
	require.NoError(t, err)
	require.Nil(t, response.Staleness)
	_, err = c.readNode(durationpb.New(time.Hour))
	require.Equal(t, apierror.StalenessExceeded, apierror.GetReason(err))
	require.Equal(t, "billing", apierror.FromError(err).Metadata[apierror.KeyStream])
	defer c.followIdleSource(producer)()
	c.waitUntilFresh()
}
