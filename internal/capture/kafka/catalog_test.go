package kafka

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

// catalogFixture is a sequencer for the table public.d, which has applied the commit at position 100.
type catalogFixture struct {
	*transactionSequencer
	t            *testing.T
	converter    *converter
	messageCount int64
	// otherFields are further fields of each catalog, in JSON.
	otherFields string
}

func newCatalogFixture(t *testing.T) *catalogFixture {
	messages := &topic{}
	messages.addPartition(position{})
	return &catalogFixture{
		transactionSequencer: &transactionSequencer{
			tables: []*topic{{name: "d"}}, log: &partition{topic: &topic{}}, messages: messages, positions: sourcePositions{Applied: 100},
		},
		t: t, converter: newTestConverter(t, `{debezium: {topic_prefix: p}, tables: [{table: d, nodes: [{type: d, id: "d-{id}", properties: all}]}]}`),
	}
}

// addHeartbeat takes the lines of a catalog, separated by commas.
func (f *catalogFixture) addHeartbeat(previousCommit int, publishesViaRoot bool, lines string) error {
	content := fmt.Appendf(nil, `{"via_root": %t, "tables": ["%s"], %s}`, publishesViaRoot, strings.ReplaceAll(lines, ",", `","`),
		cmp.Or(f.otherFields, `"slot": null`))
	f.addMessage(fmt.Sprintf(`{"source": {"lsn": %d, "sequence": "[\"%d\",\"1\"]"}, "message": {"prefix": "genpin", "content": %q}}`,
		1001+f.messageCount, previousCommit, base64.StdEncoding.EncodeToString(content)))
	return f.consumeCatalogs()
}

func (f *catalogFixture) addMessage(value string) {
	fetched := &chunk{topicIndex: 2, records: []*kgo.Record{{Value: []byte(value), Offset: f.messageCount}}}
	f.messageCount++
	require.NoError(f.t, f.converter.convertChunk(f.t.Context(), fetched))
	f.messages.partitions[0].push(fetched.changes)
}

func TestDDLThatChangesRowsStopsCapture(t *testing.T) {
	const (
		plain       = "10 0 r d t 10 5 0 0 1 public.d"
		partitioned = "10 0 p d t 0 5 0 0 1 public.d,11 10 r d t 11 5 0 0 1 public.d1"
		other       = ",20 0 r d t 20 5 0 0 1 public.other table"
	)
	for name, test := range map[string]struct{ before, after, expected string }{
		"new table":                  {plain, plain + other, ""},
		"new column":                 {plain, "10 0 r d t 10 9 0 0 1 public.d", ""},
		"new default":                {plain, "10 0 r d t 10 9 3 0 1 public.d", "with a default"},
		"stored default":             {"10 0 r d t 10 5 3 3 1 public.d", "10 0 r d t 30 9 0 3 1 public.d", ""},
		"default and another column": {"10 0 r d t 10 5 3 3 1 public.d", "10 0 r d t 30 9 0 5 1 public.d", "was rewritten"},
		"default and its type":       {"10 0 r d t 10 5 3 3 1 public.d", "10 0 r d t 30 9 0 3 2 public.d", "was rewritten"},
		"truncated partition":        {partitioned, strings.Replace(partitioned, "t 11", "t 30", 1), "truncated"},
		"vacuum":                     {plain, "10 0 r d t 30 5 0 0 1 public.d", ""},
		"new partition":              {partitioned, partitioned + ",12 10 r d t 12 6 0 0 1 public.d2", ""},
		"index identity":             {plain, "10 0 r i t 10 5 0 0 1 public.d", "USING INDEX"},
		"drop":                       {plain + other, other[1:], "does not exist"},
		"swap":                       {plain + other, "20 0 r d t 20 5 0 0 1 public.d", "was replaced"},
		"rewrite":                    {plain, "10 0 r d t 30 9 0 0 1 public.d", "was rewritten"},
		"inheritance":                {plain, plain + ",11 10 r d t 11 5 0 0 1 public.d1", "inheriting"},
		"detach":                     {partitioned, "10 0 p d t 0 5 0 0 1 public.d,11 0 r d t 11 5 0 0 1 public.d1", "lost a partition"},
		"attach":                     {partitioned + other, partitioned + ",20 10 r d t 20 5 0 0 1 public.d2", "gained or lost"},
	} {
		f := newCatalogFixture(t)
		require.NoError(t, f.addHeartbeat(90, true, test.before), name)
		if err := f.addHeartbeat(95, true, test.after); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
	require.ErrorContains(t, newCatalogFixture(t).addHeartbeat(90, false, partitioned), "publish.via.partition.root=true")
}

// K1781, K1782
func TestTableWhoseRowsTheTopicMayLackStopsCapture(t *testing.T) {
	const (
		partitioned = "10 0 p d t 0 5 0 0 1 public.d"
		grown       = partitioned + ",12 10 r d t 12 6 0 0 1 public.d2"
		partition   = "10 9 r d t 10 5 0 0 1 public.d,9 0 p d t 0 5 0 0 1 public.parent"
	)
	for name, test := range map[string]struct {
		before, after, details, expected string
		isViaLeaves                      bool
	}{
		"unchanged":                {plainTable, plainTable, "7 f", "", false},
		"not published":            {plainTable, plainTable, "0 f", "is not in the publication", false},
		"published again":          {plainTable, plainTable, "8 f", "has left the publication", false},
		"created partition":        {partitioned, grown, "7 f,0 f", "", false},
		"attached partition":       {partitioned, grown, "7 f,0 t", "may have rows", false},
		"partition under its root": {"", partition, "7 f,7 f", "map that table", false},
		"only the partition":       {"", partition, "7 f,0 f", "", false},
		"partition by its parent":  {"", partition, "0 f,7 f", "", true},
		"attached long ago":        {"", grown, "7 f,0 t", "", false},
	} {
		f := newCatalogFixture(t)
		if f.otherFields = `"details": ["7 f"]`; test.before != "" {
			require.NoError(t, f.addHeartbeat(90, true, test.before), name)
		}
		f.otherFields = fmt.Sprintf(`"details": ["%s"]`, strings.ReplaceAll(test.details, ",", `","`))
		if err := f.addHeartbeat(95, !test.isViaLeaves, test.after); test.expected == "" {
			require.NoError(t, err, name)
			require.NoError(t, f.addHeartbeat(96, !test.isViaLeaves, test.after), name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

// K1722
func TestChecksApplyUntilTheCatalogAfterTheNext(t *testing.T) {
	const partitioned = "10 0 p d t 0 5 0 0 1 public.d"
	f := newCatalogFixture(t)
	f.otherFields = `"sizes": ["n 0", "e 0"]`
	require.NoError(t, f.addHeartbeat(90, true, partitioned+",12 10 r d t 12 6 0 0 1 public.d2"))
	for heartbeatCount := 1; heartbeatCount <= 3; heartbeatCount++ {
		require.NoError(t, f.addHeartbeat(90, true, partitioned))
		require.NoError(t, f.checkChange(0, &change{}))
		require.Equal(t, heartbeatCount <= 2, f.checkChange(0, &change{isInsert: true}) != nil, heartbeatCount)
	}
}

// K1722
func TestHeartbeatThatFindsAnEmptyPartitionLockedIsSkippedForALimitedTime(t *testing.T) {
	const (
		partitioned   = "10 0 p d t 0 5 0 0 1 public.d"
		withPartition = partitioned + ",12 10 r d t 12 6 0 0 1 public.d2"
	)
	for _, lockDuration := range []time.Duration{maxLockWait / 2, maxLockWait} {
		f := newCatalogFixture(t)
		f.otherFields = `"sizes": ["n 0", "e 0"]`
		require.NoError(t, f.addHeartbeat(90, true, withPartition))
		f.positions.Catalog.ReadTime -= lockDuration.Milliseconds()
		f.otherFields = `"sizes": ["n 0", "l 0"]`
		require.NoError(t, f.addHeartbeat(91, true, withPartition))
		isSkipped := lockDuration < maxLockWait
		require.Equal(t, isSkipped, f.positions.Catalog.PreviousCommit == 90)
		require.Equal(t, isSkipped, f.addHeartbeat(92, true, partitioned) == nil)
	}
}

// K1785
func TestCatalogWhoseRecordIsGoneIsReplacedOnlyByAnEqualOne(t *testing.T) {
	for lines, expected := range map[string]string{
		"20 0 r d t 20 5 0 0 1 public.other," + plainTable: "",
		"10 0 r d t 10 9 0 0 1 public.d":                   "no longer has the previous heartbeat",
	} {
		f := newCatalogFixture(t)
		require.NoError(t, f.addHeartbeat(110, true, plainTable))
		require.NoError(t, f.addHeartbeat(120, true, plainTable))
		saved, err := decodeCheckpoint(encodeCheckpoint(nil, f.positions))
		require.NoError(t, err)
		f.positions = saved.Positions
		require.False(t, f.isVerified(&change{}))
		if err := f.addHeartbeat(130, true, lines); expected == "" {
			require.NoError(t, err)
			require.True(t, f.isVerified(&change{}))
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestCommitIsVerifiedByTheSecondHeartbeatAfterIt(t *testing.T) {
	f := newCatalogFixture(t)
	for index, previousCommit := range []int{80, 90, 110, 120} {
		require.NoError(t, f.addHeartbeat(previousCommit, true, "10 0 r d t 10 5 0 0 1 public.d"))
		require.Equal(t, index == 3, f.isVerified(&change{logPosition: 110}), previousCommit)
	}
}

func TestHeartbeatWithoutAPreviousCommitShowsLostOffsets(t *testing.T) {
	f := newCatalogFixture(t)
	require.NoError(t, f.addHeartbeat(0, true, "10 0 r d t 10 5 0 0 1 public.d"))
	require.ErrorContains(t, f.addHeartbeat(0, true, "10 0 r d t 10 5 0 0 1 public.d"), "without offsets and without a snapshot")
}
