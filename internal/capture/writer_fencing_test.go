package capture

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestResetWithStagedPartsDoesNotFenceASuccessor(t *testing.T) {
	ctx, logger := t.Context(), slog.New(slog.DiscardHandler)
	processes := clustertest.Start(t, nodetest.NewConfig(t, cluster.Shape{PartitionCount: 1}), supervisor.Options{Binary: clustertest.GetBinary(t)})
	genpin, err := client.New(client.Options{Gateways: cluster.ListAddresses(processes.Config.Gateways)})
	require.NoError(t, err)
	defer genpin.Close()
	stagePart := func(w *Writer) {
		require.NoError(t, w.StageWithPosition(ctx, []byte("position")))
		require.NoError(t, w.producer.Flush(ctx))
	}
	first, err := openWriter(ctx, genpin, logger, "genpin")
	require.NoError(t, err)
	for range 2 {
		stagePart(first)
		require.NoError(t, first.Reset(ctx))
		require.Zero(t, first.producer.GetResumeState().StagedPartCount)
	}

	stagePart(first)
	second, err := openWriter(ctx, genpin, logger, "genpin")
	require.NoError(t, err)
	require.Equal(t, apierror.StreamFenced, apierror.GetReason(first.Reset(ctx)))
	stagePart(second)

	require.NoError(t, genpin.DeleteStream(ctx, "genpin"))
	require.Equal(t, apierror.StreamFenced, apierror.GetReason(second.Reset(ctx)))
}
