// Package check compares what clients sent and received with the promises P1 to P8.
//
// It has its own model of the source and shares no logic with the servers. Receipts give each transaction's
// generation and position. An answer at generation G is compared once every transaction that could be in G
// has its receipt; until then it waits as a list of digests.
//
// A transaction with an upper-bound receipt or an unknown outcome may appear at any generation that its receipt
// permits. The checks are:
//
//   - P1: Every acknowledged generation is published within 3 minutes of the end of the load. Up to 100,000 written
//     customers and 100 written documents are then read back. Offsets grow with generations.
//   - P2: Every feature row, node, edge and document of every answer has the content and written generation that the
//     model has at the answer's generation, and no row or step is missing.
//   - P3: A default read is not below any generation that a client had seen published before it was sent, and a session
//     does not go backwards.
//   - P4: Store errors name a store and shard. The reported staleness is within the bound, and not less than the time
//     since a later generation was acknowledged.
//   - P5: A default read gets a full lease. A leased read returns the lease's generation, and LEASE_EXPIRED only after
//     the lease has ended.
//   - P6: Follows from P2 and the receipts. A backfill chunk becomes visible at one generation.
//   - P7: A transaction's generation is above every one that was committed before it was submitted, and not below its
//     predecessor's.
//   - P8: Every hit's version, filter, score and order. After the load, 1,000 random answers are compared with a
//     float64 search of all documents, with a tolerance of 10⁻⁶. With recall, documents may be missing, but not from a
//     short answer or a search for their own vector, and a quarter of the leased reads repeat a search and must get the
//     same hits.
package check

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/lineage"
)

const (
	// maxWaitingAnswers bounds the answers that wait for receipts; more count as unchecked.
	maxWaitingAnswers = 4 << 20
	// answersPerThread is the backlog that justifies one more comparing goroutine.
	answersPerThread    = 4096
	maxViolationSamples = 20
)

// Options configures a Checker.
type Options struct {
	// OpenGeneration is the first published generation. It holds exactly the initial load.
	OpenGeneration uint64
	LeaseTTL       time.Duration
	// VersionWindow is how long a superseded generation can still be compared.
	VersionWindow time.Duration
	// SampleCount is the number of answers per report that are compared with a brute-force search.
	SampleCount int
	// PeerCount is the number of other workers.
	PeerCount int
	// Now reads a monotonic clock.
	Now func() time.Duration
}

// Report counts what was checked since the previous report.
type Report struct {
	CheckedCount, UncheckedCount, BruteForceCount, MixedCount int
	// Recalls has, for each sampled search of a profile with a recall, the share of the exact top K that it returned.
	Recalls []float64
	// ViolationCounts is by promise. Violations describes the first few.
	ViolationCounts map[string]int
	Violations      []string
}

// Checker is safe for concurrent use.
type Checker struct {
	options    Options
	receiptLog receiptLog
	violations violationLog

	queueMutex   sync.Mutex
	queue        []*observation
	droppedCount int

	// modelMutex guards the remaining fields.
	modelMutex sync.Mutex
	model      *model
	comparers  []*comparer
	// waiting has the answers whose generation the model has not reached.
	waiting, spareQueue []*observation
	// publications has one sample per second of the published generation.
	publications []acknowledgement
	// samples is a uniform sample of searchCount searches; readBackSamples are all kept.
	samples, readBackSamples []*observation
	searchCount              int
	report                   Report
}

// New returns a checker for a cluster that holds exactly the initial load of dataset.
func New(dataset *source.Dataset, options Options) *Checker {
	c := &Checker{options: options, model: &model{
		dataset: dataset, rows: newVersionStore(), documents: newDocumentVersionStore(dataset.GetDocumentIDCount()),
		uncertainWrites: map[source.Key][]uncertainWrite{}, lastReceipts: map[uint32]Receipt{},
	}}
	c.receiptLog.streams, c.receiptLog.peerFrontiers = map[int]*streamState{}, make([]uint64, options.PeerCount)
	c.receiptLog.raisePublished(options.OpenGeneration)
	for range runtime.GOMAXPROCS(0) {
		c.comparers = append(c.comparers, newComparer(c.model, options.OpenGeneration))
	}
	return c
}

type violationLog struct {
	mutex    sync.Mutex
	counts   map[string]int
	messages []string
}

func (l *violationLog) add(promise, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[string]int{}
	}
	l.counts[promise]++
	if len(l.messages) < maxViolationSamples {
		l.messages = append(l.messages, promise+": "+fmt.Sprintf(format, arguments...))
	}
}

// ReportViolation records that a promise, such as "P1", was broken.
func (c *Checker) ReportViolation(promise, format string, arguments ...any) {
	c.violations.add(promise, format, arguments...)
}

// observeAnswer reduces a response and queues it for the comparison.
func (c *Checker) observeAnswer(read *Read, encodedResponse []byte, oldestGeneration uint64) Answer {
	answer, o, err := observe(c.model.dataset, read.Query, encodedResponse)
	if err != nil {
		c.ReportViolation("P2", "generation %d, customer %d: %v", answer.Generation, read.Query.Customer, err)
		return answer
	}
	o.isReadBack, o.oldestGeneration = read.IsReadBack, oldestGeneration
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if len(c.queue) < maxWaitingAnswers {
		c.queue = append(c.queue, o)
	} else {
		c.droppedCount++
	}
	return answer
}

// Advance applies the receipts that have arrived and compares the answers that the model has reached.
// It returns the number of answers that still wait. Call it every few milliseconds.
func (c *Checker) Advance() (waitingCount int) {
	c.modelMutex.Lock()
	defer c.modelMutex.Unlock()
	c.model.apply(c.receiptLog.takeUnapplied(), &c.violations)

	// Receivers wait for queueMutex, so it is held only to swap two slices.
	c.queueMutex.Lock()
	arrived := c.queue
	c.queue = c.spareQueue
	c.queueMutex.Unlock()
	queue := slices.Concat(c.waiting, arrived)
	clear(arrived)
	c.spareQueue = arrived[:0]
	var waiting []*observation
	ready := queue[:0]
	for _, o := range queue {
		switch {
		case o.generation > c.model.applied:
			waiting = append(waiting, o)
		case o.generation < c.model.floor:
			c.report.UncheckedCount++
		default:
			ready = append(ready, o)
		}
	}
	c.compareAll(ready)
	c.discardVersions()

	keptCount := min(len(waiting), maxWaitingAnswers)
	c.report.UncheckedCount += len(waiting) - keptCount
	c.waiting = waiting[:keptCount]
	return keptCount
}

func (c *Checker) compareAll(observations []*observation) {
	mismatches := make([]*mismatch, len(observations))
	threadCount := min(len(c.comparers), len(observations)/answersPerThread+1)
	compareShare := func(thread int) {
		comparer := c.comparers[thread]
		for i := thread; i < len(observations); i += threadCount {
			o := observations[i]
			mismatches[i] = comparer.compare(o, o.generation)
			// The numbers between two epochs are no generations.
			hasRange := o.oldestGeneration != 0 && lineage.GetEpoch(o.oldestGeneration) == lineage.GetEpoch(o.generation)
			for generation := o.oldestGeneration; hasRange && mismatches[i] != nil && generation < o.generation; generation++ {
				mismatches[i] = comparer.compare(o, generation)
			}
		}
	}
	// Without a backlog only the caller's thread works.
	var group sync.WaitGroup
	for thread := 1; thread < threadCount; thread++ {
		group.Go(func() { compareShare(thread) })
	}
	compareShare(0)
	group.Wait()
	c.report.CheckedCount += len(observations)
	for i, o := range observations {
		switch found := mismatches[i]; {
		case found != nil && o.oldestGeneration != 0:
			c.report.MixedCount++
		case found != nil:
			c.ReportViolation(found.promise, "generation %d: %s", o.generation, found.message)
		case o.query.HasDocuments && o.oldestGeneration == 0:
			o = c.sampleSearch(o)
		}
		releaseObservation(o)
	}
}

// sampleSearch returns the observation that is not kept: o, one that o replaced, or nil.
func (c *Checker) sampleSearch(o *observation) *observation {
	if o.isReadBack {
		c.readBackSamples = append(c.readBackSamples, o)
		return nil
	}
	c.searchCount++
	if len(c.samples) < c.options.SampleCount {
		c.samples = append(c.samples, o)
		return nil
	}
	index := rand.IntN(c.searchCount)
	if index >= len(c.samples) {
		return o
	}
	replaced := c.samples[index]
	c.samples[index] = o
	return replaced
}

// discardVersions counts the window from the generations that the model has applied and that are published.
func (c *Checker) discardVersions() {
	now := c.options.Now()
	if count := len(c.publications); count == 0 || now-c.publications[count-1].time >= time.Second {
		c.publications = append(c.publications, acknowledgement{min(c.receiptLog.published.Load(), c.model.applied), now})
	}
	for len(c.publications) > 1 && now-c.publications[0].time > c.options.VersionWindow {
		c.model.floor, c.publications = c.publications[0].generation, c.publications[1:]
		c.model.rows.discardBelow(c.model.floor)
	}
}

// ListReadBackQueries returns queries for up to customerLimit customers and documentLimit documents that
// live events wrote, chosen at random. A document is searched for with the vector of its newest put.
func (c *Checker) ListReadBackQueries(customerLimit, documentLimit int) []source.Query {
	c.modelMutex.Lock()
	defer c.modelMutex.Unlock()
	var queries []source.Query
	isListed := map[uint32]bool{}
	for key := range c.model.rows.newest.iterateKeys(rand.IntN(stripeCount)) {
		if len(queries) == customerLimit {
			break
		}
		if !isListed[key.Index()] {
			isListed[key.Index()] = true
			queries = append(queries, source.Query{Customer: key.Index(), HasFeatures: true})
		}
	}
	documentLimit += len(queries)
	for _, index := range rand.Perm(len(c.model.documents.newestByIndex)) {
		key := source.NewKey(source.KindDocument, uint32(index), 0, 0)
		entry, isWritten := c.model.documents.getNewest(key)
		if !isWritten || len(queries) == documentLimit {
			continue
		}
		put := entry.version
		for put.stamp.IsDelete() && put.generation > 0 {
			put = c.model.findVersion(key, put.generation-1)
		}
		queries = append(queries, source.Query{HasDocuments: true, Vector: c.model.dataset.GetDocument(key, put.stamp).Vector})
	}
	return queries
}

// TakeReport compares the sampled answers with a brute-force search, which takes seconds on all cores,
// and resets the counters. Answers that still wait for receipts count as unchecked.
func (c *Checker) TakeReport() Report {
	c.Advance()
	c.modelMutex.Lock()
	defer c.modelMutex.Unlock()
	samples := append(c.samples, c.readBackSamples...)
	c.checkSearches(samples)
	report := c.report
	report.BruteForceCount = len(samples)
	c.report, c.samples, c.readBackSamples, c.searchCount = Report{}, nil, nil, 0

	c.queueMutex.Lock()
	report.UncheckedCount += c.droppedCount + len(c.queue) + len(c.waiting)
	c.waiting = nil
	c.queue, c.droppedCount = nil, 0
	c.queueMutex.Unlock()

	c.violations.mutex.Lock()
	defer c.violations.mutex.Unlock()
	report.ViolationCounts, report.Violations = c.violations.counts, c.violations.messages
	c.violations.counts, c.violations.messages = nil, nil
	return report
}
