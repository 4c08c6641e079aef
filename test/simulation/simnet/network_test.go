package simnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// link is one connection between two machines.
type link struct {
	*Network
	clientMachine, serverMachine *Machine
	clientStack, serverStack     *Stack
	client, server               net.Conn
}

func runWithLink(t *testing.T, test func(*testing.T, *link)) {
	synctest.Test(t, func(t *testing.T) {
		l := &link{Network: New(1)}
		l.clientMachine = l.AddMachine()
		l.serverMachine = l.AddMachine()
		l.clientStack = l.clientMachine.NewStack()
		l.serverStack = l.serverMachine.NewStack()
		listener, err := l.serverStack.Listen(l.serverMachine.FormatAddress(1))
		require.NoError(t, err)
		l.client, err = l.dialServer(t)
		require.NoError(t, err)
		l.server, err = listener.Accept()
		require.NoError(t, err)
		test(t, l)
	})
}

func (l *link) dialServer(t *testing.T) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return l.clientStack.Dial(ctx, l.serverMachine.FormatAddress(1))
}

func sendText(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

// receiveText returns what arrives within timeout, and the error that ends the reading.
func receiveText(conn net.Conn, timeout time.Duration) (string, error) {
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	content, err := io.ReadAll(conn)
	return string(content), err
}

func requireReceived(t *testing.T, conn net.Conn, timeout time.Duration, expectedText string, expectedErr error) {
	t.Helper()
	text, err := receiveText(conn, timeout)
	require.Equal(t, expectedText, text)
	require.ErrorIs(t, err, expectedErr)
}

func TestCutHoldsBackOneDirectionUntilItHeals(t *testing.T) {
	runWithLink(t, func(t *testing.T, l *link) {
		l.SetCut(l.clientMachine, l.serverMachine, true)
		sendText(t, l.server, "reply")
		requireReceived(t, l.client, time.Second, "reply", os.ErrDeadlineExceeded)
		sendText(t, l.client, "first ")
		sendText(t, l.client, "second")
		require.NoError(t, l.client.Close())
		requireReceived(t, l.server, time.Second, "", os.ErrDeadlineExceeded)
		_, err := l.dialServer(t)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		l.Heal()
		requireReceived(t, l.server, time.Second, "first second", nil)
	})
}

func TestEndOfAProcessIsAnnounced(t *testing.T) {
	runWithLink(t, func(t *testing.T, l *link) {
		l.SetDelay(l.serverMachine, l.clientMachine, 30*time.Millisecond)
		sendText(t, l.server, "last")
		l.serverStack.Close()
		requireReceived(t, l.client, 30*time.Millisecond, "", os.ErrDeadlineExceeded)
		requireReceived(t, l.client, time.Millisecond, "last", nil)
		_, err := l.dialServer(t)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestPowerLossIsSilentUntilTheMachineReturns(t *testing.T) {
	runWithLink(t, func(t *testing.T, l *link) {
		l.serverStack.CutPower()
		requireReceived(t, l.client, time.Minute, "", os.ErrDeadlineExceeded)
		_, err := l.dialServer(t)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		l.serverMachine.NewStack()
		sendText(t, l.client, "request")
		requireReceived(t, l.client, time.Millisecond, "", syscall.ECONNRESET)
	})
}

func TestPausedProcessFillsItsBuffer(t *testing.T) {
	runWithLink(t, func(t *testing.T, l *link) {
		l.serverStack.SetPaused(true)
		copiedCount := make(chan int64)
		go func() {
			count, _ := io.Copy(io.Discard, l.server)
			copiedCount <- count
		}()
		require.NoError(t, l.client.SetWriteDeadline(time.Now().Add(time.Second)))
		count, err := l.client.Write(make([]byte, 2*bufferBytes))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, bufferBytes, count)
		require.NoError(t, l.client.Close())
		l.serverStack.SetPaused(false)
		require.EqualValues(t, bufferBytes, <-copiedCount)
	})
}
