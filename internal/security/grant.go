package security

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

// rateCredit is how much of its unused rate a token saves up for a burst.
const rateCredit = time.Second

// Grant is what one secret permits now. A long call keeps its Grant and checks each request, so a change of the token
// file applies to it too. A nil Grant permits everything, and the zero value nothing. It is safe for concurrent use.
type Grant struct {
	// rights is nil once the token is revoked.
	rights      atomic.Pointer[rights]
	readMeter   rateMeter
	appendMeter rateMeter
}

// rights is one version of a token, without its secret.
type rights struct {
	Token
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

// GetName returns the token's name, or "" if g is nil or revoked.
func (g *Grant) GetName() string {
	if g == nil {
		return ""
	}
	if current := g.rights.Load(); current != nil {
		return current.Name
	}
	return ""
}

// rateMeter admits work while the earlier work is paid for, so one request may be of any size.
type rateMeter struct {
	mutex     sync.Mutex
	paidUntil time.Time
}

// tryCharge admits count units and returns 0, or returns the time after which it would.
func (m *rateMeter) tryCharge(count int, countPerSecond uint32) time.Duration {
	if countPerSecond == 0 || count == 0 {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.paidUntil.After(now) {
		return m.paidUntil.Sub(now)
	}
	credit := min(now.Sub(m.paidUntil), rateCredit)
	m.paidUntil = now.Add(time.Duration(count)*time.Second/time.Duration(countPerSecond) - credit)
	return 0
}

// AdmitRead checks and counts one read. groups are the feature groups that it selects, which are all if it has none.
func (g *Grant) AdmitRead(hasFeatures bool, groups []string) *apierror.Error {
	if g == nil {
		return nil
	}
	current, err := g.getRights(ScopeRead)
	if err != nil {
		return err
	}
	isForbidden := func(group string) bool { return !slices.Contains(current.FeatureGroups, group) }
	if hasFeatures && len(current.FeatureGroups) > 0 && (len(groups) == 0 || slices.ContainsFunc(groups, isForbidden)) {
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
	// IsOutsideStreams is set for a call that changes no stream and no data.
	IsOutsideStreams bool
	// HasOnlyGroups reports whether the call touches no data other than those feature groups. It is nil if it touches none.
	HasOnlyGroups func(groups []string) bool
	EventCount    int
}

// AdmitWrite checks and counts a call, and delays it while the token is above its rate.
func (g *Grant) AdmitWrite(ctx context.Context, write Write) error {
	if g == nil {
		return nil
	}
	current, err := g.getRights(ScopeAppend)
	if err != nil {
		return err
	}
	matchesStream := func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return write.Stream == pattern || isPrefix && write.Stream != "" && strings.HasPrefix(write.Stream, prefix)
	}
	if len(current.Streams) > 0 && !write.IsOutsideStreams && !slices.ContainsFunc(current.Streams, matchesStream) {
		return current.deny("the stream or backfill is %q, but token %q may use only %q", write.Stream, current.Name, current.Streams)
	}
	if len(current.FeatureGroups) > 0 && write.HasOnlyGroups != nil && !write.HasOnlyGroups(current.FeatureGroups) {
		return current.deny("the call concerns other data than the feature groups %q, to which token %q is limited", current.FeatureGroups, current.Name)
	}
	delay := g.appendMeter.tryCharge(write.EventCount, current.EventsPerSecond)
	if delay > 0 {
		current.limitedCount.Inc()
	}
	for ; delay > 0; delay = g.appendMeter.tryCharge(write.EventCount, current.EventsPerSecond) {
		if err := wait.Sleep(ctx, delay); err != nil {
			return apierror.New(apierror.Overloaded, "token %q has exceeded its %d events_per_second at this node", current.Name, current.EventsPerSecond)
		}
	}
	current.eventCount.Add(float64(write.EventCount))
	return nil
}
