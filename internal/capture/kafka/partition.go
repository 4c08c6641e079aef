package kafka

import (
	"fmt"
	"slices"
	"time"
)

// topic is the state of reading one topic.
type topic struct {
	name string
	// id is zero while the topic does not exist, and on brokers before Kafka 2.8.
	id [16]byte
	// definition identifies the mappings with which the topic's records are converted.
	definition uint64
	// hasEvents is true once a record of the topic has given events.
	hasEvents  bool
	partitions []*partition
}

// partition is the state of reading one partition. Invariant: consumed.offset <= fetchedOffset.
type partition struct {
	topic *topic
	index int32
	// queue has the changes between consumed and fetchedOffset.
	queue       []change
	queuedBytes int
	isPaused    bool
	// consumed follows the last change that was applied or dropped, and committed the last of a whole unit.
	consumed, committed position
	fetchedOffset       int64
	// compactedOffset is that of the last consumed change with followsCompaction, or 0. A sequencer may clear it.
	compactedOffset int64
	// endOffset is that of the latest barrier.
	endOffset int64
	// progressTime is that of the first barrier since the partition last advanced or was probed, or zero.
	progressTime time.Time
	// predecessorEnds has, for each partition with a lower index, the offset that it must reach before this one starts.
	predecessorEnds []int64
}

func (p *partition) push(changes []change) {
	for index := range changes {
		pushed := &changes[index]
		// The client also skips aborted records, but their producer's next record is a marker.
		pushed.followsCompaction = pushed.isData && pushed.next.offset > p.fetchedOffset+1
		p.queuedBytes += pushed.recordBytes
		p.fetchedOffset = pushed.next.offset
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
	if head.followsCompaction {
		p.compactedOffset = head.next.offset - 1
	}
	p.topic.hasEvents = p.topic.hasEvents || len(head.events) > 0
	return head
}

// isHeadUnknown reports whether the partition has a record below the barrier, and none is queued.
func (p *partition) isHeadUnknown() bool { return len(p.queue) == 0 && p.fetchedOffset < p.endOffset }

// isHeld reports whether an older partition may still have earlier records of this partition's keys.
func (p *partition) isHeld() bool {
	if hasReached(p.topic, p.predecessorEnds) {
		p.predecessorEnds = nil
	}
	return p.predecessorEnds != nil
}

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
