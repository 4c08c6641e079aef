package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/check"
	"github.com/bilmora/genpin/internal/bench/control"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/bench/stats"
)

const (
	sessionCount = 1024
	// maxBatchReads bounds the reads in one message while the pacer catches up.
	maxBatchReads = 16
	// maxControlReads bounds the control's reads in flight, each of which has several goroutines.
	maxControlReads = 4096
)

// Lease is a lease that a read was granted.
type Lease struct {
	check.Lease
	Token string
}

// Read is a request to be sent and checked. At most one of Lease and MaxStaleness is set.
type Read struct {
	Query             source.Query
	Lease             Lease
	SessionToken      string
	SessionGeneration uint64
	MaxStaleness      time.Duration
	Timeout           time.Duration
	// Site is the index in Step.Sites of the site whose client sends the read.
	Site int

	pageToken      string
	isReadBack     bool
	documentDigest uint64
}

// Outcome is the result of a Read.
type Outcome struct {
	Read Read
	// Answer's tokens are valid only during the call that receives the Outcome.
	Answer check.Answer
	// Lease is the lease that the read was granted or used. The load's reads that were granted one omit its token.
	Lease Lease
	Err   *client.Error
	// Latency counts from the scheduled time until the answer is parsed, or until the error.
	Latency time.Duration
}

// session is the newest position of one session. The pacer reads it, and so must not wait for a lock.
type session struct{ position atomic.Pointer[position] }

// siteTokens has the sessions and leases of the clients at one site.
type siteTokens struct {
	sessions [sessionCount]session
	leases   leaseList
}

// reader sends one step's reads and gives their outcomes to the checker and the recorder.
type reader struct {
	run      *run
	recorder *recorder
	// control is set if the reads bypass the gateways.
	control        *control.Reader
	controlPermits chan struct{}
	inFlight       sync.WaitGroup
	answerBytes    atomic.Int64

	isErrorExpected atomic.Pointer[func(Outcome) bool]
	observer        atomic.Pointer[func(Outcome)]

	// tokens is by site.
	tokens []siteTokens
}

// sentRead is the state of a read until its outcome. It is pooled, because garbage collections delay reads.
type sentRead struct {
	reader      *reader
	read        Read
	checked     check.Read
	buffer      source.RequestBuffer
	scheduledAt time.Duration
	onOutcome   func(Outcome)
	// callback is the method value of handleResponse, which is allocated once.
	callback client.EncodedReadCallback
}

var sentReadPool sync.Pool

// prepareRead returns a read that must be sent at once, and that calls onOutcome with its first page. It reads and
// checks the walk's other pages too.
func (r *reader) prepareRead(read Read, scheduledAt time.Duration, onOutcome func(Outcome)) client.EncodedRead {
	sent, isReused := sentReadPool.Get().(*sentRead)
	if !isReused {
		sent = &sentRead{}
		sent.callback = sent.handleResponse
	}
	sent.reader = r
	sent.read = read
	sent.scheduledAt = scheduledAt
	sent.onOutcome = onOutcome
	sent.checked = check.Read{
		Query: read.Query, SessionGeneration: read.SessionGeneration, Lease: read.Lease.Lease, MaxStaleness: read.MaxStaleness, IsReadBack: read.isReadBack,
		DocumentDigest: read.documentDigest,
	}
	request := r.run.dataset.FillRequest(&sent.buffer, read.Query)
	request.SessionToken = read.SessionToken
	request.Walk.PageToken = read.pageToken
	if read.pageToken == "" {
		request.LeaseToken = read.Lease.Token
	}
	if read.MaxStaleness > 0 {
		request.MaxStaleness = durationpb.New(read.MaxStaleness)
	}
	r.inFlight.Add(1)
	r.run.checker.RecordRequest(&sent.checked)
	return client.EncodedRead{Request: request, Timeout: read.Timeout, Callback: sent.callback}
}

func (s *sentRead) handleResponse(encodedResponse []byte, err error) {
	r := s.reader
	defer r.inFlight.Done()
	defer sentReadPool.Put(s)
	outcome := Outcome{Read: s.read, Lease: s.read.Lease}
	if err == nil {
		r.answerBytes.Add(int64(len(encodedResponse)))
		outcome.Answer, outcome.Lease.Lease = r.run.checker.RecordAnswer(&s.checked, encodedResponse)
		r.run.writer.recordPublication(s.read.Site, outcome.Answer.Generation)
	} else {
		outcome.Err = apierror.FromError(err)
		r.run.checker.RecordError(&s.checked, string(outcome.Err.Reason), outcome.Err.Metadata)
	}
	outcome.Latency = r.run.getTime() - s.scheduledAt
	if len(outcome.Answer.NextPageToken) > 0 {
		r.sendNextPage(outcome)
	}
	s.onOutcome(outcome)
}

// countReceivedBytes returns a counter of the responses' bytes, without those that the document cache has added.
func (r *reader) countReceivedBytes() int64 {
	return r.answerBytes.Load() - client.DefaultDocumentCache.GetStatistics().SavedBytes
}

// sendReads sends reads together, through a random client of a site.
func (r *reader) sendReads(site int, reads ...client.EncodedRead) {
	clients := *r.run.Sites[site].readClients.Load()
	clients[rand.IntN(len(clients))].GetEncodedContexts(reads...)
}

// getLease returns the outcome's lease with its token.
func (o *Outcome) getLease() Lease {
	if o.Lease.Token != "" {
		return o.Lease
	}
	return Lease{o.Lease.Lease, string(o.Answer.LeaseToken)}
}

func (r *reader) sendNextPage(previous Outcome) {
	page := Read{
		Query: previous.Read.Query.GetNextPage(previous.Answer.StepCount),
		Lease: previous.getLease(), Timeout: previous.Read.Timeout, pageToken: string(previous.Answer.NextPageToken), isReadBack: previous.Read.isReadBack,
		Site: previous.Read.Site,
	}
	r.sendReads(page.Site, r.prepareRead(page, r.run.getTime(), func(outcome Outcome) {
		if outcome.Err != nil {
			r.recorder.recordPageError(r.run.getTime(), outcome.Err, r.isExpected(outcome))
		}
	}))
}

// sendAndWait sends one read, and returns within read.Timeout. Of the tokens, the outcome has only the lease's.
func (r *reader) sendAndWait(read Read) Outcome {
	outcomes := make(chan Outcome, 1)
	r.sendReads(read.Site, r.prepareRead(read, r.run.getTime(), func(outcome Outcome) {
		outcome.Lease = outcome.getLease()
		outcomes <- outcome
	}))
	return <-outcomes
}

func (r *reader) isExpected(outcome Outcome) bool {
	isExpected := r.isErrorExpected.Load()
	return isExpected != nil && *isExpected != nil && (*isExpected)(outcome)
}

// generateReads sends reads of the profile's mix on the schedule of pace. Those that are due together share a message,
// and the sites take turns at sending one.
func (r *reader) generateReads(ctx context.Context, pace pacer, startTime time.Duration) {
	random := r.run.dataset.NewRandom(uint64(pace.random), 0)
	var batch []client.EncodedRead
	site := 0
	sendBatch := func() {
		if len(batch) > 0 {
			r.sendReads(site, batch...)
			site = (site + 1) % len(r.tokens)
			batch = batch[:0]
		}
	}
	defer sendBatch()
	pace.beforeSleep = sendBatch
	pace.run(startTime, func(scheduledAt time.Duration) {
		read, session := r.drawRead(&random, site, scheduledAt)
		sentAt := r.run.getTime()
		if r.control != nil {
			r.sendControlRead(ctx, read, scheduledAt, sentAt)
			return
		}
		batch = append(batch, r.prepareRead(read, scheduledAt, func(outcome Outcome) { r.recordOutcome(outcome, session, scheduledAt, sentAt) }))
		if len(batch) == maxBatchReads {
			sendBatch()
		}
	})
}

func (r *reader) recordOutcome(outcome Outcome, session *session, scheduledAt, sentAt time.Duration) {
	if observer := r.observer.Load(); observer != nil && *observer != nil {
		(*observer)(outcome)
	}
	now := scheduledAt + outcome.Latency
	measured := measuredRead{read: &outcome.Read, site: r.run.Sites[outcome.Read.Site], scheduledAt: scheduledAt, sentAt: sentAt, endedAt: now}
	if outcome.Err != nil {
		r.recorder.recordRead(measured, outcome.Err, r.isExpected(outcome))
		return
	}
	isFresh := outcome.Answer.HasStaleness && outcome.Answer.Staleness <= stats.MaxAvailableStaleness
	measured.isStale = outcome.Read.Lease.Generation == 0 && !isFresh
	r.recorder.recordRead(measured, nil, false)
	if outcome.Read.Lease.Generation == 0 && len(outcome.Answer.LeaseToken) > 0 {
		r.tokens[outcome.Read.Site].leases.keepLease(&outcome, now)
	}
	if session != nil {
		session.advance(&outcome.Answer)
	}
}

// With a recall in the profile, one of repeatDivisor leased reads repeats the read that was granted the lease.
const repeatDivisor = 4

func (r *reader) drawRead(random *source.Random, site int, now time.Duration) (Read, *session) {
	mix := &r.run.options.Profile.ReadMix
	read := Read{Query: r.run.dataset.DrawQuery(random), Timeout: mix.Timeout, Site: site}
	read.Query.OmitText = mix.OmitText
	read.Query.HasKey = mix.KeyShare > 0 && random.Float64() < mix.KeyShare
	read.Query.HasPredicates = mix.PredicateShare > 0 && random.Float64() < mix.PredicateShare
	if mix.MovingKeyShare > 0 && random.Float64() < mix.MovingKeyShare {
		read.Query = source.NewLineQuery(read.Query.Customer)
	}
	if mix.ReverseShare > 0 && random.Float64() < mix.ReverseShare {
		read.Query = r.run.dataset.DrawReverseQuery(read.Query.Customer, random)
	}
	tokens := &r.tokens[site]
	if siteCount := len(r.tokens); siteCount > 1 && random.Float64() < mix.RemoteTokenShare {
		tokens = &r.tokens[(site+1+random.IntN(siteCount-1))%siteCount]
	}
	hasSession := false
	switch uniform, detail := random.Float64(), random.Float64(); {
	case uniform < mix.LeaseShare:
		granted := tokens.leases.selectLease(now, mix.MaxLeaseAge, detail)
		read.Lease = granted.Lease
		// The model cannot predict an approximate search, so some are compared with their own repeats.
		if r.run.options.Profile.Recall > 0 && granted.Generation != 0 && random.IntN(repeatDivisor) == 0 {
			read.Query = granted.query
			read.documentDigest = granted.documentDigest
		}
	case uniform < mix.LeaseShare+mix.FilterShare:
		read.Query.HasFilter = true
	case uniform < mix.LeaseShare+mix.FilterShare+mix.BoundedShare:
		read.MaxStaleness = mix.MaxStaleness
		hasSession = detail < mix.BoundedSessionShare
	default:
		hasSession = detail < mix.SessionShare
	}
	if !hasSession {
		return read, nil
	}
	selected := &tokens.sessions[random.IntN(sessionCount)]
	if newest := selected.position.Load(); newest != nil {
		read.SessionToken = newest.SessionToken
		read.SessionGeneration = newest.Generation
	}
	return read, selected
}

func (s *session) advance(answer *check.Answer) {
	for {
		old := s.position.Load()
		if old != nil && old.Generation >= answer.Generation {
			return
		}
		if s.position.CompareAndSwap(old, &position{answer.Generation, string(answer.SessionToken)}) {
			return
		}
	}
}

func (r *reader) sendControlRead(ctx context.Context, read Read, scheduledAt, sentAt time.Duration) {
	measured := measuredRead{read: &read, site: r.run.Sites[read.Site], scheduledAt: scheduledAt, sentAt: sentAt}
	select {
	case r.controlPermits <- struct{}{}:
	default:
		r.recorder.recordRead(measured, apierror.New(apierror.Overloaded, "%d control reads are in flight", maxControlReads), false)
		return
	}
	r.inFlight.Go(func() {
		defer func() { <-r.controlPermits }()
		ctx, cancel := context.WithTimeout(ctx, read.Timeout)
		defer cancel()
		response, oldestGeneration, err := r.control.Read(ctx, r.run.dataset.BuildRequest(read.Query))
		measured.endedAt = r.run.getTime()
		if r.recorder.recordRead(measured, err, false); err == nil {
			encodedResponse, _ := response.MarshalVT() // a failure shows as a mixed answer
			r.run.checker.RecordUnpinnedAnswer(read.Query, encodedResponse, oldestGeneration)
		}
	})
}
