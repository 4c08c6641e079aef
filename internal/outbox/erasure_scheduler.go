package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/clusterstatus"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/wait"
)

// erasureScheduler runs on each member of the sequencer. All of them time the schedule (package erasure), so a change of
// the leader loses no time. The leader advances it.
type erasureScheduler struct {
	member  *sequencerMember
	control *controlService
	timing  erasure.Timing
	holders *prometheus.GaugeVec
	seen    atomic.Pointer[seenSchedule]
}

// seenSchedule is the newest schedule, which may be nil, and when this member first saw it.
type seenSchedule struct {
	schedule *genpinv1.ErasureSchedule
	time     time.Time
}

func newErasureScheduler(member *sequencerMember, control *controlService) *erasureScheduler {
	s := &erasureScheduler{member: member, control: control}
	s.timing.Deadline = member.node.Config.GetErasureDeadline()
	s.seen.Store(&seenSchedule{time: time.Now()})
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, member.node.Metrics))
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("erased_generation", "What was deleted or replaced through this generation has left all files.", func() float64 {
		return float64(s.seen.Load().schedule.GetErasedGeneration())
	})
	addGauge("erasure_age_seconds", "For how long a deleted or replaced value may have been kept.", func() float64 {
		seen := s.seen.Load()
		return (time.Duration(seen.schedule.GetErasedAgeMs())*time.Millisecond + time.Since(seen.time)).Seconds()
	})
	addGauge("erasure_deadline_seconds", "The cluster's erasure_deadline.", s.timing.Deadline.Seconds)
	s.holders = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "erasure_holder", Help: "On the sequencer's leader: 1 for whatever has not finished the round of erasure.",
	}, []string{"holder"})
	return s
}

func (s *erasureScheduler) run(ctx context.Context) error {
	return wait.Repeat(ctx, s.member.node.Logger, s.timing.GetPollInterval(), "cannot advance the schedule of erasure", func() error {
		head := s.member.cuts.GetHeadCut()
		if !proto.Equal(head.GetErasure(), s.seen.Load().schedule) {
			s.seen.Store(&seenSchedule{head.GetErasure(), time.Now()})
		}
		if !s.member.group.GetTermState().IsLeader || head.GetFormatVersion() < format.V4 {
			s.holders.Reset()
			return nil
		}
		return s.advanceSchedule(ctx, s.pollHolders(ctx))
	})
}

// pollHolders returns the generation of an open round that all holders have finished, or 0.
func (s *erasureScheduler) pollHolders(ctx context.Context) (finishedRound uint64) {
	var status *genpinv1.ErasureStatus
	if erasure.IsRoundOpen(s.seen.Load().schedule) {
		status = clusterstatus.Fetch(ctx, s.member.node, &genpinv1.GetStatusRequest{OmitSourceCheckpoints: true}, s.control).Erasure
	}
	s.holders.Reset()
	for _, holder := range status.GetHolders() {
		s.holders.WithLabelValues(holder.Name).Set(1)
	}
	return status.GetFinishedGeneration()
}

func (s *erasureScheduler) advanceSchedule(ctx context.Context, finishedRound uint64) error {
	seen := s.seen.Load()
	if finishedRound == 0 && time.Since(seen.time) < s.timing.GetTickInterval() {
		return nil
	}
	var next seenSchedule
	_, err := s.member.CommitCommand(ctx, func(draft *sequencer.Draft) error {
		next = seenSchedule{time: time.Now()}
		// Another leader's cut may have been applied since.
		if !proto.Equal(draft.Cut.Erasure, seen.schedule) {
			return nil
		}
		observed := erasure.Observation{Elapsed: next.time.Sub(seen.time), FinishedRound: finishedRound, Schema: draft.Schema}
		if next.schedule = erasure.AdvanceSchedule(seen.schedule, draft.Cut.Generation, observed, s.timing); next.schedule != nil {
			draft.SetErasureSchedule(next.schedule)
		}
		return nil
	})
	if err != nil || next.schedule == nil {
		return err
	}
	s.seen.Store(&next)
	if erased := next.schedule.ErasedGeneration; erased != seen.schedule.GetErasedGeneration() {
		s.member.node.Logger.Info("deleted and replaced values have left all files", "erased_generation", erased)
	}
	return nil
}
