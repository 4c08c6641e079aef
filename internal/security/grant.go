package security

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
)

// rateCredit is how much of its unused rate a token saves up for a burst.
const rateCredit = time.Second

// Grant is what one secret permits now. A long call keeps its Grant and checks each request, so a change of the token
// file applies to it too. The zero value permits nothing. It is safe for concurrent use.
type Grant struct {
	isUnlimited bool
	// rights is nil once the token is revoked.
	rights      atomic.Pointer[rights]
	readMeter   rateMeter
	appendMeter rateMeter
	// waitingBytes is the charge of the writes that wait for appendMeter.
	waitingBytes atomic.Int64
}

var (
	// certificateGrant is that of a node's or an operator's certificate.
	certificateGrant = &Grant{isUnlimited: true}
	// insecureGrant is that of every caller without TLS.
	insecureGrant = &Grant{isUnlimited: true}
)

// rights is one version of a token, without its secret.
type rights struct {
	Token
	// lifetime ends when a later version permits less, or the token is revoked.
	lifetime     context.Context
	endLifetime  context.CancelFunc
	readCount    prometheus.Counter
	eventCount   prometheus.Counter
	deniedCount  prometheus.Counter
	limitedCount prometheus.Counter
}

func newRights(token Token, operations *prometheus.CounterVec) *rights {
	token.Secret = ""
	return &rights{
		Token: token, readCount: operations.WithLabelValues(token.Name, "read"), eventCount: operations.WithLabelValues(token.Name, "event"),
		deniedCount: operations.WithLabelValues(token.Name, "denied"), limitedCount: operations.WithLabelValues(token.Name, "rate_limited"),
	}
}

// setRights ends the calls in progress unless next, which is nil for a revocation, permits all that they may do.
func (g *Grant) setRights(next *rights) {
	previous := g.rights.Load()
	switch {
	case next == nil:
	case previous != nil && next.includes(previous.Token):
		next.lifetime, next.endLifetime = previous.lifetime, previous.endLifetime
		g.rights.Store(next)
		return
	default:
		next.lifetime, next.endLifetime = context.WithCancel(context.Background())
	}
	g.rights.Store(next)
	if previous != nil {
		previous.endLifetime()
	}
}

// includes reports whether r has every scope, stream pattern and feature group of other.
func (r *rights) includes(other Token) bool {
	includesLimit := func(limit, otherLimit []string) bool {
		return len(limit) == 0 || len(otherLimit) > 0 && containsAll(limit, otherLimit)
	}
	return containsAll(r.Scopes, other.Scopes) && includesLimit(r.Streams, other.Streams) && includesLimit(r.FeatureGroups, other.FeatureGroups)
}

func containsAll[Element comparable](set, subset []Element) bool {
	return !slices.ContainsFunc(subset, func(element Element) bool { return !slices.Contains(set, element) })
}

func (r *rights) deny(format string, arguments ...any) *apierror.Error {
	r.deniedCount.Inc()
	return apierror.New(apierror.PermissionDenied, format, arguments...)
}

func (g *Grant) getRights(required Scope) (*rights, *apierror.Error) {
	current := g.rights.Load()
	if current == nil {
		return nil, errUnknownToken
	}
	if required != ScopeAny && !slices.Contains(current.Scopes, required) {
		return nil, current.deny("the bearer token has scopes %v, but the call requires %s", current.Scopes, required)
	}
	return current, nil
}

// IsUnlimited reports whether the caller needs no token.
func (g *Grant) IsUnlimited() bool { return g.isUnlimited }

// GetOwnerName returns the owner of a backfill that the caller begins. It is empty only without TLS.
func (g *Grant) GetOwnerName() string {
	switch g {
	case insecureGrant:
		return ""
	case certificateGrant:
		return "(certificate)"
	}
	return formatOwnerName(g.GetName())
}

func formatOwnerName(tokenName string) string { return cmp.Or(tokenName, "(unnamed)") }

// GetName returns the token's name, or "" if g has no token.
func (g *Grant) GetName() string {
	if current := g.rights.Load(); current != nil {
		return current.Name
	}
	return ""
}

// rateMeter admits work while the earlier work is paid for, so one request may be of any size.
type rateMeter struct {
	mutex     sync.Mutex
	paidUntil time.Time
	// countPerSecond is the rate at which paidUntil was computed.
	countPerSecond uint32
}

// tryCharge admits count units and returns 0, or returns the time after which it would.
func (m *rateMeter) tryCharge(count int, countPerSecond uint32) time.Duration {
	if countPerSecond == 0 || count == 0 {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.paidUntil.After(now) && countPerSecond > m.countPerSecond {
		m.paidUntil = now.Add(time.Duration(float64(m.paidUntil.Sub(now)) * float64(m.countPerSecond) / float64(countPerSecond)))
		m.countPerSecond = countPerSecond
	}
	if m.paidUntil.After(now) {
		return m.paidUntil.Sub(now)
	}
	credit := min(now.Sub(m.paidUntil), rateCredit)
	m.paidUntil = now.Add(time.Duration(count)*time.Second/time.Duration(countPerSecond) - credit)
	m.countPerSecond = countPerSecond
	return 0
}

// AdmitRead checks and counts one read. groups are the feature groups that it selects, which are all if it has none.
func (g *Grant) AdmitRead(hasFeatures bool, groups []string) *apierror.Error {
	if g.isUnlimited {
		return nil
	}
	current, err := g.getRights(ScopeRead)
	if err != nil {
		return err
	}
	if hasFeatures && len(current.FeatureGroups) > 0 && (len(groups) == 0 || !containsAll(current.FeatureGroups, groups)) {
		return current.deny("features.groups is %q, but token %q must name some of %q", groups, current.Name, current.FeatureGroups)
	}
	if g.readMeter.tryCharge(1, current.ReadsPerSecond) > 0 {
		current.limitedCount.Inc()
		return apierror.New(apierror.Overloaded, "token %q has exceeded its %d reads_per_second at this gateway", current.Name, current.ReadsPerSecond)
	}
	current.readCount.Inc()
	return nil
}

// Write describes a call of AppendService.
type Write struct {
	// Stream is the name of the call's stream or backfill. It is empty for a one-off append.
	Stream string
	// LiveStream, unless empty, is a second stream, whose checkpoint the call reads.
	LiveStream string
	// Owner, unless empty, is the name of the token that began the call's backfill.
	Owner string
	// IsOutsideStreams is set for a call that changes no stream and no data.
	IsOutsideStreams bool
	// HasOnlyGroups reports whether the call touches no data other than those feature groups. It is nil if it touches none.
	HasOnlyGroups func(groups []string) bool
	EventCount    int
	// ComputeCharge returns the memory that the call holds while it waits. It may be nil if EventCount is 0.
	ComputeCharge func() int
}

// AdmitWrite checks and counts a call, and delays it while the token is above its rate. It refuses a call that would
// have to wait behind limits.MaxWaitingBytesPerToken.
func (g *Grant) AdmitWrite(ctx context.Context, write Write) error {
	if g.isUnlimited {
		return nil
	}
	var charge int64
	defer func() { g.waitingBytes.Add(-charge) }()
	for isFirstAttempt := true; ; isFirstAttempt = false {
		current, refusal := g.getRights(ScopeAppend)
		if refusal == nil {
			refusal = current.checkWrite(write)
		}
		if refusal != nil {
			return refusal
		}
		delay := g.appendMeter.tryCharge(write.EventCount, current.EventsPerSecond)
		if delay == 0 {
			current.eventCount.Add(float64(write.EventCount))
			return nil
		}
		if isFirstAttempt {
			current.limitedCount.Inc()
			charge = int64(write.ComputeCharge())
			if g.waitingBytes.Add(charge) > limits.MaxWaitingBytesPerToken {
				return apierror.New(apierror.Overloaded, "token %q has exceeded its %d events_per_second at this node, and has %d bytes of requests waiting",
					current.Name, current.EventsPerSecond, limits.MaxWaitingBytesPerToken)
			}
		}
		// The rate can change meanwhile.
		if err := wait.Sleep(ctx, min(delay, TokenPollInterval)); err != nil {
			return apierror.New(apierror.Overloaded, "token %q has exceeded its %d events_per_second at this node", current.Name, current.EventsPerSecond)
		}
	}
}

func (r *rights) checkWrite(write Write) *apierror.Error {
	switch {
	case !write.IsOutsideStreams && !r.permitsStream(write.Stream):
		return r.deny("the stream or backfill is %q, but token %q may use only %q", write.Stream, r.Name, r.Streams)
	case write.LiveStream != "" && !r.permitsStream(write.LiveStream):
		return r.deny("live_stream is %q, but token %q may use only %q", write.LiveStream, r.Name, r.Streams)
	case write.Owner != "" && write.Owner != formatOwnerName(r.Name) && len(r.Streams)+len(r.FeatureGroups) > 0:
		return r.deny("%q has begun the backfill, and token %q may use only its own", write.Owner, r.Name)
	case len(r.FeatureGroups) > 0 && write.HasOnlyGroups != nil && !write.HasOnlyGroups(r.FeatureGroups):
		return r.deny("the call concerns other data than the feature groups %q, to which token %q is limited", r.FeatureGroups, r.Name)
	}
	return nil
}

func (r *rights) permitsStream(stream string) bool {
	return len(r.Streams) == 0 || slices.ContainsFunc(r.Streams, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return stream == pattern || isPrefix && stream != "" && strings.HasPrefix(stream, prefix)
	})
}
