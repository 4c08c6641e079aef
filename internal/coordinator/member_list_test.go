package coordinator

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// lineObserver is a log output that passes on each line.
type lineObserver func(line string)

func (o lineObserver) Write(line []byte) (int, error) {
	o(string(line))
	return len(line), nil
}

func TestCoordinatorWithAnotherMemberListLogsTheDifference(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config := nodetest.NewConfig(t, cluster.Shape{CoordinatorCount: 3})
		nodetest.Start(t, config, "coordinator-1", Run, vfs.NewMem())
		ownConfig := *config
		ownConfig.Coordinators = config.Coordinators[:2]
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var refusal string
		var once sync.Once
		output := lineObserver(func(line string) {
			if strings.Contains(line, "a peer refuses this member") {
				once.Do(func() { refusal = line })
				cancel()
			}
		})
		n, err := node.New(&ownConfig, "coordinator-0", node.Options{FS: vfs.NewMem(), Network: nodetest.GetNetwork(), LogHandler: slog.NewTextHandler(output, nil)})
		require.NoError(t, err)
		require.NoError(t, n.Run(ctx, Run))
		require.Contains(t, refusal, "IDENTITY_MISMATCH")
		require.Contains(t, refusal, "coordinator-0,coordinator-1,coordinator-2")
	})
}
