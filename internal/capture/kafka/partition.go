package kafka

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// topic is the state of reading one topic.
type topic struct {
	name string
	// id is zero while the topic does not exist, and on brokers before Kafka 2.8.
	id [16]byte
	// definition identifies the mappings with which the topic's records are converted.
	definition uint64
	// hasEvents is true once a record of the topic has given events.
	hasEvents bool
	// hasMessages is true for the topic of logical messages, which may be missing or lose records.
	hasMessages bool
	partitions  []*partition

	// The following fields are set only if the records are independent.
	table      *mapping.Table
	order      *orderTracker
	tombstones tombstoneGuard
	// compactedRecord names the last record that this attempt has missed because of compaction, or is empty.
	compactedRecord string
}

// partition is the state of reading one partition.
type partition struct {
	topic *topic
	index int32
	// queue has the changes between consumed and fetchedOffset, unless isReplaying.
	queue       []change
	queuedBytes int
	isPaused    bool
	// hasLostRecords is set once this attempt has passed an offset without a record.
	hasLostRecords bool
	// consumed follows the last change that was applied or dropped, and committed the last of a whole unit.
	consumed, committed position
	fetchedOffset       int64
	confirmed           confirmation
	// settledOffset is at most consumed.offset. With independent records, each one below it is older than all that are
	// not consumed, in any partition. An attempt starts to fetch there, to learn which items the others have written.
	settledOffset int64
	// endOffset is that of the latest barrier.
	endOffset int64
	// replacementEnd follows each record for which compaction may have removed one that this attempt has missed.
	replacementEnd int64
	// progressTime is that of the first barrier since the partition last advanced or was probed, or zero.
	progressTime time.Time
}

// isReplaying reports whether the partition has yet to fetch records that an earlier attempt has applied.
func (p *partition) isReplaying() bool { return p.fetchedOffset < p.consumed.offset }

// replayChanges records the writes of the changes that an earlier attempt has applied, and returns the others.
func (p *partition) replayChanges(changes []change) ([]change, error) {
	for ; len(changes) > 0 && changes[0].next.offset <= p.consumed.offset; changes = changes[1:] {
		replayed := &changes[0]
		// The broker checks only the epoch at the offset where fetching starts.
		if saved := p.consumed.leaderEpoch; saved >= 0 && replayed.next.leaderEpoch > saved {
			return nil, newTruncationError(p, replayed.next.offset-1)
		}
		_ = p.markUnorderedWrites(replayed) // That attempt has saved the marks.
		p.fetchedOffset = replayed.next.offset
	}
	return changes, nil
}

// findGap returns the first offset from consumed on that has no record among changes, which are not pushed yet, or -1.
func (p *partition) findGap(changes []change) int64 {
	offset := max(p.fetchedOffset, p.consumed.offset)
	for index := range changes {
		if changes[index].next.offset > offset+1 {
			return offset
		}
		offset = max(offset, changes[index].next.offset)
	}
	return -1
}

func (p *partition) push(changes []change) {
	for index := range changes {
		p.queuedBytes += changes[index].recordBytes
		p.fetchedOffset = changes[index].next.offset
	}
	if len(p.queue) == 0 {
		p.queue = changes
	} else {
		p.queue = append(p.queue, changes...)
	}
	p.progressTime = time.Time{}
}

// getHead returns the oldest queued change, or nil.
func (p *partition) getHead() *change {
	if len(p.queue) == 0 {
		return nil
	}
	return &p.queue[0]
}

func (p *partition) pop() *change {
	head := &p.queue[0]
	p.queue = p.queue[1:]
	if len(p.queue) == 0 {
		p.queue = nil
	}
	p.queuedBytes -= head.recordBytes
	p.consumed = head.next
	p.topic.hasEvents = p.topic.hasEvents || len(head.events) > 0
	return head
}

// isHeadUnknown reports whether the partition has a record below the barrier, and none is queued.
func (p *partition) isHeadUnknown() bool { return len(p.queue) == 0 && p.fetchedOffset < p.endOffset }

// hasReached reports whether each partition of t is consumed up to its element of offsets, if it has one.
func hasReached(t *topic, offsets []int64) bool {
	for index, offset := range offsets {
		if t.partitions[index].consumed.offset < offset {
			return false
		}
	}
	return true
}

// findUnknownHead returns a partition of topics whose head is unknown, or nil.
func findUnknownHead(topics []*topic) *partition {
	for _, t := range topics {
		if index := slices.IndexFunc(t.partitions, (*partition).isHeadUnknown); index >= 0 {
			return t.partitions[index]
		}
	}
	return nil
}

func describeRecord(topic string, partitionIndex int32, offset int64) string {
	return fmt.Sprintf("topic %s, partition %d, offset %d", topic, partitionIndex, offset)
}

func (p *partition) describeHead() string {
	return describeRecord(p.topic.name, p.index, p.getHead().next.offset-1)
}

// describeBacklog returns "" if p is nil.
func describeBacklog(p *partition) string {
	if p == nil {
		return ""
	}
	return fmt.Sprintf("at %s of %d", describeRecord(p.topic.name, p.index, p.fetchedOffset), p.endOffset)
}
