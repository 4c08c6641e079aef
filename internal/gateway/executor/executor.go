// Package executor runs a gateway's reads in one event loop.
//
// A read is a state machine with no goroutine, timer or channel of its own. The loop gathers the queries of all
// reads into one message per shard and round, and hands finished reads to their Client in batches. Requests are
// decoded before the loop (Prepare) and responses are encoded after it (Read.AppendResponse), by the callers.
//
// Invariants:
//   - Only the loop touches a read between Submit and its delivery, and it never blocks.
//   - Every query carries the attempt of its read. An attempt has one generation, and a restart or the end of the
//     read ends the attempt, so results from two generations never meet.
//   - Every submitted read is delivered exactly once.
package executor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/gateway/walk"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire"
)

// Link is a stream of encoded messages to one node. It connects when it has something to send.
type Link interface {
	// Send queues a copy of message without blocking, and reports whether there was room.
	// If mayWrite is set, it may write the message on the caller's goroutine instead.
	Send(message []byte, mayWrite bool) bool
	Close()
}

// ConnectFunc returns a Link to a streaming method of a node. The link calls receive with each response, which
// receive does not retain, and with an error after it has discarded messages.
type ConnectFunc func(name, address, method string, receive func(response []byte, err error)) Link

// SchemaSource provides the schema. Its methods are called outside the loop.
type SchemaSource interface {
	// GetCached returns the newest known schema.
	GetCached() *schema.Index
	// Cover returns a schema that is at least as new as generation.
	Cover(ctx context.Context, generation uint64) (*schema.Index, *apierror.Error)
}

// Options configure an Executor.
type Options struct {
	Config  *cluster.Config
	Connect ConnectFunc
	Schemas SchemaSource
	Metrics prometheus.Registerer
	// OnLeader and OnPublication report changes of the coordinator leader, as an index in Config.Coordinators, and
	// of the published generation. The loop calls them, so they must not block.
	OnLeader      func(index int)
	OnPublication func(generation uint64)
	Tuning
}

// Tuning holds the settings that trade latency, CPU and memory. No answer depends on them.
type Tuning struct {
	// RoundInterval is the longest time between rounds under load. See journal/gateway-batching.md.
	RoundInterval time.Duration
	// RemoteLatency is the round trip from which saving one is worth extra work: confirming beside the fan-out,
	// and fetching document bodies with the candidates. See journal/gateway-confirmation.md.
	RemoteLatency time.Duration
	// LocalSpeculationLatency is the mean round trip up to which a gateway that is not remote confirms beside the fan-out too.
	LocalSpeculationLatency time.Duration
}

// DefaultTuning suits one machine as well as many.
var DefaultTuning = Tuning{RoundInterval: time.Millisecond, RemoteLatency: time.Millisecond, LocalSpeculationLatency: 2 * time.Millisecond}

// The periods of the loop's maintenance.
const (
	hedgePeriod  = 2 * time.Millisecond
	expiryPeriod = 10 * time.Millisecond
	healthPeriod = 100 * time.Millisecond
)

// inbox holds what other goroutines have posted to the loop.
type inbox struct {
	reads    []*Read
	messages []inboundMessage
	// data holds the bytes of messages.
	data  []byte
	calls []func()
}

type inboundMessage struct {
	handle func(response []byte, err error)
	size   int
	err    error
}

// Executor is the event loop and its state.
type Executor struct {
	options  Options
	tokens   token.Codec
	epoch    time.Time
	metrics  *metrics
	readPool sync.Pool
	// unaryClient is shared by all calls of Execute.
	unaryClient *Client
	// admittedCount and admittedBytes cover the valid reads between Prepare and their end.
	admittedCount, admittedBytes atomic.Int64

	mutex     sync.Mutex
	posted    inbox
	isStopped bool
	// isConfirmationDue means that the loop will run for the next confirmation, before which new reads would not
	// advance anyway, so they need not wake it.
	isConfirmationDue bool
	wake              chan struct{}

	// The remaining fields belong to the loop.
	taken inbox
	// now is the time since epoch. It is read after the inbox was taken, and increases strictly.
	now                                     time.Duration
	nextHedgeAt, nextExpiryAt, nextHealthAt time.Duration
	tracker                                 *selection.Tracker
	reads                                   []*Read
	lastSerial                              uint64
	confirmer
	admission
	router
	pacer
	documents documentCache
	vertices  walk.Pool
	// Scratch memory.
	lookup       wire.Lookup
	lookupResult wire.LookupResult
	hitReaders   []wire.HitReader
	search       []byte
}

// New returns an Executor, which does nothing before Run.
func New(options Options) *Executor {
	e := &Executor{
		options: options, tokens: token.NewCodec(options.Config.ClusterID), epoch: time.Now(),
		metrics: newMetrics(options.Metrics), wake: make(chan struct{}, 1),
		tracker:   selection.NewTracker(options.Config.LeaseTTL, options.Config.GrantWindow),
		documents: newDocumentCache(int(options.Config.DocumentCacheSize)),
		admission: admission{window: windowController{limit: minWindow}},
	}
	e.readPool.New = func() any { return &Read{executor: e} }
	e.unaryClient = e.NewClient(func(reads []*Read) {
		for _, read := range reads {
			read.done <- struct{}{}
		}
	})
	return e
}

// Run runs the loop until ctx ends, and then fails the remaining reads.
func (e *Executor) Run(ctx context.Context) error {
	defer e.stop()
	alarm, err := wait.NewAlarm(e.wakeLoop)
	if err != nil {
		return err
	}
	defer alarm.Close()
	defer context.AfterFunc(ctx, e.wakeLoop)()
	e.connectCoordinators()
	e.connectStores()
	var alarmAt time.Duration
	for ctx.Err() == nil {
		if wakeAt := e.runStep(); wakeAt < alarmAt || alarmAt <= e.now {
			alarmAt = wakeAt
			alarm.Set(max(wakeAt-time.Since(e.epoch), time.Microsecond))
		}
		<-e.wake
	}
	return nil
}

// runStep handles everything that is due, and returns when it must run again at the latest.
func (e *Executor) runStep() (wakeAt time.Duration) {
	e.takeInbox()
	previous := e.now
	e.now = max(time.Since(e.epoch), previous+1)
	if e.now-previous > 2*healthPeriod {
		e.resetSilenceTimers()
	}
	data := e.taken.data
	for _, message := range e.taken.messages {
		message.handle(data[:message.size], message.err)
		data = data[message.size:]
	}
	for _, call := range e.taken.calls {
		call()
	}
	for _, read := range e.taken.reads {
		e.admitRead(read)
	}
	e.runMaintenance()
	e.startQueuedReads()
	confirmationAt := e.sendConfirmation()
	wakeAt = min(e.nextHealthAt, confirmationAt, e.sendRound(), e.deliverResults())
	if confirmationAt <= e.now+e.getInterval() {
		e.mutex.Lock()
		e.isConfirmationDue = true
		e.mutex.Unlock()
	}
	if len(e.reads) > 0 {
		wakeAt = min(wakeAt, e.nextHedgeAt)
	}
	return wakeAt
}

func (e *Executor) takeInbox() {
	clear(e.taken.reads)
	clear(e.taken.calls)
	empty := inbox{reads: e.taken.reads[:0], messages: e.taken.messages[:0], data: wire.Recycle(e.taken.data, 4<<20), calls: e.taken.calls[:0]}
	e.mutex.Lock()
	e.taken, e.posted, e.isConfirmationDue = e.posted, empty, false
	e.mutex.Unlock()
}

func (e *Executor) runMaintenance() {
	if e.now >= e.nextHedgeAt {
		e.nextHedgeAt = e.now + hedgePeriod
		e.resendBatches()
		e.expireSpeculations()
	}
	if e.now >= e.nextExpiryAt {
		e.nextExpiryAt = e.now + expiryPeriod
		e.expireReads()
		e.documents.collectBodies(e.tracker.GetFloor())
	}
	if e.now >= e.nextHealthAt {
		e.adaptToLoad(e.now - (e.nextHealthAt - healthPeriod))
		e.nextHealthAt = e.now + healthPeriod
		e.checkReplicas()
		e.updateGauges()
	}
}

// errStopped has no reason, like a broken connection, so that clients try another gateway.
var errStopped = &apierror.Error{Code: codes.Unavailable, Message: "the gateway is shutting down"}

func (e *Executor) stop() {
	e.mutex.Lock()
	e.isStopped = true
	e.mutex.Unlock()
	e.takeInbox()
	for _, read := range e.taken.reads {
		e.admitRead(read)
	}
	for len(e.reads) > 0 {
		e.finishRead(e.reads[0], errStopped)
	}
	e.deliverResults()
	for _, link := range e.coordinators {
		link.Close()
	}
	for _, shard := range e.shards {
		for _, replica := range shard.replicas {
			replica.link.Close()
		}
	}
}

func (e *Executor) wakeLoop() {
	wait.Notify(e.wake)
}

// connect returns a link whose responses and failures reach handle inside the loop.
func (e *Executor) connect(name, address, method string, handle func(response []byte, err error)) Link {
	return e.options.Connect(name, address, method, func(response []byte, err error) {
		e.mutex.Lock()
		e.posted.messages = append(e.posted.messages, inboundMessage{handle: handle, size: len(response), err: err})
		e.posted.data = append(e.posted.data, response...)
		e.mutex.Unlock()
		e.wakeLoop()
	})
}

// Submit hands prepared reads to the loop. It does not retain the slice.
func (e *Executor) Submit(reads ...*Read) {
	e.mutex.Lock()
	isStopped := e.isStopped
	if !isStopped {
		e.posted.reads = append(e.posted.reads, reads...)
	}
	mustWake := !e.isConfirmationDue
	e.mutex.Unlock()
	if !isStopped {
		if mustWake {
			e.wakeLoop()
		}
		return
	}
	for _, read := range reads {
		read.Err = errStopped
		read.client.deliver([]*Read{read})
	}
}

// ApplyUpdate passes a message of the coordinator's WatchPublications to the loop.
func (e *Executor) ApplyUpdate(update *genpinv1.PublicationUpdate) {
	e.mutex.Lock()
	e.posted.calls = append(e.posted.calls, func() {
		if update.Routes != nil {
			e.applyRoutes(update.Routes)
		}
		if update.Publication != nil {
			e.tracker.ObservePublication(update.Publication)
			e.resumeOnPublication()
		}
	})
	e.mutex.Unlock()
	e.wakeLoop()
}

// Execute runs one read, which ends early if ctx does. The caller must call Read.Release.
func (e *Executor) Execute(ctx context.Context, request []byte, timeout time.Duration) *Read {
	return e.awaitRead(ctx, e.Prepare(e.NewArrival(e.unaryClient), request, timeout))
}

// ConfirmGeneration returns a generation that is at least every one published before the call.
func (e *Executor) ConfirmGeneration(ctx context.Context, timeout time.Duration) (uint64, *apierror.Error) {
	read := e.awaitRead(ctx, e.newRead(e.NewArrival(e.unaryClient), timeout))
	defer read.Release()
	return read.Generation, read.Err
}

func (e *Executor) awaitRead(ctx context.Context, read *Read) *Read {
	if read.done == nil {
		read.done = make(chan struct{}, 1)
	}
	e.Submit(read)
	select {
	case <-read.done:
	case <-ctx.Done():
		read.isCanceled.Store(true)
		<-read.done
	}
	return read
}
