//go:build !race

package direct

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/testlog"
)

// connectSockets returns the ends of a connection that has exchanged a handshake. wrapClient may replace the client's.
func connectSockets(t *testing.T, wrapClient func(net.Conn) net.Conn) (client, server *socket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	if wrapClient != nil {
		dialed = wrapClient(dialed)
	}
	client = newSocket(dialed)
	server = newSocket(accepted)
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	requireTransfer(t, client, server, "header")
	requireTransfer(t, server, client, "answer")
	return client, server
}

func connectSharedSockets(t *testing.T, wrapClient func(net.Conn) net.Conn) (client, server *socket) {
	client, server = connectSockets(t, wrapClient)
	offer := newSharingOffer(client)
	defer offer.close()
	server.shareMemory(acceptSharingOffer(server, offer.header))
	client.shareMemory(offer.receiveChannel())
	require.NotNil(t, client.shared.Load())
	return client, server
}

func requireTransfer(t *testing.T, writer, reader *socket, text string) {
	t.Helper()
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	received := make([]byte, len(text))
	_, err = io.ReadFull(reader, received)
	require.NoError(t, err)
	require.Equal(t, text, string(received))
}

func TestBytesKeepTheirOrderAcrossMemoryAndSocket(t *testing.T) {
	seed := testlog.DrawSeed(t)
	client, server := connectSharedSockets(t, nil)
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
	var group errgroup.Group
	for index, ends := range [][2]*socket{{client, server}, {server, client}} {
		// The writer waits for the reader at times, so that it returns to the memory.
		caughtUp := make(chan int, len(expected)/1024)
		group.Go(func() error {
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			for offset := 0; offset < len(expected); {
				end := min(offset+1+random.IntN(1<<random.IntN(20)), len(expected))
				if _, err := ends[0].Write(expected[offset:end]); err != nil {
					return err
				}
				offset = end
				for isWaiting := random.IntN(4) == 0; isWaiting; {
					isWaiting = <-caughtUp < offset
				}
			}
			return nil
		})
		group.Go(func() error {
			random := rand.New(rand.NewPCG(^seed, uint64(index)))
			buffer := make([]byte, 128<<10)
			for offset := 0; offset < len(expected); {
				count, err := ends[1].Read(buffer[:1+random.IntN(len(buffer))])
				if err != nil || !bytes.Equal(buffer[:count], expected[offset:offset+count]) {
					t.Errorf("the %d bytes at offset %d differ, or the read failed: %v", count, offset, err)
					close(caughtUp)
					return ends[0].Close()
				}
				offset += count
				caughtUp <- offset
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for _, end := range []*socket{client, server} {
		require.Greater(t, end.shared.Load().outbound.position, uint64(2*ringCapacity))
		require.Greater(t, end.writtenBytes, uint64(ringCapacity))
	}
}

func TestReaderGetsTheLastBytesAndTheEndOfAPeer(t *testing.T) {
	client, server := connectSharedSockets(t, nil)
	_, err := io.WriteString(client, "last")
	require.NoError(t, err)
	client.Close()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "last", string(received))
}

func TestWriterThatNeverReadsNoticesTheEndOfAPeer(t *testing.T) {
	client, server := connectSharedSockets(t, nil)
	server.Close()
	for range probeWriteCount {
		_, _ = client.Write([]byte{1})
	}
	require.True(t, client.shared.Load().hasPeerEnded.Load())
	require.Eventually(t, func() bool {
		_, err := client.Write([]byte{1})
		return err != nil
	}, time.Minute, time.Millisecond)
}

func TestCloseEndsAWaitingRead(t *testing.T) {
	client, _ := connectSharedSockets(t, nil)
	time.AfterFunc(10*time.Millisecond, func() { client.Close() })
	_, err := client.Read(make([]byte, 1))
	require.Error(t, err)
}

func TestInvalidPositionsOfAPeerCauseNoInvalidAccess(t *testing.T) {
	client, server := connectSharedSockets(t, nil)
	channel := client.shared.Load()
	channel.inbound.counters.ringRead.Store(1 << 40)
	requireTransfer(t, server, client, "through the socket")
	channel.outbound.counters.ringWritten.Store(ringCapacity + 1)
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, errInvalidRing)
}

func TestStreamStaysOnItsSocketUnlessBothEndsShare(t *testing.T) {
	for name, changeHeader := range map[string]func(fields []string){
		"proxy":           func(fields []string) { fields[0] = "127.0.0.1:1" },
		"another machine": func(fields []string) { fields[1] = "absent" },
		"wrong secret":    func(fields []string) { fields[2] = "wrong" },
	} {
		t.Run(name, func(t *testing.T) {
			client, server := connectSockets(t, nil)
			offer := newSharingOffer(client)
			fields := strings.Fields(offer.header)
			changeHeader(fields)
			server.shareMemory(acceptSharingOffer(server, strings.Join(fields, " ")))
			require.Nil(t, offer.receiveChannel())
			offer.close()
			requireTransfer(t, server, client, "response")
			requireTransfer(t, client, server, "request")
		})
	}
}

func TestInjectedPartitionHoldsSharedBytes(t *testing.T) {
	injector := fault.NewInjector(fault.SystemProcess{})
	defer injector.Close()
	client, server := connectSharedSockets(t, func(conn net.Conn) net.Conn {
		wrapped, err := injector.Dial(t.Context(), "server", "", func() (net.Conn, error) { return conn, nil })
		require.NoError(t, err)
		return wrapped
	})
	setPartition := func(names ...string) {
		partition := &faultpb.NetworkPartition{BlockedSenders: names, BlockedReceivers: names}
		_, err := injector.SetFaults(t.Context(), &faultpb.SetFaultsRequest{Partition: partition})
		require.NoError(t, err)
	}
	setPartition("server")
	arrived := make(chan error, 2)
	for _, end := range []*socket{client, server} {
		_, err := end.Write([]byte{1})
		require.NoError(t, err)
		go func() {
			_, err := end.Read(make([]byte, 1))
			arrived <- err
		}()
	}
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, arrived)
	setPartition()
	require.NoError(t, <-arrived)
	require.NoError(t, <-arrived)
	// The injector counts the held byte as queued until shortly after its delivery, and writes use the socket until then.
	for deadline := time.Now().Add(time.Minute); client.shared.Load().outbound.position == 0; {
		require.True(t, time.Now().Before(deadline), "no write has used the shared memory")
		requireTransfer(t, client, server, "healed")
	}
}

func TestOnlyAdmittedCallsShareMemoryUpToTheLimit(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	f := newFixture(t, true, true, echoMessages)
	isShared := func(stream grpc.ClientStream) bool { return stream.(*ClientStream).socket.shared.Load() != nil }
	initialCount := countDescriptors()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.isRefusing.Store(true)
	require.False(t, isShared(f.openStream(ctx, t)))
	f.isRefusing.Store(false)
	for index := range maxSharedStreams + 1 {
		stream := f.openStream(ctx, t)
		require.Equal(t, index < maxSharedStreams, isShared(stream))
		require.NoError(t, stream.SendMsg(wrapperspb.Bytes([]byte("echo"))))
		require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
	}
	cancel()
	require.Eventually(t, func() bool { return countDescriptors() <= initialCount }, time.Minute, time.Millisecond)
	require.True(t, isShared(f.openStream(t.Context(), t)))
}
