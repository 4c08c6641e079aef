package fault

import (
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/wait"
)

func TestMain(m *testing.M) {
	wait.UseSimulatedTime()
	os.Exit(m.Run())
}

func newLinkedInjector(spec cluster.EmulatedLink) *Injector {
	injector := NewInjector(SystemProcess{})
	spec.Sites = []string{"east", "west"}
	injector.EmulateLinks("west", []cluster.EmulatedLink{spec})
	return injector
}

// dialPipe returns both ends of a connection to a node at site.
func dialPipe(t *testing.T, injector *Injector, site string) (local, remote net.Conn) {
	localEnd, remote := net.Pipe()
	local, err := injector.Dial(t.Context(), "peer", site, func() (net.Conn, error) { return localEnd, nil })
	require.NoError(t, err)
	t.Cleanup(func() {
		local.Close()
		remote.Close()
		time.Sleep(time.Minute) // the ends of the streams cross the link
	})
	return local, remote
}

// measureTransfer returns how long byteCount bytes take from sender to receiver.
func measureTransfer(t *testing.T, sender, receiver net.Conn, byteCount int) time.Duration {
	startTime := time.Now()
	go func() { _, _ = sender.Write(make([]byte, byteCount)) }()
	_, err := io.ReadFull(receiver, make([]byte, byteCount))
	assert.NoError(t, err)
	return time.Since(startTime)
}

func TestLinkDelaysHandshakeAndBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := newLinkedInjector(cluster.EmulatedLink{RoundTrip: 30 * time.Millisecond})
		startTime := time.Now()
		local, remote := dialPipe(t, injector, "east")
		assert.Equal(t, 30*time.Millisecond, time.Since(startTime))
		assert.Equal(t, 15*time.Millisecond, measureTransfer(t, local, remote, 1<<20), "segments are pipelined")
		assert.Equal(t, 15*time.Millisecond, measureTransfer(t, remote, local, 7))
		assert.Equal(t, map[string]uint64{"east": 1 << 20, "west": 7}, injector.CountLinkBytes())

		local, remote = dialPipe(t, injector, "west")
		assert.Zero(t, measureTransfer(t, local, remote, 1), "there is no link within a site")
	})
}

func TestJitterKeepsOrderAndCloseFollowsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := newLinkedInjector(cluster.EmulatedLink{RoundTrip: 30 * time.Millisecond, Jitter: 2 * time.Millisecond})
		local, remote := dialPipe(t, injector, "east")
		startTime := time.Now()
		var expected []byte
		for index := range 200 {
			expected = append(expected, byte(index))
			_, err := local.Write(expected[index:])
			require.NoError(t, err)
		}
		require.NoError(t, local.Close())
		received, err := io.ReadAll(remote)
		require.NoError(t, err)
		assert.Equal(t, expected, received)
		assert.Greater(t, time.Since(startTime), 15*time.Millisecond)
		assert.LessOrEqual(t, time.Since(startTime), 16*time.Millisecond)
	})
}

func TestConnectionsShareTheBandwidthOfASlowSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := newLinkedInjector(cluster.EmulatedLink{RoundTrip: 30 * time.Millisecond, MegabitsPerSecond: 2000})
		first, firstRemote := dialPipe(t, injector, "east")
		second, secondRemote := dialPipe(t, injector, "east")
		assert.InDelta(t, 0.115, measureTransfer(t, firstRemote, first, 25_000_000).Seconds(), 0.001)

		slow := &faultpb.SlowSite{Site: "east", AddedRoundTrip: durationpb.New(400 * time.Millisecond), MegabitsPerSecond: 10}
		setFaults(t, injector, &faultpb.SetFaultsRequest{SlowSite: slow})
		var transfers sync.WaitGroup
		transfers.Go(func() { assert.InDelta(t, 2.215, measureTransfer(t, first, firstRemote, 1_250_000).Seconds(), 0.03) })
		transfers.Go(func() { assert.InDelta(t, 2.215, measureTransfer(t, second, secondRemote, 1_250_000).Seconds(), 0.03) })
		transfers.Wait()

		setFaults(t, injector, &faultpb.SetFaultsRequest{ClearAll: true})
		assert.InDelta(t, 0.015, measureTransfer(t, first, firstRemote, 1).Seconds(), 0.001, "the link itself stays")
	})
}
