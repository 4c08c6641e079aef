package loop

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/gateway/fanout"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/schema"
)

const (
	localRoundTrip  = 200 * time.Microsecond
	messageInterval = 70 * time.Microsecond
	// maxDeliveryDelay is how long after its deadline a read may be delivered: each check examines a share of the reads.
	maxDeliveryDelay = (2*checksPerScan + 1) * checkPeriod
	walkHopCount     = 2
	// The node longWalkID has longWalkEdgeCount edges, of which each scan returns one.
	longWalkID        = "long"
	longWalkEdgeCount = 100
	// The node hubID has hubEdgeCount edges, which one scan returns. Every other node has one edge.
	hubID        = "hub"
	hubEdgeCount = 200
	// The node colocatedHubID is like hubID, but its walk reads only its own shard.
	colocatedHubID = "colocated-node"
)

var errConnectionLost = errors.New("connection lost")

type event struct {
	dueAt time.Duration
	// sequence keeps the events of one time in FIFO order.
	sequence int
	action   func()
}

type eventHeap []event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(e any)    { *h = append(*h, e.(event)) }

func (h *eventHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.dueAt < b.dueAt || a.dueAt == b.dueAt && a.sequence < b.sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// topology describes a cluster whose three stores have the same shape. A zero field has a default.
type topology struct {
	seed         uint64
	shardCount   int
	replicaCount int
	// hostCount hosts share the shards of one replica.
	hostCount int
	roundTrip time.Duration
	// capacity is the queries a second that the hosts of one store serve together.
	capacity int
}

// simulation drives a real Loop with a simulated clock, network, store hosts and coordinators. It checks every
// delivery, and at the end of the test that the Loop holds nothing.
type simulation struct {
	t        *testing.T
	topology topology
	random   *rand.Rand
	now      time.Duration
	events   eventHeap
	sequence int

	loop    *Loop
	factory *read.Factory
	status  Status
	wakeAt  time.Duration
	// inbox holds the inputs that wait for the end of a pause of the gateway, which is at resumeAt.
	inbox    []func()
	resumeAt time.Duration
	pending  map[*read.Read]*submission
	response []byte

	servers      map[string]*server
	hosts        []*storeHost
	coordinators []*coordinator
	leader       int
	term         uint64
	published    uint64
	proposed     uint64
	supersededAt map[uint64]time.Duration
	watchDelay   time.Duration
	// headInterval, if set, separates the leader's periodic reads of the head. The latest was at headReadAt.
	headInterval time.Duration
	headReadAt   time.Duration
	// While blocker is set, nothing is published.
	blocker           *genpinv1.PublicationBlocker
	isAwaitingReports bool
}

type fixedSchema struct{ index *schema.Index }

func (f fixedSchema) FindSchema(uint64) *schema.Index { return f.index }

func (f fixedSchema) FetchSchema(context.Context, uint64) (*schema.Index, *apierror.Error) {
	return f.index, nil
}

// newSimulation returns a gateway that has just connected. The test runs in parallel with others.
func newSimulation(t *testing.T, shape topology) *simulation {
	if testing.Short() {
		t.Skip("the simulation has one goroutine, so the race detector only slows it down")
	}
	t.Parallel()
	shape.shardCount = cmp.Or(shape.shardCount, 4)
	shape.replicaCount = cmp.Or(shape.replicaCount, 2)
	shape.hostCount = cmp.Or(shape.hostCount, 1)
	shape.roundTrip = cmp.Or(shape.roundTrip, localRoundTrip)
	shape.capacity = cmp.Or(shape.capacity, 200_000)
	s := &simulation{
		t: t, topology: shape, random: rand.New(rand.NewPCG(shape.seed, 1)), wakeAt: never,
		pending: map[*read.Read]*submission{}, servers: map[string]*server{},
		term: 1, published: firstGeneration, proposed: firstGeneration, supersededAt: map[uint64]time.Duration{},
	}
	config := &cluster.Config{ClusterID: "simulation", LeaseTTL: time.Minute, GrantWindow: time.Second, Gateways: []*cluster.Node{{Name: "gateway-0"}}}
	s.addCoordinators(config)
	s.addHosts(config)
	documents := &genpinv1.DocumentSchema{Dimension: 1, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT}
	s.factory = read.NewFactory(config, fixedSchema{schema.NewIndex(&genpinv1.Schema{Documents: documents})})
	members, err := config.NewMembership()
	require.NoError(t, err)
	s.loop = New(Options{
		GetMembers: func() membership.Cluster { return members },
		History:    new(selection.History),
		Config:     config, Connect: s.connectLink, Cache: cache.New(64 << 20), Deliver: s.checkDelivery,
		MaxExecutingReads: limits.MaxExecutingReads, MaxReadsInTransit: limits.MaxReadsInTransit,
		MaxWorkBytes: limits.MaxReadWorkBytes, MessageInterval: messageInterval,
		OnLeader: func(int) {}, OnPublication: func(uint64) {}, OnStatus: func(status Status) { s.status = status },
	})
	s.announceRoutes(0)
	s.advancePublication()
	t.Cleanup(s.checkLeaks)
	return s
}

func (s *simulation) addCoordinators(config *cluster.Config) {
	for index := range 3 {
		c := &coordinator{simulation: s, term: s.term}
		c.server = server{name: fmt.Sprint("coordinator-", index), roundTrip: s.topology.roundTrip, decodeRequest: c.decodeConfirm}
		s.servers[c.name] = &c.server
		s.coordinators = append(s.coordinators, c)
		config.Coordinators = append(config.Coordinators, &cluster.Node{Name: c.name, Address: c.name})
	}
}

func (s *simulation) addHosts(config *cluster.Config) {
	shape := s.topology
	hostCount := shape.replicaCount * shape.hostCount
	queryTime := time.Second * time.Duration(hostCount) / time.Duration(shape.capacity)
	for storeIndex, kind := range cluster.StoreKinds {
		store := config.GetStore(kind)
		store.ShardCount = shape.shardCount
		for index := range hostCount {
			h := &storeHost{simulation: s, store: genpinv1.Store(storeIndex + 1), shardCount: shape.shardCount}
			h.server = server{name: fmt.Sprint(kind, "-", index), roundTrip: shape.roundTrip, queryTime: queryTime, decodeRequest: h.decodeRead}
			for shard := index % shape.hostCount; shard < shape.shardCount; shard += shape.hostCount {
				h.shards = append(h.shards, shard)
			}
			s.servers[h.name] = &h.server
			s.hosts = append(s.hosts, h)
			store.Replicas = append(store.Replicas, &cluster.Node{Name: h.name, Address: h.name, Shards: slices.Clone(h.shards)})
		}
	}
}

func (s *simulation) listHosts(store genpinv1.Store) []*storeHost {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *storeHost) bool { return h.store != store })
}

func (s *simulation) connectLink(name, _, _ string, receive func([]byte, error)) fanout.Link {
	link := &simulatedLink{simulation: s, server: s.servers[name], receive: receive}
	link.server.links = append(link.server.links, link)
	return link
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.t.Fatalf("at %v: %v", s.now, err)
	}
}

func (s *simulation) encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	s.requireNoError(err)
	return encoded
}

func (s *simulation) schedule(dueAt time.Duration, action func()) {
	s.sequence++
	heap.Push(&s.events, event{dueAt: dueAt, sequence: s.sequence, action: action})
}

// scheduleInput runs input inside a step of the Loop.
func (s *simulation) scheduleInput(dueAt time.Duration, input func()) {
	s.schedule(dueAt, func() { s.inbox = append(s.inbox, input) })
}

// advanceTime runs the events of the next duration, and a step after each one that the Loop must see.
func (s *simulation) advanceTime(duration time.Duration) {
	end := s.now + duration
	for {
		stepAt := max(s.wakeAt, s.resumeAt, s.now)
		if len(s.inbox) > 0 {
			stepAt = max(s.resumeAt, s.now)
		}
		next := min(stepAt, s.events[0].dueAt)
		if next > end {
			s.now = end
			return
		}
		s.now = next
		if s.events[0].dueAt == next {
			heap.Pop(&s.events).(event).action()
		} else {
			s.runStep()
		}
	}
}

func (s *simulation) runStep() {
	s.loop.BeginStep(s.now)
	for _, input := range s.inbox {
		input()
	}
	s.inbox = s.inbox[:0]
	s.wakeAt = max(s.loop.EndStep(), s.now+time.Microsecond)
}

func (s *simulation) pauseGateway(duration time.Duration) {
	s.resumeAt = max(s.resumeAt, s.now+duration)
}

// drainReads advances the time until every read has been delivered.
func (s *simulation) drainReads() {
	for end := s.now + 2*limits.MaxReadTimeout; len(s.pending) > 0; s.advanceTime(checkPeriod) {
		if s.now > end {
			s.t.Fatalf("%d reads are never delivered", len(s.pending))
		}
	}
}

func (s *simulation) checkLeaks() {
	if s.t.Failed() {
		return
	}
	s.drainReads()
	s.advanceTime(2 * maintenancePeriod)
	l := s.loop
	require.Empty(s.t, l.tasks)
	require.Empty(s.t, l.publicationWaiters)
	require.Empty(s.t, l.speculations)
	require.Zero(s.t, l.suspendedBytes)
	require.Zero(s.t, l.stalledAttemptCount)
	require.Zero(s.t, l.roundQueue.GetRunnableCount())
	require.Equal(s.t, admission.Quota{Limit: l.rowQuota.Limit}, l.rowQuota)
	require.Equal(s.t, admission.Quota{Limit: l.permits.Limit}, l.permits)
	require.True(s.t, l.queue.CanBypass(new(admission.Flow)))
	require.Equal(s.t, admission.Quota{Limit: l.queuedQuota.Limit}, l.queuedQuota)
	require.Equal(s.t, admission.Quota{Limit: l.waitingQuota.Limit}, l.waitingQuota)
	l.Stop()
	for _, node := range s.servers {
		for _, link := range node.links {
			require.True(s.t, link.isClosed, "a link to %s is open", node.name)
		}
	}
}

// parts selects the stores of a read.
type parts uint8

const (
	withFeatures parts = 1 << iota
	withWalk
	withDocuments
	withAll = withFeatures | withWalk | withDocuments
)

// workload describes reads, and collects their outcomes.
type workload struct {
	parts parts
	// key, if empty, is drawn from keyCount keys, or 100.
	key      string
	keyCount int
	// newPin, if set, returns the pin of the next read.
	newPin  func() selection.Pin
	timeout time.Duration
	// gateDelay is the GateDelay of each read.
	gateDelay time.Duration
	// The reads are spread over clients, or belong to one new client.
	clients []*Client

	outcomes []outcome
}

type outcome struct {
	arrivedAt time.Duration
	latency   time.Duration
	// executionTime is what the feature store took in the last attempt.
	executionTime  time.Duration
	generation     uint64
	grant          selection.Grant
	err            *apierror.Error
	shouldThrottle bool
}

type submission struct {
	workload *workload
	// published is the published generation at the arrival.
	published uint64
}

func newClients(count int) (clients []*Client) {
	for range count {
		clients = append(clients, NewClient(nil, func(int) bool { return false }))
	}
	return clients
}

func (s *simulation) newRead(w *workload) *read.Read {
	keyIndex := s.random.IntN(cmp.Or(w.keyCount, 100))
	key := cmp.Or(w.key, fmt.Sprint("key-", keyIndex))
	request := new(genpinv1.GetContextRequest)
	if w.parts&withFeatures != 0 {
		request.Features = &genpinv1.FeatureQuery{EntityId: key, Packed: true}
	}
	if w.parts&withWalk != 0 {
		request.Walk = &genpinv1.WalkQuery{StartNodeId: key, EdgeTypes: slices.Repeat([]string{"has"}, walkHopCount)}
	}
	if w.parts&withDocuments != 0 {
		request.Documents = &genpinv1.DocumentQuery{Vector: []float32{float32(keyIndex)}}
	}
	r := s.factory.Decode(s.encodeMessage(request), s.now, w.timeout)
	r.GateDelay = w.gateDelay
	if w.newPin != nil {
		r.Pin = w.newPin()
	}
	return r
}

// sendBurst makes count reads arrive now, and returns them.
func (s *simulation) sendBurst(w *workload, count int) (reads []*read.Read) {
	if w.clients == nil {
		w.clients = newClients(1)
	}
	arrivedDuringOverload := s.loop.IsOverloaded()
	for range count {
		r := s.newRead(w)
		client := w.clients[s.random.IntN(len(w.clients))]
		s.pending[r] = &submission{workload: w, published: s.published}
		s.inbox = append(s.inbox, func() { s.loop.Submit(client, r, arrivedDuringOverload) })
		reads = append(reads, r)
	}
	return reads
}

// startLoad makes rate reads a second arrive as a Poisson process, for duration.
func (s *simulation) startLoad(w *workload, rate int, duration time.Duration) {
	end := s.now + duration
	// High rates arrive in messages of several reads, about 4,000 a second.
	messageSize := rate/4000 + 1
	meanInterval := float64(time.Second) * float64(messageSize) / float64(rate)
	var sendMessage func()
	sendMessage = func() {
		s.sendBurst(w, messageSize)
		if next := s.now + time.Duration(s.random.ExpFloat64()*meanInterval); next < end {
			s.schedule(next, sendMessage)
		}
	}
	s.schedule(s.now, sendMessage)
}

// runLoad is startLoad, and returns when its reads have been delivered.
func (s *simulation) runLoad(w *workload, rate int, duration time.Duration) {
	s.startLoad(w, rate, duration)
	s.advanceTime(duration)
	s.drainReads()
}

func (s *simulation) checkDelivery(_ any, r *read.Read) {
	submitted := s.pending[r]
	if submitted == nil {
		s.t.Fatalf("at %v: a read is delivered twice", s.now)
	}
	delete(s.pending, r)
	if delay := s.now - max(r.Deadline, s.resumeAt); delay > maxDeliveryDelay {
		s.t.Fatalf("at %v: a read is delivered %v after its deadline, with error %v", s.now, delay, r.Err)
	}
	if r.Err == nil {
		s.requireNoError(s.checkGeneration(r, submitted.published))
		s.requireNoError(s.checkResponse(r, submitted.workload.parts))
	} else {
		s.requireNoError(checkError(r.Err))
	}
	w := submitted.workload
	w.outcomes = append(w.outcomes, outcome{
		arrivedAt: r.Span.Start, latency: s.now - r.Span.Start, executionTime: r.StoreSpans[0].End - r.StoreSpans[0].Start,
		generation: r.Generation, grant: r.Grant, err: r.Err, shouldThrottle: r.ShouldThrottle,
	})
	r.Release()
}

// checkGeneration checks P3 and P4.
func (s *simulation) checkGeneration(r *read.Read, publishedAtArrival uint64) error {
	supersededAt, isSuperseded := s.supersededAt[r.Generation]
	switch pin := r.Pin; {
	case r.Generation > s.published:
		return fmt.Errorf("generation %d is not published; the newest is %d", r.Generation, s.published)
	case r.Generation < pin.Session, pin.Lease != 0 && r.Generation != pin.Lease:
		return fmt.Errorf("generation %d violates pin %+v", r.Generation, pin)
	case pin.IsDefault() && r.Generation < publishedAtArrival:
		return fmt.Errorf("generation %d is older than %d, which was published before the read", r.Generation, publishedAtArrival)
	case pin.Lease == 0 && r.Grant.LeaseDuration != s.loop.options.Config.LeaseTTL:
		return fmt.Errorf("the lease lasts only %v", r.Grant.LeaseDuration)
	case pin.Lease == 0 && isSuperseded && r.Span.Start-supersededAt > s.loop.options.Config.GrantWindow:
		return fmt.Errorf("generation %d was superseded %v before the read, so its lease outlasts it", r.Generation, r.Span.Start-supersededAt)
	case pin.IsBounded && isSuperseded && s.now-supersededAt > pin.MaxStaleness:
		return fmt.Errorf("generation %d was superseded %v ago, and max_staleness is %v", r.Generation, s.now-supersededAt, pin.MaxStaleness)
	}
	return nil
}

// checkResponse checks P2: every requested part is complete, and comes from the generation of the response.
func (s *simulation) checkResponse(r *read.Read, requested parts) error {
	s.response = r.AppendResponse(s.response[:0])
	response := new(genpinv1.GetContextResponse)
	if err := response.UnmarshalVTUnsafe(s.response); err != nil {
		return err
	}
	generation := response.Generation
	isCorrect := generation == r.Generation
	if requested&withFeatures != 0 {
		isCorrect = isCorrect && len(response.Features) == 1 && response.Features[0].WrittenGeneration == generation
	}
	if requested&withWalk != 0 {
		stepCount := walkHopCount * getEdgeCount(response.Walk.GetStart().GetId())
		isCorrect = isCorrect && len(response.Walk.GetSteps()) == stepCount && response.Walk.Start.WrittenGeneration == generation
	}
	if requested&withDocuments != 0 {
		isCorrect = isCorrect && len(response.Documents) == s.topology.shardCount
	}
	for _, step := range response.Walk.GetSteps() {
		isCorrect = isCorrect && step.EdgeWrittenGeneration == generation && step.Target.WrittenGeneration == generation
	}
	for rank, document := range response.Documents {
		isCorrect = isCorrect && document.Score == getScore(generation, s.topology.shardCount-1-rank) && document.Text == document.Id
	}
	if !isCorrect {
		return fmt.Errorf("wrong answer: %v", response)
	}
	return nil
}

// checkError checks P4: the error of a store names the store and the shard.
func checkError(err *apierror.Error) error {
	isStoreError := err.Reason == apierror.StoreUnavailable || err.Reason == apierror.StoreLagging
	isNamed := err.Metadata[apierror.KeyStore] != "" && err.Metadata[apierror.KeyShard] != ""
	if err.Reason == apierror.Internal || isStoreError && !isNamed {
		return fmt.Errorf("unexpected error: %w", err)
	}
	return nil
}

// countErrors counts the failed reads by reason.
func (w *workload) countErrors() map[apierror.Reason]int {
	counts := map[apierror.Reason]int{}
	for _, result := range w.outcomes {
		if result.err != nil {
			counts[result.err.Reason]++
		}
	}
	return counts
}

// getLatency returns a quantile of the latency of the reads that arrived at or after since.
func (w *workload) getLatency(quantile float64, since time.Duration) time.Duration {
	var latencies []time.Duration
	for _, result := range w.outcomes {
		if result.arrivedAt >= since {
			latencies = append(latencies, result.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}

// requireSuccess checks that every read was answered, within maxLatency.
func (w *workload) requireSuccess(t *testing.T, maxLatency time.Duration) {
	t.Helper()
	require.NotEmpty(t, w.outcomes)
	require.Empty(t, w.countErrors())
	require.LessOrEqual(t, w.getLatency(1, 0), maxLatency)
}
