package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// deleteGroup commits a transaction of stream that writes group, and then replaces the leader by one from a snapshot.
func (l *testLog) deleteGroup(t *testing.T, stream, group string) {
	t.Helper()
	l.commitRequest(t, stream, &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: newGroupDelete(group)}}})
}

func newGroupDelete(group string) []*genpinv1.Event {
	return []*genpinv1.Event{{Change: &genpinv1.Event_DeleteFeatures{DeleteFeatures: &genpinv1.DeleteFeatures{Group: group}}}}
}

// commitRequest commits request on stream, and then replaces the leader by one from a snapshot.
func (l *testLog) commitRequest(t *testing.T, stream string, request *genpinv1.AppendRequest) {
	t.Helper()
	current := l.leader.GetRecord(stream)
	request.Stream, request.Epoch, request.FirstSequence = stream, current.Epoch, current.NextSequence
	request.CheckpointSequence = current.CheckpointSequence + 1
	record, _, err := l.leader.PlanAppend(request)
	require.NoError(t, err)
	l.commitEntry(l.leader.NewHeader(record, 100))
	l.failOver(t)
}

func (l *testLog) reportMarker(t *testing.T, stream string) {
	l.commitRequest(t, stream, &genpinv1.AppendRequest{SourceMarker: 50})
}

func (l *testLog) listWriteSets() (descriptions []string) {
	for _, source := range l.state.GetEnd().Sources {
		descriptions = append(descriptions, source.Stream+": "+sourcelag.FormatWriteSet(source.WriteSet))
	}
	return descriptions
}

func TestWriteSetGrowsWithWritesAndIsReplacedByADeclaration(t *testing.T) {
	log := newTestLog()
	log.commitOpen(
		t,
		&genpinv1.OpenStreamRequest{Stream: "crm", FollowsSource: true, MaxSourceLag: durationpb.New(time.Minute)},
	)
	require.Equal(t, []string{"crm: nothing"}, log.listWriteSets())
	log.deleteGroup(t, "crm", "plan")
	log.openStream(t, "crm")
	log.deleteGroup(t, "crm", "contract")
	require.Equal(t, []string{`crm: group "contract", group "plan"`}, log.listWriteSets())

	log.commitOpen(
		t,
		&genpinv1.OpenStreamRequest{Stream: "crm", FollowsSource: true, WriteSet: &genpinv1.WriteSet{Documents: true}},
	)
	log.deleteGroup(t, "crm", "plan")
	require.Equal(t, []string{`crm: group "contract", group "plan", documents`}, log.listWriteSets(), "K1326: its contracts may be stored")
	log.openStream(t, "crm")
	log.reportMarker(t, "crm")
	require.Equal(t, []string{`crm: group "plan", documents`}, log.listWriteSets())
	require.Equal(t, time.Minute, log.state.GetEnd().Sources[0].MaxSourceLag.AsDuration())
}

func TestStreamWithUnrecordedWritesCountsAsWritingAllData(t *testing.T) {
	log := newTestLog()
	log.openStream(t, "late")
	log.deleteGroup(t, "late", "usage")
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "late", FollowsSource: true})
	header, err := log.leader.PlanOpen(&genpinv1.OpenStreamRequest{Stream: "old", FollowsSource: true}, format.V3)
	require.NoError(t, err)
	log.commitEntry(header)
	log.deleteGroup(t, "old", "contract")
	require.Equal(t, []string{"late: all data", "old: all data"}, log.listWriteSets())

	log.commitOpen(
		t,
		&genpinv1.OpenStreamRequest{Stream: "old", FollowsSource: true, WriteSet: &genpinv1.WriteSet{Nodes: true}},
	)
	log.reportMarker(t, "old")
	require.Equal(t, []string{"late: all data", "old: nodes"}, log.listWriteSets())
}

func TestPartitionLimitsItsFollowedStreams(t *testing.T) {
	log := newTestLog()
	for index := range limits.MaxSourcesPerPartition {
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: fmt.Sprint(index), FollowsSource: true})
	}
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "0", FollowsSource: true})
	log.openStream(t, "plain")
	_, err := log.leader.PlanOpen(&genpinv1.OpenStreamRequest{Stream: "plain", FollowsSource: true}, format.Current)
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(err))
}

func TestPositionBoundsTheSizeOfItsWriteSets(t *testing.T) {
	log := newTestLog()
	writeSet := &genpinv1.WriteSet{}
	for index := 0; writeSet.SizeVT() < limits.MaxWriteSetBytes*9/10; index++ {
		writeSet.EdgeTypes = append(writeSet.EdgeTypes, fmt.Sprint(strings.Repeat("e", 100), index))
	}
	var isUnknown []bool
	for index := range 5 {
		log.commitOpen(
			t,
			&genpinv1.OpenStreamRequest{Stream: fmt.Sprint(index), FollowsSource: true, WriteSet: writeSet},
		)
	}
	for _, source := range log.state.GetEnd().Sources {
		isUnknown = append(isUnknown, source.WriteSet == nil)
	}
	require.Equal(t, []bool{false, false, false, false, true}, isUnknown)
}

// K1327
func TestMarkerHoldsOnlyForTheDeclarationThatReportedIt(t *testing.T) {
	log := newTestLog()
	for _, step := range []struct {
		groups        []string
		mappingDigest uint64
		keepsMarker   bool
	}{
		{[]string{"plan"}, 0, false},
		{[]string{"plan"}, 1, false},
		{[]string{"plan"}, 1, true},
		{[]string{"plan"}, 2, false},
		{[]string{"plan", "contract"}, 2, false},
		{[]string{"contract", "plan"}, 0, true},
		// K1682: the stream has written the group, but has reported no marker for it.
		{[]string{"contract", "plan", "written"}, 0, false},
	} {
		log.commitOpen(t, &genpinv1.OpenStreamRequest{
			Stream: "crm", FollowsSource: true, WriteSet: &genpinv1.WriteSet{FeatureGroups: step.groups}, MappingDigest: step.mappingDigest,
		})
		require.Equal(t, step.keepsMarker, log.state.GetEnd().Sources[0].Marker != sourcelag.UnreportedMarker, step)
		log.reportMarker(t, "crm")
		log.deleteGroup(t, "crm", "written")
	}
	require.EqualValues(t, 7, log.state.GetEnd().Sources[0].MarkerEpoch)

	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "upgraded", FollowsSource: true})
	log.reportMarker(t, "upgraded")
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "upgraded", FollowsSource: true, MappingDigest: 1, IsMappingUnchanged: true})
	require.Zero(t, log.state.GetEnd().Sources[1].MarkerEpoch)
}

// K1740: a gateway may see no table between the two streams.
func TestStreamThatReplacesADeletedOneHasAnotherMarkerEpoch(t *testing.T) {
	log := newTestLog()
	markerEpochs := map[uint64]bool{}
	for range 3 {
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "crm", FollowsSource: true})
		markerEpochs[log.state.GetEnd().Sources[0].MarkerEpoch] = true
		header, err := log.leader.PlanDeletion(&genpinv1.DeleteStreamRequest{Stream: "crm"})
		require.NoError(t, err)
		log.commitEntry(header)
	}
	require.Len(t, markerEpochs, 3)
}

// K1741
func TestFirstDeclarationKeepsTheMarkerOnlyIfItIsTheRecordedSet(t *testing.T) {
	for _, writtenGroups := range [][]string{{"plan"}, {"plan", "contract"}} {
		log := newTestLog()
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "crm", FollowsSource: true})
		for _, group := range writtenGroups {
			log.deleteGroup(t, "crm", group)
		}
		log.reportMarker(t, "crm")
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "crm", FollowsSource: true, WriteSet: &genpinv1.WriteSet{FeatureGroups: []string{"plan"}}})
		require.Equal(t, len(writtenGroups) == 1, log.state.GetEnd().Sources[0].Marker != sourcelag.UnreportedMarker, writtenGroups)
	}
}

// K1336
func TestResumedPartsStayInTheWriteSet(t *testing.T) {
	log := newTestLog()
	declaration := &genpinv1.OpenStreamRequest{Stream: "crm", FollowsSource: true, WriteSet: &genpinv1.WriteSet{Nodes: true}, ResumeTransaction: true}
	log.commitOpen(t, declaration)
	log.commitRequest(t, "crm", &genpinv1.AppendRequest{Part: &genpinv1.TransactionPart{Number: 1, Events: newGroupDelete("plan"), ResumePosition: []byte{1}}})
	log.commitOpen(t, declaration)
	log.commitRequest(t, "crm", &genpinv1.AppendRequest{Part: &genpinv1.TransactionPart{Number: 2, Commit: true}, SourceMarker: 50})
	require.Equal(t, []string{`crm: group "plan", nodes`}, log.listWriteSets())
}
