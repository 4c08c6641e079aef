package executor

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/walk"
)

type countingLink struct{ messageCount int }

func (l *countingLink) Send([]byte, bool) bool {
	l.messageCount++
	return true
}

func (*countingLink) Close() {}

func TestOnlyUrgentBatchesLeaveBetweenRounds(t *testing.T) {
	e := New(Options{Config: &cluster.Config{}, Metrics: prometheus.NewRegistry(), Tuning: DefaultTuning})
	e.interval, e.now, e.lastRoundAt = time.Millisecond, time.Second, time.Second
	e.reads = make([]*Read, maxUnpacedReads+1)
	addQuery := func(list int, read *Read, kind queryKind) *countingLink {
		link, s := &countingLink{}, &shard{}
		s.replicas = []*replica{{shard: s, link: link}}
		read.attempt = 1
		e.addQuery(s, list, read, kind, 0)
		return link
	}
	newFilteredRead := func() *Read { return &Read{request: request{collectors: make([]walk.Collector, 1)}} }
	walkLink, searchLink := addQuery(lookups, &Read{}, walkQuery), addQuery(searches, &Read{}, searchQuery)
	filteredLink := addQuery(searches, newFilteredRead(), searchQuery)
	e.isResponseLate = true
	lateLink := addQuery(lookups, &Read{}, walkQuery)
	e.isResponseLate = false

	roundAt := e.now + e.interval
	require.Equal(t, roundAt, e.sendRound())
	require.Equal(t, []int{0, 0, 1, 1}, []int{walkLink.messageCount, searchLink.messageCount, filteredLink.messageCount, lateLink.messageCount})

	// Urgent batches are paced too.
	nextLink := addQuery(searches, newFilteredRead(), searchQuery)
	urgentAt := e.now + e.interval/shortWaitDivisor
	require.Equal(t, urgentAt, e.sendRound())
	require.Zero(t, nextLink.messageCount)
	e.now = urgentAt
	require.Equal(t, roundAt, e.sendRound())
	require.Equal(t, 1, nextLink.messageCount)

	e.now = roundAt
	require.Equal(t, notDue, e.sendRound())
	require.Equal(t, []int{1, 1, 1, 1}, []int{walkLink.messageCount, searchLink.messageCount, filteredLink.messageCount, lateLink.messageCount})
}
