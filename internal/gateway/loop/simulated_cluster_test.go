package loop

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	// firstGeneration is late enough that the bodies of documents do not come with their hits.
	firstGeneration   = 1000
	publicationPeriod = 10 * time.Millisecond
	commitTime        = 2 * time.Millisecond
	electionTime      = 250 * time.Millisecond
)

// server is the network and processor of a simulated node.
type server struct {
	name      string
	roundTrip time.Duration
	// queryTime is the processor time of one query. Queries are served in FIFO order, and probes overtake them unless isFIFO.
	queryTime   time.Duration
	isFIFO      bool
	busyUntil   time.Duration
	pausedUntil time.Duration
	downUntil   time.Duration
	links       []*simulatedLink
	// decodeRequest returns the number of queries in a request, and a function that computes the response.
	decodeRequest func(request []byte) (queryCount int, buildResponse func() []byte)

	messageCount int
	queryCount   int
}

// simulatedLink implements fanout.Link. A disconnection increments epoch, which discards the messages in flight.
type simulatedLink struct {
	simulation *simulation
	server     *server
	receive    func(response []byte, err error)
	epoch      int
	isClosed   bool
}

func (l *simulatedLink) Close() { l.isClosed = true }

func (l *simulatedLink) Send(message []byte) {
	s := l.simulation
	node := l.server
	epoch := l.epoch
	queryCount, buildResponse := node.decodeRequest(bytes.Clone(message))
	node.messageCount++
	node.queryCount += queryCount
	s.scheduleOnServer(node, s.now+node.roundTrip/2, func() {
		if s.now < node.downUntil {
			l.postInput(epoch, nil, errConnectionLost)
			return
		}
		finishAt := s.now
		if queryCount > 0 || node.isFIFO {
			node.busyUntil = max(node.busyUntil, s.now) + time.Duration(queryCount)*node.queryTime
			finishAt = node.busyUntil
		}
		s.scheduleOnServer(node, finishAt, func() { l.postInput(epoch, buildResponse(), nil) })
	})
}

func (l *simulatedLink) postInput(epoch int, response []byte, err error) {
	s := l.simulation
	s.scheduleInput(s.now+l.server.roundTrip/2, func() {
		if l.isClosed || l.epoch != epoch {
			return
		}
		if err != nil {
			l.epoch++
		}
		l.receive(response, err)
		// The receiver must not retain the response.
		clear(response)
	})
}

// scheduleOnServer runs action at dueAt, or later if node is paused.
func (s *simulation) scheduleOnServer(node *server, dueAt time.Duration, action func()) {
	s.schedule(dueAt, func() {
		if s.now < node.pausedUntil {
			s.scheduleOnServer(node, node.pausedUntil, action)
		} else {
			action()
		}
	})
}

func (s *simulation) pauseServer(node *server, duration time.Duration) {
	node.pausedUntil = max(node.pausedUntil, s.now+duration)
}

func (s *simulation) killServer(node *server, downtime time.Duration) {
	node.downUntil = max(node.downUntil, s.now+downtime)
	for _, link := range node.links {
		link.postInput(link.epoch, nil, errConnectionLost)
	}
}

// storeHost serves data in which every generation rewrites every feature row, node, edge and score, so each part of an
// answer shows the generation that it was read at.
type storeHost struct {
	server
	simulation *simulation
	store      genpinv1.Store
	shardCount int
	shards     []int
	// Until laggingUntil, the durable generation stays at laggingGeneration.
	laggingUntil      time.Duration
	laggingGeneration uint64
}

func (h *storeHost) startLagging(duration time.Duration) {
	h.laggingGeneration = h.getDurableGeneration()
	h.laggingUntil = h.simulation.now + duration
}

func (h *storeHost) getDurableGeneration() uint64 {
	if h.simulation.now < h.laggingUntil {
		return h.laggingGeneration
	}
	return h.simulation.proposed
}

func (h *storeHost) decodeRead(encoded []byte) (queryCount int, buildResponse func() []byte) {
	request := new(genpinv1.StoreReadRequest)
	h.simulation.requireNoError(request.UnmarshalVTUnsafe(encoded))
	return len(request.Lookups) + len(request.Searches) + len(request.Walks), func() []byte {
		response := &genpinv1.StoreReadResponse{Id: request.Id, DurableGeneration: h.getDurableGeneration()}
		for _, lookup := range request.Lookups {
			response.Lookups = append(response.Lookups, h.answerLookup(lookup))
		}
		for _, search := range request.Searches {
			response.Searches = append(response.Searches, h.answerSearch(search))
		}
		// A result without progress leaves the whole walk to the gateway.
		for _, walk := range request.Walks {
			refusal := h.checkShard(cluster.GetKeyShard(walk.StartNodeId, h.shardCount), walk.Generation)
			response.Walks = append(response.Walks, &genpinv1.HostWalkResult{Error: refusal})
		}
		return h.simulation.encodeMessage(response)
	}
}

func (h *storeHost) checkShard(shard int, generation uint64) *genpinv1.Error {
	switch durable := h.getDurableGeneration(); {
	case !slices.Contains(h.shards, shard):
		return apierror.New(apierror.StoreUnavailable, "the shard is not on this host").WithShard(h.store, shard).ToProto()
	case generation > durable:
		return apierror.New(apierror.StoreLagging, "generation %d is not durable", generation).WithShard(h.store, shard).WithGenerations(generation, durable).ToProto()
	}
	return nil
}

func (h *storeHost) answerLookup(lookup *genpinv1.Lookup) *genpinv1.LookupResult {
	if refusal := h.checkShard(cluster.GetKeyBytesShard(lookup.Key, h.shardCount), lookup.Generation); refusal != nil {
		return &genpinv1.LookupResult{Error: refusal}
	}
	if h.store == genpinv1.Store_STORE_DOCUMENT {
		body := h.simulation.encodeMessage(&genpinv1.StoredDocument{Text: string(lookup.Key)})
		return &genpinv1.LookupResult{Rows: []*genpinv1.Row{{Value: body, WrittenGeneration: 1}}}
	}
	result := new(genpinv1.LookupResult)
	for _, subkey := range lookup.Subkeys {
		result.Rows = append(result.Rows, &genpinv1.Row{Subkey: subkey, WrittenGeneration: lookup.Generation})
	}
	if lookup.ScanLimit > 0 && h.store == genpinv1.Store_STORE_GRAPH && string(lookup.Key) == hubID {
		for index := range hubEdgeCount {
			subkey := fmt.Appendf(nil, "%sleaf%03d", lookup.ScanPrefix, index)
			result.Rows = append(result.Rows, &genpinv1.Row{Subkey: subkey, WrittenGeneration: lookup.Generation})
		}
	} else if lookup.ScanLimit > 0 && h.store == genpinv1.Store_STORE_GRAPH && string(lookup.Key) == colocatedHubID {
		shard := cluster.GetKeyShard(colocatedHubID, h.shardCount)
		for index := 0; len(result.Rows) < len(lookup.Subkeys)+hubEdgeCount; index++ {
			leaf := fmt.Sprintf("leaf%05d", index)
			if cluster.GetKeyShard(leaf, h.shardCount) == shard && cluster.GetKeyShard(leaf+"+", h.shardCount) == shard {
				result.Rows = append(result.Rows, &genpinv1.Row{Subkey: slices.Concat(lookup.ScanPrefix, []byte(leaf)), WrittenGeneration: lookup.Generation})
			}
		}
	} else if lookup.ScanLimit > 0 {
		// The only feature group, or the target of the only edge, is the key with a suffix.
		subkey := slices.Concat(lookup.ScanPrefix, lookup.Key, []byte("+"))
		if len(lookup.ScanAfter) > 0 {
			subkey = slices.Concat(lookup.ScanAfter, []byte("-"))
		}
		result.HasMore = string(lookup.Key) == longWalkID && bytes.Count(subkey, []byte("-"))+1 < longWalkEdgeCount
		result.Rows = append(result.Rows, &genpinv1.Row{Subkey: subkey, WrittenGeneration: lookup.Generation})
	}
	return result
}

func getEdgeCount(nodeID string) int {
	switch nodeID {
	case longWalkID:
		return longWalkEdgeCount
	case hubID, colocatedHubID:
		return hubEdgeCount
	}
	return 1
}

// answerSearch returns one document of each shard. The first component of the vector selects the documents.
func (h *storeHost) answerSearch(search *genpinv1.SearchQuery) *genpinv1.SearchResult {
	result := new(genpinv1.SearchResult)
	for _, shard := range slices.Backward(search.Shards) {
		if refusal := h.checkShard(int(shard), search.Generation); refusal != nil {
			return &genpinv1.SearchResult{Error: refusal}
		}
		id := findKeyOfShard(fmt.Sprint("document-", search.Vector[0]), int(shard), h.shardCount)
		result.Hits = append(result.Hits, &genpinv1.SearchHit{Id: []byte(id), Score: getScore(search.Generation, int(shard)), WrittenGeneration: 1})
	}
	return result
}

func getScore(generation uint64, shard int) float32 { return float32(generation)*16 + float32(shard) }

func findKeyOfShard(prefix string, shard, shardCount int) string {
	key := prefix
	for cluster.GetKeyShard(key, shardCount) != shard {
		key += "'"
	}
	return key
}

// coordinator answers as a leader for as long as it has a publication, also after it has been deposed.
type coordinator struct {
	server
	simulation  *simulation
	term        uint64
	publication *genpinv1.Publication
}

func (c *coordinator) decodeConfirm(encoded []byte) (queryCount int, buildResponse func() []byte) {
	request := new(genpinv1.ConfirmRequest)
	c.simulation.requireNoError(request.UnmarshalVT(encoded))
	return 0, func() []byte {
		// Staleness is measured against the outbox, so a deposed leader's grows.
		var staleness time.Duration
		if supersededAt, exists := c.simulation.supersededAt[c.publication.GetPublishedGeneration()]; exists {
			staleness = c.simulation.now - supersededAt
		}
		if s := c.simulation; s.headInterval > 0 {
			staleness = max(staleness, min(s.now%s.headInterval, s.now-s.headReadAt))
			if request.NeedsHead {
				s.headReadAt = s.now
			}
		}
		return c.simulation.encodeMessage(&genpinv1.ConfirmResponse{
			Id: request.Id, IsServing: true, Term: c.term, Publication: c.publication, Staleness: durationpb.New(staleness),
		})
	}
}

// failOver pauses the leader, and elects its successor after electionTime. The deposed leader resumes unaware of that.
func (s *simulation) failOver() {
	deposed := s.coordinators[s.leader]
	if s.now < deposed.pausedUntil {
		return
	}
	s.pauseServer(&deposed.server, 2*electionTime)
	s.schedule(s.now+electionTime, func() {
		s.term++
		s.leader = (s.leader + 1) % len(s.coordinators)
		for _, member := range s.coordinators {
			if member != deposed {
				member.term = s.term
				member.publication = nil
			}
		}
		s.announcePublication()
	})
}

// advancePublication proposes a generation and publishes it after commitTime, each publicationPeriod.
func (s *simulation) advancePublication() {
	s.schedule(s.now+publicationPeriod, s.advancePublication)
	leader := s.coordinators[s.leader]
	if s.now < leader.pausedUntil || s.blocker != nil {
		return
	}
	s.proposed = s.published + 1
	s.announcePublication()
	s.schedule(s.now+commitTime, func() {
		if s.now >= leader.pausedUntil {
			s.supersededAt[s.published] = s.now
			s.published = s.proposed
			s.announcePublication()
		}
	})
}

func (s *simulation) announcePublication() {
	leader := s.coordinators[s.leader]
	publication := &genpinv1.Publication{HistoryId: 1, PublishedGeneration: s.published, ProposedGeneration: s.proposed}
	publication.Blocker = s.blocker
	publication.IsAwaitingReports = s.isAwaitingReports
	leader.publication = publication
	// A watch may be slower than a confirmation.
	delay := cmp.Or(s.watchDelay, leader.roundTrip/2)
	s.scheduleInput(s.now+delay, func() { s.loop.ApplyUpdate(&genpinv1.PublicationUpdate{Publication: publication}) })
}

// announceRoutes lists the shards that the hosts hold now, after delay.
func (s *simulation) announceRoutes(delay time.Duration) {
	s.scheduleInput(s.now+delay, func() {
		table := new(genpinv1.RouteTable)
		for _, h := range s.hosts {
			for _, shard := range h.shards {
				route := &genpinv1.ReplicaRoute{Node: h.name, Address: h.name, Store: h.store, Shard: uint32(shard), IsAwaited: true}
				table.Replicas = append(table.Replicas, route)
			}
		}
		s.loop.ApplyUpdate(&genpinv1.PublicationUpdate{Routes: table})
	})
}

// moveShard takes the first shard from source, unless target holds it already.
func (s *simulation) moveShard(source, target *storeHost, announcementDelay time.Duration) {
	if len(source.shards) == 0 || slices.Contains(target.shards, source.shards[0]) {
		return
	}
	target.shards = append(target.shards, source.shards[0])
	source.shards = source.shards[1:]
	s.announceRoutes(announcementDelay)
}
