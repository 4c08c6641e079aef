package simulation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/test/simulation"
)

var (
	firstSetNodes  = []string{"outbox-0", "outbox-1", "outbox-2"}
	secondSetNodes = []string{"outbox-3", "outbox-4", "outbox-5"}
)

// secondSetTest has two outbox sets with one partition each, and an open stream of set 1.
type secondSetTest struct {
	rollbackTest
	stream *genpinv1.StreamState
}

func runSecondSetTest(t *testing.T, scenario func(secondSetTest)) {
	shape := simulation.DefaultShape
	shape.OutboxSetCount = 2
	shape.PartitionCount = 2
	runRollbackTest(t, simulation.Options{Shape: shape}, func(r rollbackTest) {
		s := secondSetTest{rollbackTest: r}
		for index := 0; s.stream.GetPartition() != 1; index++ {
			r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
				request := &genpinv1.OpenStreamRequest{Stream: fmt.Sprint("stream-", index)}
				s.stream, err = s.dialOutbox("outbox-3").OpenStream(ctx, request)
				return err
			})
		}
		time.Sleep(time.Second) // Every member has the stream.
		scenario(s)
	})
}

func (s secondSetTest) dialOutbox(name string) genpinv1.AppendServiceClient {
	connection, err := s.Supervisor.Dialer.Dial(name)
	require.NoError(s.T, err)
	return genpinv1.NewAppendServiceClient(connection)
}

// appendToSecondSet makes one attempt to write value as the transaction with sequence.
func (s secondSetTest) appendToSecondSet(ctx context.Context, sequence uint64, value string) error {
	event := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "value", Type: value}}}
	_, err := s.dialOutbox("outbox-3").Append(ctx, &genpinv1.AppendRequest{
		Stream: s.stream.Stream, Epoch: s.stream.Epoch, FirstSequence: sequence,
		Transactions: []*genpinv1.Transaction{{Events: []*genpinv1.Event{event}}},
	})
	return err
}

func (s secondSetTest) waitForAppend(sequence uint64, value string) {
	s.T.Helper()
	s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		return s.appendToSecondSet(ctx, sequence, value)
	})
}

func (s secondSetTest) waitForValue(expected string) {
	s.T.Helper()
	s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		response, err := s.Client.GetContext(ctx, newValueRequest("", ""))
		if value := response.GetWalk().GetStart().GetType(); err == nil && value != expected {
			err = fmt.Errorf("the value is %q, expected %q", value, expected)
		}
		return err
	})
}

func (s secondSetTest) restartOnDisks(images machineImages, nodes []string) {
	s.installDisks(images, nodes...)
	s.Start(nodes...)
}

// The sequencer has been told of entries that the old disks lack, and has not cut them when those disks start. One set
// of disks must then serve, and have every acknowledged write.
func TestOldDisksOfASetAreComparedWithItsUncutReports(t *testing.T) {
	for name, isInDraft := range map[string]bool{"drafted": true, "reported": false} {
		t.Run(name, func(t *testing.T) {
			runSecondSetTest(t, func(s secondSetTest) {
				old := s.copyImages()
				pause := faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE
				s.SetFaults(injector.NewFailpointRequest("outbox.before_cut", pause), firstSetNodes...)
				if !isInDraft {
					go func() { _, _ = s.Client.CreateSourceMarker(s.T.Context()) }()
					time.Sleep(100 * time.Millisecond)
				}
				const uncutCount = 5
				for index := range uint64(uncutCount) {
					go func() { _ = s.appendToSecondSet(s.T.Context(), s.stream.NextSequence+index, "uncut") }()
					time.Sleep(100 * time.Millisecond)
				}
				s.Kill(secondSetNodes...)
				replaced := s.copyImages()

				s.restartOnDisks(old, secondSetNodes)
				time.Sleep(2 * time.Second)
				result := make(chan error, 1)
				go func() { result <- s.appendToSecondSet(s.T.Context(), s.stream.NextSequence, "acknowledged") }()
				time.Sleep(500 * time.Millisecond)
				s.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true}, firstSetNodes...)
				isAcknowledged := <-result == nil
				time.Sleep(5 * time.Second)

				// An operator does what a refusal says.
				err := s.appendToSecondSet(s.T.Context(), s.stream.NextSequence, "acknowledged")
				if apierror.GetReason(err) != apierror.HistoryMismatch {
					require.NoError(s.T, err)
					s.waitForValue("acknowledged")
					return
				}
				require.False(s.T, isAcknowledged, "refused disks have acknowledged a write")
				s.restartOnDisks(replaced, secondSetNodes)
				s.waitForValue("uncut")
				s.waitForAppend(s.stream.NextSequence+uncutCount, "later")
				s.waitForValue("later")
			})
		})
	}
}

// A copy that lacks nothing of any generation is the set's state from then on, and the disks that it replaced are old.
func TestCompleteCopyOfASetContinuesAndTheReplacedDisksAreRefused(t *testing.T) {
	runSecondSetTest(t, func(s secondSetTest) {
		sequence := s.stream.NextSequence
		s.waitForAppend(sequence, "first")
		copies := s.copyImages()
		time.Sleep(time.Second)
		replaced := s.copyImages()
		s.restartOnDisks(copies, secondSetNodes)
		s.waitForAppend(sequence+1, "second")
		continued := s.copyImages()

		s.restartOnDisks(replaced, secondSetNodes)
		s.waitForLog("outbox-3", "has empty or old disks")
		err := s.requireFailures(3*time.Second, func(ctx context.Context) error {
			return s.appendToSecondSet(ctx, sequence+1, "refused")
		})
		require.Equal(s.T, apierror.HistoryMismatch, apierror.GetReason(err), "%v", err)

		s.restartOnDisks(continued, secondSetNodes)
		s.waitForValue("second")
		s.waitForAppend(sequence+2, "third")
		s.waitForValue("third")
	})
}

// A producer takes HISTORY_MISMATCH as final, so a node must not repeat one that may have ended.
func TestRefusalOfTheSequencerEndsWithItsOldDisks(t *testing.T) {
	runSecondSetTest(t, func(s secondSetTest) {
		sequence := s.stream.NextSequence
		old := s.copyImages()
		s.waitForAppend(sequence, "right")
		s.Kill(firstSetNodes...)
		right := s.copyImages()
		s.restartOnDisks(old, firstSetNodes)
		s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			if err := s.appendToSecondSet(ctx, sequence+1, "later"); apierror.GetReason(err) != apierror.HistoryMismatch {
				return fmt.Errorf("the append ended with %q, expected HISTORY_MISMATCH", apierror.GetReason(err))
			}
			return nil
		})

		s.Cut(firstSetNodes, secondSetNodes)
		s.restartOnDisks(right, firstSetNodes)
		err := s.appendToSecondSet(s.T.Context(), sequence+1, "later")
		require.Equal(s.T, apierror.OutboxUnavailable, apierror.GetReason(err), "%v", err)
		s.Heal()
		s.waitForAppend(sequence+1, "later")
		s.waitForValue("later")
	})
}
