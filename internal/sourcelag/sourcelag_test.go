package sourcelag

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

func newEdgeEvent(edgeType string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{Type: edgeType}}}
}

func newMarkEvent(store genpinv1.Store, item *genpinv1.Item) *genpinv1.Event {
	return &genpinv1.Event{
		Change: &genpinv1.Event_MarkInvalid{MarkInvalid: &genpinv1.MarkInvalid{Store: store, Item: item}},
	}
}

func TestEventsExtendAWriteSet(t *testing.T) {
	for expected, event := range map[string]*genpinv1.Event{
		`group "a"`: {Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{Group: "a"}}},
		`group "b"`: {Change: &genpinv1.Event_DeleteFeatures{DeleteFeatures: &genpinv1.DeleteFeatures{Group: "b"}}},
		`group "c"`: newMarkEvent(genpinv1.Store_STORE_FEATURE, &genpinv1.Item{Group: "c"}),
		`edges "d"`: newEdgeEvent("d"),
		`edges "e"`: {Change: &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{Type: "e"}}},
		`edges "f"`: newMarkEvent(genpinv1.Store_STORE_GRAPH, &genpinv1.Item{EdgeType: "f"}),
		"nodes":     {Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{}}},
		"documents": {Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{}}},
	} {
		empty := &genpinv1.WriteSet{}
		extended := AddEvents(empty, []*genpinv1.Event{event})
		require.Equal(t, expected, FormatWriteSet(extended))
		require.Equal(t, "nothing", FormatWriteSet(empty))
		require.Same(t, extended, AddEvents(extended, []*genpinv1.Event{event}))
	}
}

// An event that addEvent does not know would make every read depend on its stream. Only an erasure must (K1330).
func TestEveryKindOfEventHasAWriteSet(t *testing.T) {
	fields := (&genpinv1.Event{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		event := &genpinv1.Event{}
		message := event.ProtoReflect()
		message.Set(fields.Get(index), protoreflect.ValueOfMessage(message.NewField(fields.Get(index)).Message()))
		isAllData := AddEvents(&genpinv1.WriteSet{}, []*genpinv1.Event{event}) == nil
		require.Equal(t, event.GetEraseEntity() != nil, isAllData, fields.Get(index).Name())
	}
}

func TestWriteSetAboveTheLimitIsAllData(t *testing.T) {
	var events []*genpinv1.Event
	for index := range limits.MaxWriteSetBytes / 100 {
		events = append(events, newEdgeEvent(fmt.Sprint(strings.Repeat("e", 100), index)))
	}
	require.NotNil(t, AddEvents(&genpinv1.WriteSet{}, events[:len(events)/2]))
	require.Nil(t, AddEvents(&genpinv1.WriteSet{}, events))
}

func TestReadSetOverlapsOnlyWhatItsAnswerCanDependOn(t *testing.T) {
	readSets := map[string]*ReadSet{
		"none":       nil,
		"all groups": {Features: &genpinv1.FeatureQuery{}},
		"usage":      {Features: &genpinv1.FeatureQuery{Groups: []string{"usage"}}},
		"contract":   {Features: &genpinv1.FeatureQuery{Groups: []string{"contract", "usage"}}},
		"start node": {Walk: &genpinv1.WalkQuery{}},
		"owns":       {Walk: &genpinv1.WalkQuery{EdgeTypes: []string{"uses", "owns"}}},
		"search":     {Documents: &genpinv1.DocumentQuery{}},
	}
	for writeSet, expected := range map[*genpinv1.WriteSet][]string{
		nil: {"all groups", "usage", "contract", "start node", "owns", "search"},
		{}:  nil,
		{FeatureGroups: []string{"billing", "contract"}}: {"all groups", "contract"},
		{EdgeTypes: []string{"owns"}}:                    {"owns"},
		{Nodes: true}:                                    {"start node", "owns"},
		{Documents: true}:                                {"search"},
	} {
		var overlapping []string
		for name, readSet := range readSets {
			if readSet.Overlaps(writeSet) {
				overlapping = append(overlapping, name)
			}
		}
		require.ElementsMatch(t, expected, overlapping, FormatWriteSet(writeSet))
	}
}

func TestListNamesTheStreamThatAReadUses(t *testing.T) {
	crm := &genpinv1.SourceState{Stream: "crm", Status: "copying", WriteSet: &genpinv1.WriteSet{Nodes: true}}
	articles := &genpinv1.SourceState{Stream: "articles", WriteSet: &genpinv1.WriteSet{Documents: true}}
	list, err := DecodeList(NewList([]*genpinv1.SourceState{crm, articles, crm}).GetEncoding())
	require.NoError(t, err)
	require.Len(t, list.GetSources(), 2)
	require.Nil(t, list.CheckRead(&ReadSet{Features: &genpinv1.FeatureQuery{}}, 7))
	failure := list.CheckRead(&ReadSet{Walk: &genpinv1.WalkQuery{}}, 7)
	require.EqualError(
		t,
		failure,
		`SOURCE_LAGGING: the read's walk query uses data of stream "crm", which at generation 7 `+
			`is not known to be within 5s of its source; its last status is "copying"`,
	)
	require.Equal(
		t,
		map[string]string{apierror.KeyStream: "crm", apierror.KeySourceStatus: "copying"},
		failure.Metadata,
	)
}

// K1331
func TestListAboveItsSizeLimitFailsTheReadsOfEveryStream(t *testing.T) {
	for _, streamCount := range []int{100, 700, 5000} {
		var sources []*genpinv1.SourceState
		for index := range streamCount {
			sources = append(sources, &genpinv1.SourceState{
				Stream: fmt.Sprint("stream-of-table-", index), Status: strings.Repeat("s", 256),
				WriteSet: &genpinv1.WriteSet{FeatureGroups: []string{fmt.Sprint("g", index)}},
			})
		}
		list, err := DecodeList(NewList(sources).GetEncoding())
		require.NoError(t, err)
		require.LessOrEqual(t, len(list.GetEncoding()), maxListBytes)
		require.Equal(t, streamCount > 100, list.IsMerged())
		for _, source := range sources {
			require.NotNil(t, list.CheckRead(&ReadSet{Features: &genpinv1.FeatureQuery{Groups: source.WriteSet.FeatureGroups}}, 1))
		}
		isSearchRefused := list.CheckRead(&ReadSet{Documents: &genpinv1.DocumentQuery{}}, 1) != nil
		require.Equal(t, streamCount == 5000, isSearchRefused, "only a union above the limit of a write set is all data")
	}
}
