package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	retryInterval = 250 * time.Millisecond
	// renewalInterval keeps the backfills from expiring while the input is checked, or another store is awaited.
	renewalInterval = time.Minute
)

// retryCall repeats call while its error is transient.
func retryCall[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	for {
		result, err := call()
		if !apierror.IsTransient(err) || wait.Sleep(ctx, retryInterval) != nil {
			return result, err
		}
	}
}

// backfillSet is the backfills of one load, one for each store. The first is the primary: it begins first and ends last,
// and the others are named after it. So a later run resumes either all of them or none.
type backfillSet struct {
	*Options
	stores []genpinv1.Store
	// replacedGroup is empty unless the only backfill replaces that group.
	replacedGroup string
	// The name of an ended backfill cannot be used again, so the primary has namePrefix and loadNumber.
	namePrefix string
	loadNumber int
	// startMarker is a source marker from the start of the run.
	startMarker uint64
	// states has those that are open. It lacks the ones that an earlier run has finished.
	states []*genpinv1.BackfillState
}

// begin resumes the open backfills of this load, or begins them as soon as their stores have no others.
func (s *backfillSet) begin(ctx context.Context) error {
	for len(s.states) == 0 {
		s.loadNumber++
		primary, err := s.waitToBegin(ctx, s.stores[0], fmt.Sprint(s.namePrefix, "-", s.loadNumber), s.startMarker)
		if err != nil {
			return err
		}
		// The backfill of a later run would overwrite the live writes between the two markers.
		if primary == nil || primary.SourceMarker > s.startMarker {
			continue
		}
		s.states = append(s.states, primary)
		// An earlier run may have begun the primary.
		marker := min(s.startMarker, cmp.Or(primary.SourceMarker, primary.BeginGeneration))
		for _, store := range s.stores[1:] {
			state, err := s.waitToBegin(ctx, store, fmt.Sprint(primary.Name, "-", primary.BeginGeneration), marker)
			if err != nil {
				return err
			}
			if state != nil {
				s.states = append(s.states, state)
			}
		}
		if len(s.states) < len(s.stores) && decodeChunkPosition(primary).eventCount != allEvents {
			// A backfill was cancelled or has expired, and with it the record of the live writes.
			if _, err := s.end(ctx, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitToBegin returns nil if the backfill with name has ended.
func (s *backfillSet) waitToBegin(ctx context.Context, store genpinv1.Store, name string, marker uint64) (*genpinv1.BackfillState, error) {
	defer s.startRenewal(ctx)()
	request := &genpinv1.BeginBackfillRequest{Store: store, Name: name, ReplacedGroup: s.replacedGroup, SourceMarker: marker}
	for lastWarning := ""; ; {
		state, err := retryCall(ctx, func() (*genpinv1.BackfillState, error) { return s.Client.SendBeginBackfill(ctx, request) })
		switch reason := apierror.GetReason(err); {
		case reason == apierror.BackfillEnded, err == nil && state.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN:
			return nil, nil
		case reason != apierror.BackfillConflict:
			if err == nil && lastWarning != "" && state.SourceMarker == 0 {
				s.Progress.Warn("the rows can overwrite what was written during the wait, because the cluster's format version is below 5")
			}
			return state, err
		}
		if warning := apierror.FromError(err).Message; warning != lastWarning {
			lastWarning = warning
			s.Progress.Warn("waiting: " + warning)
		}
		if wait.Sleep(ctx, retryInterval) != nil {
			return nil, err
		}
	}
}

// startRenewal renews states, which must not change until stop returns. A failure shows when the next chunk is staged.
func (s *backfillSet) startRenewal(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for wait.Sleep(ctx, renewalInterval) == nil {
			for _, state := range s.states {
				_, _ = s.Client.BeginBackfill(ctx, state.Store, state.Name)
			}
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// end finishes or cancels the backfills, and returns the primary's final state. It outlasts an interruption by
// CallTimeout, because only its result tells whether a repetition would be a new load.
func (s *backfillSet) end(ctx context.Context, isCancelled bool) (ended *genpinv1.BackfillState, err error) {
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		_ = wait.Sleep(callContext, s.CallTimeout)
		cancel()
	})()
	for _, state := range slices.Backward(s.states) {
		request := &genpinv1.EndBackfillRequest{
			Store: state.Store, BeginGeneration: state.BeginGeneration, HistoryId: state.HistoryId, Cancel: isCancelled,
			MinNextSequence: state.NextSequence,
		}
		ended, err = retryCall(callContext, func() (*genpinv1.BackfillState, error) { return s.Client.EndBackfill(callContext, request) })
		if err != nil {
			return nil, err
		}
	}
	s.states = nil
	return ended, nil
}

// abandon cancels the backfills after cause has ended a run that staged no row, unless another run has claimed them.
func (s *backfillSet) abandon(ctx context.Context, cause error) error {
	if len(s.states) == 0 {
		return cause
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.CallTimeout)
	defer cancel()
	primary, err := s.Client.BeginBackfill(ctx, s.states[0].Store, s.states[0].Name)
	if err == nil && len(primary.ResumePosition) == 0 {
		// This claim excludes another run's until the cancellation. If it fails, the backfills must still not stay open.
		if claimed, err := s.Client.StageBackfillChunk(ctx, newChunk(primary, nil, chunkPosition{digest: abandonedDigest})); err == nil {
			primary = claimed
		}
	}
	if apierror.GetReason(err) == apierror.BackfillEnded || err == nil && decodeChunkPosition(primary).digest == abandonedDigest {
		_, err = s.end(ctx, true)
	}
	return errors.Join(cause, err)
}
