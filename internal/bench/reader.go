package bench

import (
	"context"
	"math/rand/v2"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/check"
	"github.com/bilmora/genpin/internal/bench/control"
	"github.com/bilmora/genpin/internal/bench/source"
)

const (
	sessionCount = 1024
	// leaseSpacing is the least time between two leases that are kept for follow-ups.
	leaseSpacing = time.Millisecond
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

	pageToken  string
	isReadBack bool
}

// Outcome is the result of a Read. Response shares memory with other responses, so it should not be retained.
type Outcome struct {
	Read     Read
	Response *genpinv1.GetContextResponse
	// Lease is the lease that the read was granted or used.
	Lease Lease
	Err   *client.Error
	// Latency counts from the scheduled time, also for an error.
	Latency time.Duration
}

type session struct {
	mutex sync.Mutex
	position
}

type grantedLease struct {
	Lease
	grantedAt time.Duration
}

// reader sends one step's reads and gives their outcomes to the checker and the recorder.
type reader struct {
	run      *run
	recorder *recorder
	// control is set if the reads bypass the gateways.
	control      *control.Reader
	controlSlots chan struct{}
	inFlight     sync.WaitGroup

	isErrorExpected atomic.Pointer[func(Outcome) bool]
	observer        atomic.Pointer[func(Outcome)]

	sessions   [sessionCount]session
	leaseMutex sync.Mutex
	leases     []grantedLease
}

// send sends read and calls onOutcome with its first page. It reads and checks the walk's other pages too.
func (r *reader) send(read Read, scheduledAt time.Duration, onOutcome func(Outcome)) {
	request := r.run.dataset.BuildRequest(read.Query)
	request.SessionToken = read.SessionToken
	if request.Walk.PageToken = read.pageToken; read.pageToken == "" {
		request.LeaseToken = read.Lease.Token
	}
	if read.MaxStaleness > 0 {
		request.MaxStaleness = durationpb.New(read.MaxStaleness)
	}
	checked := &check.Read{
		Query: read.Query, SessionGeneration: read.SessionGeneration, Lease: read.Lease.Lease, MaxStaleness: read.MaxStaleness, IsReadBack: read.isReadBack,
	}
	r.inFlight.Add(1)
	r.run.checker.RecordRequest(checked)
	clients := r.run.readClients
	clients[rand.IntN(len(clients))].GetContextAsync(request, read.Timeout, func(response *genpinv1.GetContextResponse, err error) {
		defer r.inFlight.Done()
		outcome := Outcome{Read: read, Response: response, Lease: read.Lease, Latency: r.run.getTime() - scheduledAt}
		if err != nil {
			outcome.Err = apierror.FromError(err)
			r.run.checker.RecordError(checked, string(outcome.Err.Reason), outcome.Err.Metadata)
			onOutcome(outcome)
			return
		}
		r.run.writer.recordPublication(response.Generation)
		if outcome.Lease.Lease = r.run.checker.RecordAnswer(checked, response); read.Lease.Generation == 0 {
			outcome.Lease.Token = strings.Clone(response.LeaseToken)
		}
		if response.Walk.GetNextPageToken() != "" {
			r.sendNextPage(outcome)
		}
		onOutcome(outcome)
	})
}

func (r *reader) sendNextPage(previous Outcome) {
	query, walk := previous.Read.Query, previous.Response.Walk
	page := Read{
		Query: source.Query{Customer: query.Customer, SkippedStepCount: query.SkippedStepCount + len(walk.Steps)},
		Lease: previous.Lease, Timeout: previous.Read.Timeout, pageToken: walk.NextPageToken, isReadBack: previous.Read.isReadBack,
	}
	r.send(page, r.run.getTime(), func(outcome Outcome) {
		if outcome.Err != nil {
			r.recorder.recordPageError(r.run.getTime(), outcome.Err, r.isExpected(outcome))
		}
	})
}

// sendAndWait is send without a callback. It returns within read.Timeout.
func (r *reader) sendAndWait(read Read) Outcome {
	outcomes := make(chan Outcome, 1)
	r.send(read, r.run.getTime(), func(outcome Outcome) { outcomes <- outcome })
	return <-outcomes
}

func (r *reader) isExpected(outcome Outcome) bool {
	isExpected := r.isErrorExpected.Load()
	return isExpected != nil && *isExpected != nil && (*isExpected)(outcome)
}

// generateReads sends reads of the profile's mix on the schedule of pace.
func (r *reader) generateReads(ctx context.Context, pace pacer, startTime time.Duration) {
	random := r.run.dataset.NewRandom(uint64(pace.random), 0)
	pace.run(startTime, func(scheduledAt time.Duration) {
		read, session := r.drawRead(&random, scheduledAt)
		sentAt := r.run.getTime()
		if r.control != nil {
			r.sendControlRead(ctx, read, scheduledAt, sentAt)
			return
		}
		r.send(read, scheduledAt, func(outcome Outcome) {
			if observer := r.observer.Load(); observer != nil && *observer != nil {
				(*observer)(outcome)
			}
			now := scheduledAt + outcome.Latency
			if outcome.Err != nil {
				r.recorder.recordRead(scheduledAt, sentAt, now, outcome.Err, r.isExpected(outcome))
				return
			}
			r.recorder.recordRead(scheduledAt, sentAt, now, nil, false)
			if outcome.Read.Lease.Generation == 0 && outcome.Lease.Token != "" {
				r.keepLease(grantedLease{outcome.Lease, now})
			}
			if session != nil {
				session.advance(outcome.Response)
			}
		})
	})
}

func (r *reader) drawRead(random *source.Random, now time.Duration) (Read, *session) {
	mix := &r.run.options.Profile.ReadMix
	read := Read{Query: r.run.dataset.DrawQuery(random), Timeout: mix.Timeout}
	read.Query.OmitText = mix.OmitText
	switch uniform, detail := random.Float64(), random.Float64(); {
	case uniform < mix.LeaseShare:
		read.Lease = r.selectLease(now, mix.MaxLeaseAge, detail)
	case uniform < mix.LeaseShare+mix.FilterShare:
		read.Query.HasFilter = true
	case uniform < mix.LeaseShare+mix.FilterShare+mix.BoundedShare:
		read.MaxStaleness = mix.MaxStaleness
	case detail < mix.SessionShare:
		selected := &r.sessions[random.IntN(sessionCount)]
		selected.mutex.Lock()
		defer selected.mutex.Unlock()
		read.SessionToken, read.SessionGeneration = selected.SessionToken, selected.Generation
		return read, selected
	}
	return read, nil
}

func (s *session) advance(response *genpinv1.GetContextResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response.Generation > s.Generation {
		s.position = position{response.Generation, strings.Clone(response.SessionToken)}
	}
}

func (r *reader) keepLease(lease grantedLease) {
	r.leaseMutex.Lock()
	defer r.leaseMutex.Unlock()
	if len(r.leases) == 0 || lease.grantedAt-r.leases[len(r.leases)-1].grantedAt >= leaseSpacing {
		r.leases = append(r.leases, lease)
	}
	for len(r.leases) > 0 && r.leases[0].ExpiresAt < lease.grantedAt {
		r.leases = r.leases[1:]
	}
}

// selectLease returns a valid lease whose age is the given fraction of maxAge, or of the oldest lease's age
// if that is less. It returns the zero Lease if there is none.
func (r *reader) selectLease(now, maxAge time.Duration, fraction float64) Lease {
	r.leaseMutex.Lock()
	defer r.leaseMutex.Unlock()
	if len(r.leases) == 0 {
		return Lease{}
	}
	grantedAt := now - time.Duration(fraction*float64(min(maxAge, now-r.leases[0].grantedAt)))
	i := sort.Search(len(r.leases)-1, func(i int) bool { return r.leases[i].grantedAt >= grantedAt })
	if lease := r.leases[i]; lease.ExpiresAt > now && now-lease.grantedAt <= maxAge {
		return lease.Lease
	}
	return Lease{}
}

func (r *reader) sendControlRead(ctx context.Context, read Read, scheduledAt, sentAt time.Duration) {
	select {
	case r.controlSlots <- struct{}{}:
	default:
		r.recorder.recordRead(scheduledAt, sentAt, sentAt, apierror.New(apierror.Overloaded, "%d control reads are in flight", maxControlReads), false)
		return
	}
	r.inFlight.Go(func() {
		defer func() { <-r.controlSlots }()
		ctx, cancel := context.WithTimeout(ctx, read.Timeout)
		defer cancel()
		response, oldestGeneration, err := r.control.Read(ctx, r.run.dataset.BuildRequest(read.Query))
		if r.recorder.recordRead(scheduledAt, sentAt, r.run.getTime(), err, false); err == nil {
			r.run.checker.RecordUnpinnedAnswer(read.Query, response, oldestGeneration)
		}
	})
}
