package nodetest

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

// ThrottledBytesPerSecond is the most that ThrottleNode lets a node send on each connection.
const ThrottledBytesPerSecond = 100_000

// ThrottleNode moves spec to another listen address, and puts a proxy at its address that slows down what the node sends.
func ThrottleNode(t testing.TB, spec *cluster.Node) {
	t.Helper()
	listenAddress := NewConfig(t, cluster.Shape{}).Gateways[0].Address
	spec.ListenAddress = listenAddress
	listener, err := GetNetwork().Listen(spec.Address)
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	running.Go(func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := GetNetwork().Dial(t.Context(), listenAddress)
			if err != nil {
				inbound.Close()
				continue
			}
			closeBoth := func() { inbound.Close(); outbound.Close() }
			context.AfterFunc(t.Context(), closeBoth)
			running.Go(func() {
				defer closeBoth()
				_, _ = io.Copy(outbound, inbound)
			})
			running.Go(func() {
				defer closeBoth()
				copyThrottled(inbound, outbound)
			})
		}
	})
}

func copyThrottled(destination io.Writer, source io.Reader) {
	for buffer := make([]byte, 4<<10); ; {
		count, err := source.Read(buffer)
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
		time.Sleep(time.Duration(count) * time.Second / ThrottledBytesPerSecond)
	}
}

// NewIncompressibleText returns text that takes a throttled connection at least duration.
func NewIncompressibleText(duration time.Duration) string {
	data := make([]byte, int(duration.Seconds()*ThrottledBytesPerSecond))
	random := rand.New(rand.NewPCG(1, 1))
	for index := range data {
		data[index] = byte('0' + random.IntN(64))
	}
	return string(data)
}
