package kafka

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

const markedValue = "marked"

// orderModel is a topic whose keys move between partitions, an attempt that reads it, and the stream.
type orderModel struct {
	t          *testing.T
	random     *rand.Rand
	file       *mapping.File
	partitions [partitionCount][]change
	// homes has the partition of each key, and latest its last value.
	homes  [rowCount]int
	latest tableState

	sequencer  *recordSequencer
	barriers   []*barrier
	state      tableState
	checkpoint []byte
}

func (m *orderModel) produce(row int) {
	records := &m.partitions[m.homes[row]]
	events := newEvents(fmt.Sprint(row), fmt.Sprint(m.homes[row], "-", len(*records)))
	m.latest.applyEvents(events)
	next := position{offset: int64(len(*records) + 1)}
	*records = append(*records, change{next: next, events: events, writeKeys: []uint64{uint64(row + 1)}})
}

func (m *orderModel) restart() {
	saved, err := decodeCheckpoint(m.checkpoint)
	require.NoError(m.t, err)
	topics, err := saved.restoreTopics(m.file, time.Time{})
	require.NoError(m.t, err)
	for len(topics[0].partitions) < partitionCount {
		topics[0].addPartition(position{})
	}
	for _, p := range topics[0].partitions {
		p.fetchedOffset = p.settledOffset
	}
	m.sequencer = &recordSequencer{topics: topics, onMark: func(error) {}}
	m.barriers = nil
}

// listBarrier calls interleave between the listings of two partitions.
func (m *orderModel) listBarrier(interleave func()) {
	var listed listedTopic
	for _, offsets := range []*[]int64{&listed.earlierOffsets, &listed.endOffsets} {
		for index := range m.partitions {
			*offsets = append(*offsets, int64(len(m.partitions[index])))
			interleave()
		}
	}
	m.barriers = append(m.barriers, &barrier{topics: []listedTopic{listed}})
}

func (m *orderModel) fetchRecord() {
	t := m.sequencer.topics[0]
	p := t.partitions[m.random.IntN(partitionCount)]
	if unread := m.partitions[p.index][p.fetchedOffset:]; len(unread) > 0 {
		fetched := unread[0]
		fetched.events = append(fetched.events[:0:0], fetched.events...)
		require.NoError(m.t, queueChanges(p, []change{fetched}))
	}
	for next := m.sequencer.getNextStep(); next.kind == applyStep; next = m.sequencer.getNextStep() {
		events := next.change.events
		if mark := events[0].GetMarkInvalid(); mark != nil {
			events = newEvents(mark.Item.Id, markedValue)
		}
		m.state.applyEvents(events)
	}
	for ; len(m.barriers) > 0 && m.sequencer.isProven(m.barriers[0]); m.barriers = m.barriers[1:] {
		t.settleOffsets(m.barriers[0].topics[0].earlierOffsets)
	}
	for _, p := range t.partitions {
		p.committed = p.consumed
	}
	m.checkpoint = encodeCheckpoint(m.sequencer.topics, sourcePositions{})
}

func (m *orderModel) catchUp() {
	for m.listBarrier(func() {}); len(m.barriers) > 0; {
		m.fetchRecord()
	}
}

func newOrderModel(t *testing.T, seed uint64) *orderModel {
	const text = `tables: [{topic: t, key: [id], keys: [{name: k, value: "{id}", entity: "{id}"}]}]`
	file, err := mapping.Parse("mapping.yaml", []byte(text))
	require.NoError(t, err)
	m := &orderModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), file: file, latest: tableState{}, state: tableState{}}
	m.restart()
	return m
}

func TestMovedKeyHasItsLastValueOrAMarkThroughRestarts(t *testing.T) {
	for seed := range uint64(300) {
		m := newOrderModel(t, seed)
		isMoved := map[string]bool{}
		produceRandomly := func() {
			row := m.random.IntN(rowCount)
			if row > 0 && m.random.IntN(4) == 0 {
				m.homes[row] = m.random.IntN(partitionCount)
				isMoved[fmt.Sprint(row)] = true
			}
			m.produce(row)
		}
		for range 4 {
			for range 40 {
				switch choice := m.random.IntN(20); {
				case choice == 0:
					m.restart()
				case choice == 1:
					m.listBarrier(produceRandomly)
				case choice < 6:
					produceRandomly()
				default:
					m.fetchRecord()
				}
			}
			m.catchUp()
			for id, value := range m.state {
				if value != markedValue || !isMoved[id] {
					require.Equal(t, m.latest[id], value, "seed %d, key %s", seed, id)
				}
			}
			clear(isMoved)
			for row := range rowCount {
				m.homes[row] = m.random.IntN(partitionCount)
				m.produce(row)
			}
			m.catchUp()
			require.Equal(t, m.latest, m.state, "seed %d: a record after the catch-up clears the mark", seed)
		}
	}
}

func TestWritesAreKeptUntilTheyAreSettledAndNoLonger(t *testing.T) {
	topic := newOrderModel(t, 0).sequencer.topics[0]
	defer topic.order.release()
	addWrite := func(partitionIndex int, row uint64) recordAddress {
		p := topic.partitions[partitionIndex]
		p.consumed.offset++
		return topic.addWrite(newRecordAddress(p, &change{next: p.consumed}), row+1)
	}
	for row := range uint64(minRotationCount) {
		addWrite(0, row)
	}
	require.NotZero(t, addWrite(1, 5))
	topic.settleOffsets([]int64{1})
	topic.settleOffsets([]int64{1})
	require.Zero(t, topic.order.current.Len())
	require.Zero(t, addWrite(2, 0))
	require.Equal(t, int64(1), addWrite(2, 1).getOffset())
	topic.settleOffsets([]int64{minRotationCount, 1})
	require.Zero(t, topic.order.previous.Len())
	require.Len(t, topic.order.otherWrites, 1)
}

func TestReplayNoticesADivergedLog(t *testing.T) {
	p := newOrderModel(t, 0).sequencer.topics[0].partitions[0]
	p.consumed = position{offset: 3, leaderEpoch: 4}
	require.NoError(t, queueChanges(p, []change{{next: position{offset: 1, leaderEpoch: 4}}}))
	require.ErrorContains(t, queueChanges(p, []change{{next: position{offset: 2, leaderEpoch: 5}}}), "truncated to offset 1")
}
