package shard

import (
	"context"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/bilmora/genpin/internal/wait"
)

// A transfer from another site shares its link with Raft and with confirmations, and TCP would fill that link's queue.
// So its receiver probes the sender, and reads more slowly while the round trip is above its lowest value.
// See journal/site-rebuild.md.
const (
	transferProbeInterval = 50 * time.Millisecond
	transferProbeTimeout  = time.Second
	// maxQueueDelay is what a transfer may add to the round trip.
	maxQueueDelay = 5 * time.Millisecond
	// The rates are in bytes per second. Each probe adds transferRateStep, or multiplies by transferRateBackoff.
	minTransferRate     = 1 << 20
	transferRateStep    = 512 << 10
	transferRateBackoff = 0.75
	pacedReadBytes      = 128 << 10
)

// transferRate decides the rate of one transfer. It has no clock and does no I/O.
type transferRate struct {
	bytesPerSecond  float64
	lowestRoundTrip time.Duration
	// recent has the newest round trips. A queue delays them all, and a busy processor only some.
	recent [3]time.Duration
}

func newTransferRate() *transferRate {
	return &transferRate{bytesPerSecond: 4 * minTransferRate, lowestRoundTrip: math.MaxInt64}
}

// recordRoundTrip returns the new rate.
func (r *transferRate) recordRoundTrip(roundTrip time.Duration) (bytesPerSecond float64) {
	r.lowestRoundTrip = min(r.lowestRoundTrip, roundTrip)
	copy(r.recent[1:], r.recent[:])
	r.recent[0] = roundTrip
	if slices.Min(r.recent[:])-r.lowestRoundTrip > maxQueueDelay {
		r.bytesPerSecond = max(r.bytesPerSecond*transferRateBackoff, minTransferRate)
	} else {
		r.bytesPerSecond += transferRateStep
	}
	return r.bytesPerSecond
}

// pacedReader reads input at the rate of limiter.
type pacedReader struct {
	ctx     context.Context
	input   io.Reader
	limiter *rate.Limiter
	// notifyRead is called for each read, because the socket is idle while a received message is consumed.
	notifyRead func()
}

// paceTransfer returns input at the rate that the path of connection allows. It probes that until ctx ends.
func paceTransfer(ctx context.Context, input io.Reader, connection *grpc.ClientConn, notifyRead func()) io.Reader {
	state := newTransferRate()
	// The burst makes up for timers that fire late.
	limiter := rate.NewLimiter(rate.Limit(state.bytesPerSecond), 4*pacedReadBytes)
	go func() {
		for ctx.Err() == nil {
			limiter.SetLimit(rate.Limit(state.recordRoundTrip(measureRoundTrip(ctx, connection))))
			_ = wait.Sleep(ctx, transferProbeInterval)
		}
	}()
	return &pacedReader{ctx: ctx, input: input, limiter: limiter, notifyRead: notifyRead}
}

// measureRoundTrip returns transferProbeTimeout if the peer does not answer.
func measureRoundTrip(ctx context.Context, connection *grpc.ClientConn) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, transferProbeTimeout)
	defer cancel()
	startTime := time.Now()
	if _, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err != nil {
		return transferProbeTimeout
	}
	return time.Since(startTime)
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer[:min(len(buffer), pacedReadBytes)])
	if err != nil {
		return byteCount, err
	}
	r.notifyRead()
	return byteCount, r.limiter.WaitN(r.ctx, byteCount)
}
