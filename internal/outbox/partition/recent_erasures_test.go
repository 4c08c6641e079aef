package partition

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func (l *testLog) commitErasure(entityID string, headGeneration uint64) {
	header := l.leader.NewHeader(nil, entry.EmptySize)
	header.Erasure = &outboxpb.ErasureRecord{Digest: ComputeErasureDigest([]string{entityID}), HeadGeneration: headGeneration}
	l.commitEntry(header)
}

// requireErasureCheck checks the decision of the current leader, and of one that starts from a snapshot.
func (l *testLog) requireErasureCheck(t *testing.T, entityID string, marker uint64, expectsDuplicate bool, expectedReason apierror.Reason) {
	t.Helper()
	for range 2 {
		isDuplicate, err := l.leader.CheckErasure(ComputeErasureDigest([]string{entityID}), marker)
		require.Equal(t, expectedReason, apierror.GetReason(err))
		require.Equal(t, expectsDuplicate, isDuplicate)
		l.failOver(t)
	}
}

func TestErasureDigestIdentifiesASet(t *testing.T) {
	require.Equal(t, ComputeErasureDigest([]string{"a", "b"}), ComputeErasureDigest([]string{"b", "a", "b"}))
	require.NotEqual(t, ComputeErasureDigest([]string{"a", "b"}), ComputeErasureDigest([]string{"ab"}))
}

func TestErasureIsADuplicateOnlyOfOneAfterItsMarker(t *testing.T) {
	log := newTestLog()
	log.commitErasure("ann", 10)
	log.commitErasure("ann", 20)
	log.requireErasureCheck(t, "ann", 20, true, "")
	log.requireErasureCheck(t, "ann", 21, false, "")
	log.requireErasureCheck(t, "bob", 10, false, "")
	for marker, expectedOffset := range map[uint64]uint64{9: 1, 10: 1, 11: 2} {
		offset, isExact := log.state.FindErasureOffset(ComputeErasureDigest([]string{"ann"}), marker)
		require.True(t, isExact)
		require.Equal(t, expectedOffset, offset)
	}
}

func TestAttemptOfAForgottenErasureIsRefused(t *testing.T) {
	log := newTestLog()
	log.commitErasure("ann", 10)
	for index := range limits.RetainedErasures - 1 {
		log.commitErasure(strconv.Itoa(index), 11)
	}
	log.requireErasureCheck(t, "ann", 10, true, "")
	log.commitErasure("bob", 11)
	log.requireErasureCheck(t, "ann", 10, false, apierror.StaleRequest)
	log.requireErasureCheck(t, "ann", 11, false, "")
}

func TestRoundRemovesTheDigestsOfEarlierErasures(t *testing.T) {
	log := newTestLog()
	log.commitErasure("ann", 10)
	log.commitErasure("bob", 11)
	boundary := log.leader.NewHeader(nil, entry.EmptySize)
	boundary.ErasureGeneration = 11
	log.commitEntry(boundary)
	log.requireErasureCheck(t, "ann", 10, false, apierror.StaleRequest)
	log.requireErasureCheck(t, "bob", 10, true, "")
	snapshot, err := log.state.EncodeSnapshot()
	require.NoError(t, err)
	require.NotContains(t, string(snapshot), string(ComputeErasureDigest([]string{"ann"})))
}
