package kafka

import "slices"

// stepKind says what the caller of a sequencer does next.
type stepKind uint8

const (
	// waitStep needs another chunk or barrier.
	waitStep stepKind = iota
	// applyStep adds the events of a change to the current unit.
	applyStep
	// commitStep ends the current unit at the partitions' consumed positions.
	commitStep
	// restartStep discards the current unit, and starts an attempt that skips to a newer snapshot.
	restartStep
	// stopStep says that no unit can follow, unless a newer snapshot does.
	stopStep
)

type step struct {
	kind stepKind
	// change is that of an applyStep.
	change *change
	// endsUnit makes an applyStep a commitStep too.
	endsUnit bool
	// err is the cause of a stopStep.
	err error
}

// sequencer decides in which order the queued changes are applied, and where units end. It does no I/O.
type sequencer interface {
	// getNextStep consumes changes until it has a step.
	getNextStep() step
	// isProven reports whether the committed units have everything that the source had at the creation of b's marker.
	isProven(b *barrier) bool
	// describeWait says why the last step was a waitStep.
	describeWait() string
}

// maxUnitBytes bounds the records of a unit that has independent records.
const maxUnitBytes = 256 << 10

// recordSequencer applies the records of each partition in their order, and independently of other partitions.
type recordSequencer struct {
	topics []*topic
	// current is the partition of the current unit, or nil.
	current   *partition
	unitBytes int
	// loadEnd is set while the records below it are read as one unit.
	loadEnd *barrier
	// onMark gets the cause for which a change has marked an item.
	onMark func(cause error)
}

func (s *recordSequencer) getNextStep() step {
	if s.loadEnd != nil && s.current == nil && s.hasReached(s.loadEnd) {
		s.loadEnd = nil
		return step{kind: commitStep}
	}
	if s.current == nil {
		s.current = s.findReadyPartition()
		s.unitBytes = 0
	}
	p := s.current
	if p == nil {
		return step{kind: waitStep}
	}
	if err := p.getHead().err; err != nil {
		return step{kind: stopStep, err: err}
	}
	applied := p.pop()
	if cause := p.markUnorderedWrites(applied); cause != nil {
		s.onMark(cause)
	}
	s.unitBytes += max(applied.recordBytes, applied.eventBytes)
	next := p.getHead()
	if next == nil || next.err != nil || s.unitBytes >= maxUnitBytes {
		s.current = nil
	}
	return step{kind: applyStep, change: applied, endsUnit: s.current == nil && s.loadEnd == nil}
}

func (s *recordSequencer) findReadyPartition() *partition {
	for _, t := range s.topics {
		if slices.ContainsFunc(t.partitions, (*partition).isReplaying) {
			continue
		}
		for _, p := range t.partitions {
			if len(p.queue) > 0 {
				return p
			}
		}
	}
	return nil
}

func (s *recordSequencer) isProven(b *barrier) bool {
	for _, t := range s.topics {
		if slices.ContainsFunc(t.partitions, func(p *partition) bool { return p.consumed.offset < p.replacementEnd }) {
			return false
		}
	}
	return s.loadEnd == nil && s.hasReached(b)
}

func (s *recordSequencer) hasReached(b *barrier) bool {
	for index, t := range s.topics {
		if !hasReached(t, b.topics[index].endOffsets) {
			return false
		}
	}
	return true
}

func (s *recordSequencer) describeWait() string { return describeBacklog(findUnknownHead(s.topics)) }
