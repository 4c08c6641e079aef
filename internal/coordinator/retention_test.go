package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// newClockedCoordinator returns a member that has only its state machine, and whose clock reads *now.
func newClockedCoordinator(n *node.Node, now *time.Duration) *coordinator {
	getTime := func() time.Duration { return *now }
	return &coordinator{node: n, getTime: getTime, stateMachine: &stateMachine{getTime: getTime}}
}

func (c *coordinator) applyPublication(generation uint64) {
	c.stateMachine.Apply(0, record{historyID: testHistoryID, published: generation}.encode())
}

func TestShortenedWindowKeepsOutstandingLeases(t *testing.T) {
	disk := vfs.NewMem()
	var now time.Duration
	startMember := func(leaseTTL time.Duration) *coordinator {
		now = 0
		c := newClockedCoordinator(&node.Node{Config: &cluster.Config{LeaseTTL: leaseTTL}, FS: disk, Logger: slog.Default()}, &now)
		require.NoError(t, c.loadLongestWindow())
		c.applyPublication(5)
		return c
	}
	startMember(time.Minute)
	// A second restart within the previous window must not forget it.
	for range 2 {
		c := startMember(time.Second)
		now = 30 * time.Second
		c.applyPublication(6)
		now = time.Minute
		require.Zero(t, c.computeAllowedFloor())
		now++
		require.EqualValues(t, 6, c.computeAllowedFloor())
	}

	disk = vfs.NewMem()
	startMember(2 * time.Millisecond)
	startMember(time.Millisecond).recordShorterWindow(t.Context())
	require.Equal(t, time.Millisecond, startMember(time.Millisecond).longestWindow)
}

func TestRestartedMembersCopyPublicationTimes(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config := nodetest.NewConfig(t, cluster.Shape{CoordinatorCount: 3})
		window := config.GetRetentionWindow()
		var members [3]*coordinator
		var clocks [3]time.Duration
		for index, spec := range config.Coordinators {
			nodetest.StartServices(t, config, spec.Name, func(n *node.Node) {
				members[index] = newClockedCoordinator(n, &clocks[index])
				members[index].longestWindow = window
				coordinatorpb.RegisterCoordinatorMemberServiceServer(n.GRPC, &memberService{coordinator: members[index]})
			})
		}
		for generation := uint64(1); generation <= 10; generation++ {
			clocks[0] += time.Second
			members[0].applyPublication(generation)
		}
		// Each restarted member has its times only from the one before.
		for index := 1; index < len(members); index++ {
			members[index].copyPublicationTimes(context.Background(), config.Coordinators[index-1].Name)
			members[index].applyPublication(8)
		}
		for elapsed, expectedFloor := range map[time.Duration]uint64{window - 9*time.Second: 0, window - 5*time.Second: 4, window: 8} {
			require.Equal(t, expectedFloor, members[2].stateMachine.computeFloor(elapsed, window), "after %s", elapsed)
		}

		members[2].stateMachine.copyPublications(testHistoryID+1, []timedGeneration{{8, -window}})
		require.Zero(t, members[2].stateMachine.computeFloor(time.Second, window), "the times of another history do not count")
	})
}
