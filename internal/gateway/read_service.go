package gateway

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/readlog"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// maxResponseMargin ends a unary read before the caller's deadline, so that the error that names the cause arrives in time.
	maxResponseMargin = 100 * time.Millisecond
	// gRPC does not return a smaller buffer to its pool.
	minResponseBufferBytes = 2 << 10
	// decodeWorkFactor is the work of a byte of a request, whose values are checked and sorted.
	decodeWorkFactor = 8
)

type readService struct {
	genpinv1.UnimplementedReadServiceServer
	config       *cluster.Config
	getEndpoints func() *genpinv1.Endpoints
	clock        clock
	loops        *loopPool
	gate         *receiveGate
	factory      *read.Factory
	callers      unaryCallers
	unsent       *unsentResults
	largeWork    *largeWorkLock
	schemas      *schemaCache
	history      *selection.History
	metrics      *metrics
	tracer       *tracer
	generations  *generationFeed
	// log is nil without a read_log_directory.
	log *readlog.Log
	// epoch is loop.Status.Epoch.
	epoch atomic.Uint64
}

// describeService replaces the generated handlers of reads with ones that leave messages encoded.
func (s *readService) describeService() *grpc.ServiceDesc {
	description := genpinv1.ReadService_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	description.Streams = slices.Clone(description.Streams)
	index := slices.IndexFunc(description.Methods, func(method grpc.MethodDesc) bool { return method.MethodName == "GetContext" })
	description.Methods[index].Handler = s.serveUnaryRead
	index = slices.IndexFunc(description.Streams, func(method grpc.StreamDesc) bool { return method.StreamName == "StreamContexts" })
	description.Streams[index].Handler = s.serveReadStream
	return &description
}

// serveUnaryRead is GetContext over gRPC. It skips the interceptor, which only concerns calls between nodes.
func (s *readService) serveUnaryRead(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var r *read.Read
	c := s.getUnaryCaller(ctx)
	if err := decode(wire.Consumer(func(request []byte) { r = s.decodeRead(ctx, c, request) })); err != nil {
		return nil, err
	}
	size := s.executeRead(ctx, c, r)
	if err := r.Err; err != nil {
		c.releaseRead(r)
		return nil, err
	}
	buffer := direct.BufferPool.Get(max(size, minResponseBufferBytes))
	c.prepareResult(s.largeWork, size, func() { *buffer = s.appendResponse((*buffer)[:0], r) })
	defer c.releaseRead(r)
	return c.newMessage(buffer), nil
}

// appendResponse is read.Read.AppendResponse that also logs the read.
func (s *readService) appendResponse(destination []byte, r *read.Read) []byte {
	start := len(destination)
	destination = r.AppendResponse(destination)
	if s.log != nil {
		s.log.AddRead(r.CallerName, r.GetEncodedRequest(), destination[start:])
	}
	return destination
}

// startLog opens the gateway's log of reads, if it has one. stop waits until that is written.
func (s *readService) startLog(n *node.Node) (stop func(), err error) {
	if n.Config.ReadLogDirectory == "" {
		return func() {}, nil
	}
	s.log, err = readlog.Open(readlog.Options{
		Directory: filepath.Join(n.Config.ReadLogDirectory, n.Name), ErasureDeadline: n.Config.GetErasureDeadline(),
		Logger: n.Logger, Metrics: n.Metrics,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { s.log.Run(ctx) })
	return func() {
		cancel()
		writer.Wait()
	}, nil
}

func (s *readService) getUnaryCaller(ctx context.Context) *caller {
	var remoteAddress string
	if remote, exists := peer.FromContext(ctx); exists {
		remoteAddress = remote.Addr.String()
	}
	return s.callers.getCaller(remoteAddress, direct.GetConnection(ctx))
}

// decodeRead returns the read of a unary call. It does not retain request.
func (s *readService) decodeRead(ctx context.Context, c *caller, request []byte) *read.Read {
	r := s.decodeRequest(c, request, security.GetGrant(ctx), s.clock.getTime(), getReadTimeout(ctx))
	r.Traceparent = getTraceparent(ctx)
	return r
}

// decodeRequest is read.Factory.Decode, and the check of the caller's grant.
func (s *readService) decodeRequest(c *caller, request []byte, grant *security.Grant, now, timeout time.Duration) (r *read.Read) {
	if len(request)*decodeWorkFactor <= limits.MaxReadWorkBytes || len(request) > limits.MaxReadRequestBytes {
		r = s.factory.Decode(request, now, timeout)
	} else {
		r = s.decodeLargeRequest(c, request, now, timeout)
	}
	r.CheckGrant(grant)
	return r
}

// decodeLargeRequest waits for the lock for large work. Like the loop's queue, it refuses a request that has no room, or
// has waited for half of its timeout.
func (s *readService) decodeLargeRequest(c *caller, request []byte, now, timeout time.Duration) (r *read.Read) {
	if s.largeWork.tryAdmitRequest(&c.undecodedShare, len(request)) {
		s.largeWork.runWork(len(request)*decodeWorkFactor, func() {
			if s.clock.getTime()-now <= read.LimitTimeout(timeout)/2 {
				r = s.factory.Decode(request, now, timeout)
			}
		})
		s.largeWork.releaseRequest(&c.undecodedShare, len(request))
	}
	if r == nil {
		r = s.factory.NewEmpty(now, timeout)
		r.Err = errTooManyLargeRequests
	}
	return r
}

// executeRead runs and completes the read of a unary call, which ends early if ctx does. It returns about the size of
// the response. The caller must release r.
func (s *readService) executeRead(ctx context.Context, c *caller, r *read.Read) (size int) {
	s.awaitRead(ctx, c, r)
	if !r.ApplyCachedSchema() {
		s.fetchSchema(ctx, r)
	}
	return s.completeRead(c, r)
}

// fetchSchema is read.Read.FetchSchema within the read's deadline.
func (s *readService) fetchSchema(ctx context.Context, r *read.Read) {
	ctx, cancel := context.WithTimeout(ctx, r.Deadline-s.clock.getTime())
	defer cancel()
	r.FetchSchema(ctx)
}

func (s *readService) awaitRead(ctx context.Context, c *caller, r *read.Read) {
	driver := s.loops.selectDriver(c, c.unaryCount.Add(1)-1)
	defer c.unaryCount.Add(-1)
	driver.submitReads(c, driver.isOverloaded.Load(), r)
	select {
	case <-r.Done:
	case <-ctx.Done():
		r.IsCanceled.Store(true)
		<-r.Done
	}
}

// completeRead is read.Read.Complete with metrics and traces. It does not block for a read that IsQuickToEncode.
func (s *readService) completeRead(c *caller, r *read.Read) (size int) {
	if r.IsQuickToEncode() {
		size = r.Complete()
	} else {
		c.prepareResult(s.largeWork, r.UnsentBytes, func() {
			if r.Err == nil && r.IsSlowToComplete() && s.clock.getTime() >= r.Deadline {
				r.Err = errCompletionLate
			}
			size = r.Complete()
		})
	}
	if !r.IsPing {
		s.metrics.observeRead(r)
		s.tracer.recordRead(r)
	}
	return size
}

// getReadTimeout returns 0, the default, if ctx has no deadline.
func getReadTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	remaining := time.Until(deadline)
	return max(remaining-min(remaining/10, maxResponseMargin), 1)
}

var (
	errTooManyLargeRequests = apierror.New(apierror.Overloaded, "the gateway has more large requests than it can decode; retry with backoff")
	errCompletionLate       = apierror.New(apierror.Overloaded, "the read reached its deadline behind other costly results; retry with backoff")
)

// errImpaired has no reason, like a broken connection, so that clients try another gateway.
var errImpaired = &apierror.Error{Code: codes.Unavailable, Message: "the gateway has lost the coordinators or a store"}

func (s *readService) WatchGenerations(_ *genpinv1.WatchGenerationsRequest, stream genpinv1.ReadService_WatchGenerationsServer) error {
	interrupted := s.generations.getInterruption()
	for {
		generation, changed := s.generations.getLatest()
		if generation != 0 {
			if err := stream.Send(&genpinv1.WatchGenerationsResponse{Generation: generation}); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-interrupted:
			return errImpaired
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func (s *readService) GetSchema(ctx context.Context, request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	generation, err := s.selectSchemaGeneration(ctx, request)
	if err != nil {
		return nil, err
	}
	index, err := s.schemas.FetchSchema(ctx, generation)
	if err != nil {
		// No replica of any shard has answered, so the error may name any. A client fetches the schema for features.
		return nil, err.WithShard(genpinv1.Store_STORE_FEATURE, 0)
	}
	return index.Schema, nil
}

// selectSchemaGeneration returns the generation whose schema request asks for, or 0 in a closed cluster.
func (s *readService) selectSchemaGeneration(ctx context.Context, request *genpinv1.GetSchemaRequest) (uint64, *apierror.Error) {
	if request.Generation != 0 {
		return request.Generation, s.history.CheckRow(request.HistoryId)
	}
	return s.readGeneration(ctx, 0)
}

// readGeneration returns a published generation that is at least minGeneration, and at least every one published before
// the call. It returns 0 in a closed cluster.
func (s *readService) readGeneration(ctx context.Context, minGeneration uint64) (uint64, *apierror.Error) {
	c := s.getUnaryCaller(ctx)
	r := s.factory.NewEmpty(s.clock.getTime(), getReadTimeout(ctx))
	r.Pin.Session = minGeneration
	s.awaitRead(ctx, c, r)
	defer c.releaseRead(r)
	if r.Err != nil && r.Err.Reason != apierror.ClusterClosed {
		return 0, r.Err
	}
	return r.Generation, nil
}

func (s *readService) GetEndpoints(context.Context, *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	return s.getEndpoints(), nil
}
