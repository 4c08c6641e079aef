package kafka

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

const (
	tableCount     = 2
	partitionCount = 3
	rowCount       = 6
	// logQueue is the index of the transaction topic's partition among the queues of a connectorModel.
	logQueue = tableCount * partitionCount
)

// tableState maps the id of each row to its value.
type tableState map[string]string

// outgoing is a record for the partition at queueIndex.
type outgoing struct {
	queueIndex int
	change     change
	// notification is set for a change of startKind or notificationKind.
	notification notification
}

// modelTables are those of a connectorModel.
var modelTables = []*mapping.Table{{Schema: "a"}, {Schema: "b"}}

func newNotification(sent notification) outgoing {
	if sent.isStart {
		return outgoing{logQueue, change{kind: startKind, readTime: sent.time}, sent}
	}
	return outgoing{logQueue, change{kind: notificationKind}, sent}
}

// connectorModel is a database with Debezium's connector, which crashes, and the partitions that it writes.
type connectorModel struct {
	random *rand.Rand
	// states has the database's state at each position of a commit or snapshot.
	states         map[uint64]tableState
	position       uint64
	previousCommit uint64
	// sequence has the records since the connector's saved offset.
	sequence []outgoing
	// runTime is when the connector last started, and changePosition the position of the last change.
	runTime        int64
	changePosition uint64
	// snapshotRecordCount is the number of records of the last snapshot.
	snapshotRecordCount int
	// partitions has what the brokers have, and delayed what the producer has yet to write to them.
	partitions, delayed [logQueue + 1][]outgoing
}

func newEvents(id, value string) []*genpinv1.Event {
	return []*genpinv1.Event{{Change: &genpinv1.Event_PutKey{PutKey: &genpinv1.PutKey{Value: id, EntityId: value}}}}
}

// applyEvents takes an empty value for a delete.
func (s tableState) applyEvents(events []*genpinv1.Event) {
	for _, event := range events {
		if put := event.GetPutKey(); put.EntityId == "" {
			delete(s, put.Value)
		} else {
			s[put.Value] = put.EntityId
		}
	}
}

func (m *connectorModel) pickQueue(tableIndex int) int {
	return tableIndex*partitionCount + m.random.IntN(partitionCount)
}

// commit adds a transaction. Its changes go to any partition, as after a topic has grown.
func (m *connectorModel) commit(changeCount int, hasEnd bool) {
	state := maps.Clone(m.states[m.position])
	m.position += 2
	id := strconv.FormatUint(m.position, 10)
	begin := change{kind: beginKind, transactionID: id, logPosition: m.position - 1}
	m.sequence = append(m.sequence, outgoing{queueIndex: logQueue, change: begin})
	commitTime := m.getTime()
	// Transactions overlap, so the positions of their changes are not in the order of the commits.
	m.changePosition = m.random.Uint64N(m.position)
	counts := make([]int64, tableCount)
	for index := range changeCount {
		tableIndex := m.random.IntN(tableCount)
		counts[tableIndex]++
		value := []string{"", fmt.Sprint(id, ".", index)}[m.random.IntN(2)]
		events := newEvents(fmt.Sprint(tableIndex, "-", m.random.IntN(rowCount)), value)
		state.applyEvents(events)
		m.changePosition++
		m.sequence = append(m.sequence, outgoing{queueIndex: m.pickQueue(tableIndex), change: change{
			kind: transactionKind, transactionID: id, previousCommit: m.previousCommit, number: counts[tableIndex],
			logPosition: m.changePosition, commitTime: commitTime, events: events, readTime: m.runTime,
		}})
	}
	if hasEnd {
		end := change{kind: endKind, transactionID: id, logPosition: m.position, changeCounts: counts, commitTime: commitTime}
		m.sequence = append(m.sequence, outgoing{queueIndex: logQueue, change: end})
	}
	m.states[m.position] = state
	m.previousCommit = m.position
}

// getTime returns the time of the current position. Two commits are further apart than snapshotMargin.
func (m *connectorModel) getTime() time.Time { return time.Unix(2*int64(m.position), 0) }

// takeSnapshot is the start of a connector without offsets. A table can be empty. Transactions commit between the reads
// of the tables, and the connector sends them afterwards.
func (m *connectorModel) takeSnapshot() {
	m.position += 2
	m.previousCommit = 0
	m.sequence = nil
	start := m.position
	m.states[start] = tableState{}
	for tableIndex := range tableCount {
		for row := m.random.IntN(rowCount + 1); row < rowCount; row++ {
			m.states[start][fmt.Sprint(tableIndex, "-", row)] = fmt.Sprint("snapshot ", start)
		}
	}
	records := []outgoing{newNotification(notification{isStart: true, time: m.getTime().UnixMilli()})}
	for tableIndex := range tableCount {
		for range m.random.IntN(3) {
			m.commit(m.random.IntN(6), true)
		}
		scanned := notification{time: m.getTime().UnixMilli(), tableName: modelTables[tableIndex].String()}
		for row := range rowCount {
			id := fmt.Sprint(tableIndex, "-", row)
			if value, exists := m.states[m.position][id]; exists {
				scanned.rowCount++
				records = append(records, outgoing{queueIndex: m.pickQueue(tableIndex), change: change{
					kind: snapshotKind, logPosition: start, readTime: scanned.time, events: newEvents(id, value),
					valueDigest: [2]uint64{m.random.Uint64(), m.random.Uint64()},
				}})
			}
		}
		records = append(records, newNotification(scanned))
	}
	m.snapshotRecordCount = len(records)
	m.sequence = append(records, m.sequence...)
}

// resume starts the connector at the offset before m.sequence.
func (m *connectorModel) resume() {
	m.runTime++
	m.sequence = slices.DeleteFunc(m.sequence, func(record outgoing) bool { return record.change.kind == resumeKind })
	for index := range m.sequence {
		m.sequence[index].change.readTime = m.runTime
	}
	m.sequence = slices.Insert(m.sequence, 0, outgoing{queueIndex: logQueue, change: change{kind: resumeKind, readTime: m.runTime}})
}

// renumber interrupts a new transaction. The connector then repeats its BEGIN, and numbers and counts only the changes
// after its saved offset.
func (m *connectorModel) renumber() {
	beginIndex := len(m.sequence)
	m.commit(2+m.random.IntN(10), true)
	records, endIndex := m.sequence, len(m.sequence)-1
	savedCount := beginIndex + 1 + m.random.IntN(endIndex-beginIndex)
	m.sequence = records[:endIndex]
	m.write(savedCount)
	m.sequence = append([]outgoing{records[beginIndex]}, records[savedCount:]...)
	counts := make([]int64, tableCount)
	for index := range m.sequence[1 : len(m.sequence)-1] {
		record := &m.sequence[index+1]
		counts[record.queueIndex/partitionCount]++
		record.change.number = counts[record.queueIndex/partitionCount]
	}
	m.sequence[len(m.sequence)-1].change.changeCounts = counts
	m.resume()
}

// send gives each partition a prefix of its records in m.sequence, which has at least those before minCount. They
// arrive with flush.
func (m *connectorModel) send(minCount int) {
	var limits [logQueue + 1]int
	for index := range limits {
		limits[index] = minCount + m.random.IntN(len(m.sequence)-minCount+1)
	}
	for index, record := range m.sequence {
		if index < limits[record.queueIndex] {
			m.delayed[record.queueIndex] = append(m.delayed[record.queueIndex], record)
		}
	}
}

// flush writes the delayed records of a partition in batches, some of which the producer repeats.
func (m *connectorModel) flush(queueIndex int) {
	for batch := range slices.Chunk(m.delayed[queueIndex], 3) {
		for _, record := range slices.Repeat(batch, 1+m.random.IntN(8)/7) {
			record.change.next.offset = int64(len(m.partitions[queueIndex]) + 1)
			m.partitions[queueIndex] = append(m.partitions[queueIndex], record)
		}
	}
	m.delayed[queueIndex] = nil
}

// write is send and flush.
func (m *connectorModel) write(minCount int) {
	m.send(minCount)
	for queueIndex := range m.delayed {
		m.flush(queueIndex)
	}
}

// consumerModel is the part of an attempt that runs a sequencer, and the stream that it writes.
type consumerModel struct {
	t      *testing.T
	source *connectorModel
	// The saved state.
	state     tableState
	positions sourcePositions
	offsets   [logQueue + 1]int64

	sequencer  *transactionSequencer
	partitions []*partition
	unit       tableState
}

func (c *consumerModel) restart(newestSnapshot *manifest) {
	if c.sequencer != nil {
		c.sequencer.releaseSnapshot()
	}
	topics := make([]*topic, tableCount+1)
	c.partitions = nil
	for index, offset := range c.offsets {
		if index%partitionCount == 0 {
			topics[index/partitionCount] = &topic{}
		}
		t := topics[index/partitionCount]
		t.addPartition(position{offset: offset})
		c.partitions = append(c.partitions, t.partitions[index%partitionCount])
	}
	c.sequencer = newTransactionSequencer(topics[:tableCount], c.partitions[logQueue], &topic{}, c.positions, newestSnapshot)
	c.unit = maps.Clone(c.state)
	if c.sequencer.snapshot != nil {
		clear(c.unit)
	}
	c.listBarrier()
}

func (c *consumerModel) listBarrier() {
	for index, p := range c.partitions {
		p.endOffset = int64(len(c.source.partitions[index]))
	}
}

// advance lets one random thing happen, and checks each unit that follows.
func (c *consumerModel) advance(canCrash bool) {
	random := c.source.random
	index := random.IntN(len(c.partitions))
	p := c.partitions[index]
	switch unread := c.source.partitions[index][p.fetchedOffset:]; {
	case canCrash && random.IntN(100) == 0:
		c.restart(nil)
	case random.IntN(4) == 0:
		c.listBarrier()
	case random.IntN(6) == 0:
		scan := &c.sequencer.scan
		for _, record := range c.source.partitions[logQueue][scan.endOffset:] {
			scan.addNotification(record.notification, scan.endOffset, modelTables)
			scan.endOffset++
			if random.IntN(8) == 0 {
				break
			}
		}
	case len(unread) > 0:
		for _, record := range unread[:1+random.IntN(min(len(unread), 4))] {
			record.change.events = slices.Clone(record.change.events)
			p.push([]change{record.change})
		}
	}
	for {
		switch next := c.sequencer.getNextStep(); next.kind {
		case waitStep:
			return
		case applyStep:
			c.unit.applyEvents(next.change.events)
		case commitStep:
			require.Greater(c.t, c.sequencer.positions.Applied, c.positions.Applied)
			c.positions = c.sequencer.positions
			c.state = maps.Clone(c.unit)
			require.Equal(c.t, c.source.states[c.positions.Applied], c.state, "at position %d", c.positions.Applied)
			for index, p := range c.partitions {
				c.offsets[index] = p.consumed.offset
			}
		case restartStep:
			c.restart(new(c.sequencer.scan.newest))
		case stopStep:
			require.NoError(c.t, next.err)
		}
	}
}

func TestEachUnitIsOneCommitThroughRepetitionsLostEndsAndSnapshots(t *testing.T) {
	for seed := range uint64(2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			source := &connectorModel{random: random, states: map[uint64]tableState{0: {}}}
			consumer := &consumerModel{t: t, source: source, state: tableState{}}
			if seed%2 != 0 {
				// The stream has applied an empty snapshot.
				source.position = 2
				source.states[2] = tableState{}
				consumer.positions = sourcePositions{Applied: 1, Snapshot: 1}
			}
			consumer.restart(nil)
			flushSlowly := func() {
				for _, queueIndex := range random.Perm(logQueue + 1) {
					source.flush(queueIndex)
					for range random.IntN(60) {
						consumer.advance(true)
					}
				}
			}
			for round := range 12 {
				if round == 0 && seed%2 == 0 || random.IntN(8) == 0 {
					source.takeSnapshot()
					if isInterrupted := random.IntN(2) == 0; isInterrupted {
						source.sequence = source.sequence[:source.snapshotRecordCount]
						source.write(0)
						source.takeSnapshot()
					}
					// Any partitions lag behind any number of later transactions.
					source.commit(0, true)
					source.commit(0, true)
					source.send(len(source.sequence))
					source.sequence = nil
					flushSlowly()
				}
				if random.IntN(5) == 0 {
					source.renumber()
					source.commit(random.IntN(6), true)
					source.send(len(source.sequence))
					source.sequence = nil
					flushSlowly()
				}
				for range 1 + random.IntN(4) {
					source.commit(random.IntN(6), true)
				}
				savedCount := random.IntN(len(source.sequence) + 1)
				if isEndLost := random.IntN(6) == 0; isEndLost {
					source.commit(random.IntN(6), false)
					savedCount = len(source.sequence)
				}
				source.write(savedCount)
				source.sequence = source.sequence[savedCount:]
				source.resume()
				for range random.IntN(60) {
					consumer.advance(true)
				}
			}
			target := source.position
			for stepCount := 0; consumer.positions.Applied <= target; stepCount++ {
				if stepCount == 20_000 {
					t.Fatal(consumer.sequencer.describeWait())
				}
				if stepCount%20 == 0 {
					source.commit(0, true)
					source.write(len(source.sequence))
					source.sequence = nil
				}
				consumer.advance(false)
			}
		})
	}
}

func TestEndProvesOnlyMarkersFromBeforeItsRecordAndItsCommit(t *testing.T) {
	markerTime := time.Unix(1000, 0)
	marked := &barrier{time: markerTime, topics: []listedTopic{{endOffsets: []int64{5}}}}
	isProven := func(offset int64, commitTime time.Time) bool {
		s := &transactionSequencer{lastEnd: &change{next: position{offset: offset + 1}, commitTime: commitTime}}
		return s.isProven(marked)
	}
	require.True(t, isProven(5, markerTime.Add(time.Millisecond)))
	require.False(t, isProven(5, markerTime.Add(-time.Minute)), "the connector is behind")
	require.False(t, isProven(4, markerTime.Add(time.Hour)), "the connector has stopped, and the source's clock is ahead")
}

func TestCommitFromTheFutureProvesNoMarker(t *testing.T) {
	markerTime := time.Unix(1000, 0)
	marked := &barrier{time: markerTime, topics: []listedTopic{{endOffsets: []int64{0}}}}
	s := &transactionSequencer{}
	isProvenAfter := func(commitDelay, clockLead time.Duration) bool {
		s.setLastEnd(&change{next: position{offset: 1}, commitTime: markerTime.Add(commitDelay), clockLead: clockLead})
		return s.isProven(marked)
	}
	require.False(t, isProvenAfter(200*time.Millisecond, 500*time.Millisecond))
	require.True(t, isProvenAfter(600*time.Millisecond, 0))
	require.False(t, isProvenAfter(time.Minute, 30*time.Second))
	require.False(t, isProvenAfter(time.Minute, 0), "the connector has fallen further behind")
	require.True(t, isProvenAfter(time.Second, 0), "the database's clock was set back")
}
