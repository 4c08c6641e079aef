package upgrade

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/wait"
)

func TestStreamOfTheReleaseCountsForAllDataUntilItDeclaresAWriteSet(t *testing.T) {
	t.Parallel()
	installedPath := filepath.Join(t.TempDir(), "genpin")
	installBinary(t, installedPath, buildRelease(t, format3ReleaseCommit).binary)
	config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, PartitionCount: 1})
	processes := clustertest.Start(t, config, supervisor.Options{Binary: installedPath})
	genpin, err := client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	defer genpin.Close()
	readWalk := func() error {
		_, err := genpin.GetContext(
			t.Context(),
			&genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "any"}},
		)
		return err
	}

	ctx, stopSources := context.WithCancel(t.Context())
	var sources sync.WaitGroup
	defer sources.Wait()
	defer stopSources()
	// The release reports only the older of these, which changes with each marker.
	for _, stream := range []string{"articles", "crm"} {
		producer, err := genpin.OpenProducer(ctx, stream, client.FollowSource())
		require.NoError(t, err)
		sources.Go(func() {
			defer producer.Close()
			for wait.Sleep(ctx, 50*time.Millisecond) == nil {
				if marker, err := genpin.CreateSourceMarker(ctx); err == nil {
					_ = producer.ReportSourceProgress(ctx, marker)
				}
				assert.NotEqual(t, apierror.SourceLagging, apierror.GetReason(readWalk()))
			}
		})
	}
	installBinary(t, installedPath, clustertest.GetBinary(t))
	for _, spec := range config.ListNodes() {
		require.NoError(t, processes.Stop(spec.Name))
		require.NoError(t, processes.Start(spec.Name))
		require.NoError(t, processes.WaitUntilServing(ctx, spec.Name))
	}
	waitForFormatVersion(t, processes, format.Current)
	stopSources()
	sources.Wait()

	for _, stream := range []string{"articles", "crm"} {
		waitUntil(t, "the walk fails because of "+stream, func() bool {
			err := readWalk()
			return apierror.GetReason(err) == apierror.SourceLagging &&
				apierror.FromError(err).Metadata["stream"] == stream
		})
		producer, err := genpin.OpenProducer(t.Context(), stream, client.FollowSource(),
			client.DeclareWriteSet(&genpinv1.WriteSet{Documents: true}))
		require.NoError(t, err)
		marker, err := genpin.CreateSourceMarker(t.Context())
		require.NoError(t, err)
		require.NoError(t, producer.ReportSourceProgress(t.Context(), marker))
		require.NoError(t, producer.Flush(t.Context()))
		producer.Close()
	}
	waitUntil(t, "the walk succeeds", func() bool { return readWalk() == nil })
}
