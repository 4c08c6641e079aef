package readlog

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const testDeadline = time.Hour

func openLog(t *testing.T, directory string) *Log {
	log, err := Open(Options{Directory: directory, ErasureDeadline: testDeadline, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	require.NoError(t, err)
	return log
}

func listFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	return paths
}

func TestRecordLeavesWithinTheErasureDeadline(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		request, err := (&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "ann"}}).MarshalVT()
		require.NoError(t, err)
		log := openLog(t, directory)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go log.Run(ctx)
		log.AddRead("agent", request, nil)
		time.Sleep(testDeadline / 2)
		synctest.Wait()
		require.Len(t, listFiles(t, directory), 1)
		content, err := os.ReadFile(listFiles(t, directory)[0])
		require.NoError(t, err)
		require.Contains(t, string(content), `"caller":"agent","generation":"0","ids":["ann"]`)
		time.Sleep(testDeadline / 2)
		synctest.Wait()
		require.Empty(t, listFiles(t, directory))
	})
}

func TestUnloggedReadsAreCounted(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "log")
	log := openLog(t, directory)
	for range maxQueuedCount + 1 {
		log.AddRead("", nil, nil)
	}
	require.Equal(t, 1.0, testutil.ToFloat64(log.droppedReads))
	require.NoError(t, os.Remove(directory))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(ctx)
	require.EqualValues(t, maxQueuedCount+1, testutil.ToFloat64(log.droppedReads))
}

// K1314
func TestUndecodableReadIsLoggedBesideTheOthers(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory)
	log.AddRead("before", nil, nil)
	log.AddRead("undecodable", []byte{0x20, 0}, nil)
	log.AddRead("after", nil, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(ctx)
	content, err := os.ReadFile(listFiles(t, directory)[0])
	require.NoError(t, err)
	require.Regexp(t, `"before".*\n.*"undecodable".*\n.*"after"`, string(content))
}
