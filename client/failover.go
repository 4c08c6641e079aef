package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A call that makes no progress for a whole watchInterval has its endpoint probed.
	watchInterval = 100 * time.Millisecond
	// A probe's timeout doubles after each failure, so that a slow link is not mistaken for a dead node.
	minProbeTimeout = 300 * time.Millisecond
	maxProbeTimeout = 5 * time.Second
	retryDelay      = 20 * time.Millisecond
	// failoverTimeout is how long a call without a deadline keeps trying endpoints.
	failoverTimeout = 30 * time.Second
	// demotionDuration is how long a server that could not reach the others gets no first attempt.
	demotionDuration = 5 * time.Second
)

// endpoint is one server. It is avoided from a transport failure until it answers a probe.
type endpoint struct {
	address      string
	connection   *grpc.ClientConn
	lifetime     context.Context
	isAvoided    atomic.Bool
	probeTimeout atomic.Int64
	// isMisdirected is set while the latest call was refused by a server of another cluster.
	isMisdirected atomic.Bool
	// isRemoved is set while address is no longer in its pool, and ends the probes of avoid.
	isRemoved atomic.Bool
	// socket is the latest one of connection.
	socket atomic.Pointer[net.Conn]
	// unrepeatableCount calls are in progress whose outcome would be unknown if socket were closed.
	unrepeatableCount atomic.Int32
	// refusalTime is when the server last answered a call with UNAVAILABLE. It would still answer a probe.
	refusalTime timing.AtomicTime
	// location is nil until the server has answered the survey, which runs while isSurveyed is set.
	location   atomic.Pointer[location]
	isSurveyed atomic.Bool
}

func newEndpoint(lifetime context.Context, address string, options Options, identity *clusterIdentity) (e *endpoint, err error) {
	e = &endpoint{address: address, lifetime: lifetime}
	e.connection, err = dialAddress(address, options, identity, func(socket net.Conn) { e.socket.Store(&socket) })
	return e, err
}

// endpointPool is a set of servers that can replace each other.
type endpointPool struct {
	endpoints atomic.Pointer[[]*endpoint]
	counter   atomic.Uint32
	// discovery is nil if Options has supplied the addresses.
	discovery *outboxDiscovery
	// surveyWait ends with the first answer of the survey. onLocation, unless it is nil, is called after each.
	surveyWait    context.Context
	endSurveyWait context.CancelFunc
	onLocation    func()
	// startDiscovery, unless it is nil, is called whenever the pool is used.
	startDiscovery func()
	// leaderCheckTimeout holds the time.Duration after which Append tries another outbox node.
	leaderCheckTimeout atomic.Int64
}

func (p *endpointPool) listEndpoints() []*endpoint { return *p.endpoints.Load() }

func (c *Client) getEndpoint(address string) (*endpoint, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if c.endpoints[address] == nil {
		created, err := newEndpoint(c.lifetime, address, c.options, c.identity)
		if err != nil {
			return nil, err
		}
		c.endpoints[address] = created
	}
	return c.endpoints[address], nil
}

func (c *Client) getEndpoints(addresses []string) (endpoints []*endpoint, err error) {
	for _, address := range addresses {
		endpoint, err := c.getEndpoint(address)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

func (c *Client) newPool(addresses []string) (*endpointPool, error) {
	endpoints, err := c.getEndpoints(addresses)
	if err != nil {
		return nil, err
	}
	pool := &endpointPool{}
	pool.surveyWait, pool.endSurveyWait = context.WithCancel(c.lifetime)
	pool.endpoints.Store(&endpoints)
	pool.counter.Store(rand.Uint32())
	return pool, nil
}

// pickEndpoint returns the endpoint for the attempt after the one on previous, which is nil for a call's first. Later
// attempts ignore distance, because the whole nearest site may be cut off.
func (p *endpointPool) pickEndpoint(previous *endpoint) *endpoint {
	if previous == nil {
		return p.pickNearestEndpoint()
	}
	return p.pickNextEndpoint(previous)
}

// pickNextEndpoint returns the next endpoint in turn, preferring one that is neither avoided nor excluded.
func (p *endpointPool) pickNextEndpoint(excluded *endpoint) *endpoint {
	endpoints := p.listEndpoints()
	var candidate *endpoint
	for range endpoints {
		candidate = endpoints[p.counter.Add(1)%uint32(len(endpoints))]
		if candidate != excluded && !candidate.isAvoided.Load() {
			return candidate
		}
	}
	// Concurrent callers advance the counter too, so the loop above may have skipped an endpoint.
	for _, other := range endpoints {
		if other != excluded && !other.isAvoided.Load() {
			return other
		}
	}
	if excluded != nil && !excluded.isAvoided.Load() {
		return excluded
	}
	return endpoints[rand.IntN(len(endpoints))]
}

// isMisdirected reports whether every address leads to another cluster, as after a restore under a new cluster_id.
func (p *endpointPool) isMisdirected() bool {
	return !slices.ContainsFunc(p.listEndpoints(), func(e *endpoint) bool { return !e.isMisdirected.Load() })
}

// findUsableEndpoint returns the endpoint with address, or nil if there is none or it is avoided.
func (p *endpointPool) findUsableEndpoint(address string) *endpoint {
	for _, candidate := range p.listEndpoints() {
		if candidate.address == address && !candidate.isAvoided.Load() {
			return candidate
		}
	}
	return nil
}

// probe returns nil if the server answers a health check with anything at all.
func (e *endpoint) probe(ctx context.Context) error {
	err := e.checkHealth(ctx)
	if err == nil && time.Duration(e.probeTimeout.Load()) > minProbeTimeout {
		// The answer may have waited for the end of a pause, which must not delay the next failover.
		// A slow link is as slow again.
		return e.checkHealth(ctx)
	}
	return err
}

// checkHealth makes one health check, and adapts the timeout of the next.
func (e *endpoint) checkHealth(ctx context.Context) error {
	timeout := max(minProbeTimeout, time.Duration(e.probeTimeout.Load()))
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket := e.socket.Load()
	meter := transferMeter{endpoint: e}
	meter.takeSample()
	_, err := grpc_health_v1.NewHealthClient(e.connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	switch status.Code(err) {
	case codes.DeadlineExceeded:
		e.probeTimeout.Store(int64(min(2*timeout, maxProbeTimeout)))
		if meter.hasMovedBytes() {
			return nil // the check waits behind a large message
		}
		// The connection may be lost while a new one would work, and TCP takes minutes to notice that.
		if socket != nil && time.Since(start) >= timeout && e.unrepeatableCount.Load() == 0 {
			(*socket).Close()
		}
	case codes.Unavailable, codes.Canceled:
	default:
		e.probeTimeout.Store(int64(min(3*time.Since(start), maxProbeTimeout)))
		return nil
	}
	return &Error{Code: codes.Unavailable, Message: e.address + " does not answer: " + status.Convert(err).Message()}
}

// avoid takes the endpoint out of rotation until it answers a probe.
func (e *endpoint) avoid() {
	if !e.isAvoided.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer e.isAvoided.Store(false)
		for wait.Sleep(e.lifetime, watchInterval) == nil && !e.isRemoved.Load() && e.probe(e.lifetime) != nil {
		}
	}()
}

// watchCall returns a context for one call, and a function that ends the call and converts its
// error. The context ends early if isStalled, which is polled every watchInterval, is true and the
// server does not answer a probe; a paused or cut-off server breaks no connection by itself.
func (e *endpoint) watchCall(ctx context.Context, isStalled func() bool) (context.Context, func(error) error) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.Sleep(ctx, watchInterval) == nil {
			if isStalled() {
				if err := e.probe(ctx); err != nil && isStalled() {
					cancel(err)
				}
			}
		}
	}()
	return ctx, func(err error) error {
		probeErr, hasFailedProbe := errors.AsType[*Error](context.Cause(ctx))
		hasEnded := ctx.Err() != nil
		cancel(nil)
		e.isMisdirected.Store(apierror.GetReason(err) == apierror.IdentityMismatch)
		switch {
		case err == nil:
			return nil
		case e.lifetime.Err() != nil:
			return ErrClosed
		case hasFailedProbe:
			err = probeErr
		case errors.Is(err, io.EOF):
			err = &Error{Code: codes.Unavailable, Message: e.address + " ended the call"}
		}
		converted := apierror.FromError(err)
		if !hasEnded {
			converted = convertStreamReset(converted)
		}
		if converted.Code == codes.Unavailable && converted.Reason == "" {
			e.avoid()
		} else if converted.Code == codes.Unavailable {
			e.refusalTime.Set(time.Now())
		}
		if socket := e.socket.Load(); socket != nil && converted.Reason == apierror.IdentityMismatch && e.unrepeatableCount.Load() == 0 {
			// The next connection resolves the address again.
			(*socket).Close()
		}
		return converted
	}
}

// convertStreamReset returns UNAVAILABLE for the codes that gRPC gives a stream which a proxy has reset. The errors
// of genpin's servers have a reason.
func convertStreamReset(err *Error) *Error {
	if err.Reason == "" && (err.Code == codes.Internal || err.Code == codes.Canceled) {
		return &Error{Code: codes.Unavailable, Message: err.Message}
	}
	return err
}

// watchUnrepeatableCall is watchCall for a call that no other server can take over. Ending it early would only turn a
// slow success into an unknown outcome, so the server is not judged before maxProbeTimeout.
func (e *endpoint) watchUnrepeatableCall(ctx context.Context) (context.Context, func(error) error) {
	start := time.Now()
	e.unrepeatableCount.Add(1)
	ctx, finishCall := e.watchCall(ctx, func() bool { return time.Since(start) > maxProbeTimeout })
	return ctx, func(err error) error {
		e.unrepeatableCount.Add(-1)
		return finishCall(err)
	}
}

func isAlwaysStalled() bool { return true }

// isRetryable reports whether repeating an idempotent call can succeed.
func isRetryable(err error) bool {
	converted := apierror.FromError(err)
	return converted.Code == codes.Unavailable || converted.Reason == apierror.Overloaded
}

// canRetry reports whether repeating an idempotent call that failed with err can succeed on an endpoint of the pool.
func (p *endpointPool) canRetry(err error) bool { return isRetryable(err) && !p.isMisdirected() }

// failoverTimer measures for how long the attempts of a call have failed. The zero value is ready to use.
type failoverTimer struct{ firstFailureTime time.Time }

// recordFailure reports whether failoverTimeout has passed. An attempt that lasted so long had a working server, and
// restarts the timer.
func (t *failoverTimer) recordFailure(attemptStartTime, now time.Time) (hasExpired bool) {
	if t.firstFailureTime.IsZero() || now.Sub(attemptStartTime) > failoverTimeout {
		t.firstFailureTime = now
	}
	return now.Sub(t.firstFailureTime) > failoverTimeout
}

// callWithFailover repeats an idempotent call on the endpoints of pool until it succeeds, fails
// permanently, or ctx ends (or, if ctx has no deadline, it has failed for failoverTimeout).
func callWithFailover[Response any](ctx context.Context, pool *endpointPool,
	call func(context.Context, *grpc.ClientConn) (Response, error)) (Response, error) {
	return callEndpointWithFailover(ctx, pool, func(ctx context.Context, e *endpoint) (Response, error) { return call(ctx, e.connection) })
}

// callEndpointWithFailover is callWithFailover for a call that needs to know its endpoint.
func callEndpointWithFailover[Response any](ctx context.Context, pool *endpointPool,
	call func(context.Context, *endpoint) (Response, error)) (Response, error) {
	_, hasDeadline := ctx.Deadline()
	var timer failoverTimer
	var endpoint *endpoint
	var previousErr error
	pool.awaitSurvey(ctx)
	for {
		endpoint = pool.pickEndpoint(endpoint)
		start := time.Now()
		callContext, finishCall := endpoint.watchCall(ctx, isAlwaysStalled)
		response, err := call(callContext, endpoint)
		if err = finishCall(err); err == nil {
			return response, nil
		}
		pool.recordFailure(ctx, err)
		if ctx.Err() != nil {
			return response, errors.Join(previousErr, err)
		}
		if !pool.canRetry(err) || !hasDeadline && timer.recordFailure(start, time.Now()) {
			return response, err
		}
		previousErr = err
		_ = wait.Sleep(ctx, retryDelay)
	}
}
