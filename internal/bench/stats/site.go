package stats

import "time"

const (
	// availabilitySlot is the time over which the share of unavailable reads is taken.
	availabilitySlot = 100 * time.Millisecond
	// MaxAvailableLatency and, for a read without a lease, MaxAvailableStaleness bound a read that counts as available.
	MaxAvailableLatency   = 250 * time.Millisecond
	MaxAvailableStaleness = time.Second
)

// Slot counts the reads that were scheduled in one availabilitySlot.
type Slot struct{ ReadCount, UnavailableCount int }

// SiteReads holds the measured reads of the clients at one site. It is not safe for concurrent use.
type SiteReads struct {
	// Local has the leased and max_staleness reads, and Default the others. A failed read counts as Infinite.
	Local, Default Histogram
	Slots          []Slot
}

func (s *SiteReads) getSlot(index int) *Slot {
	for len(s.Slots) <= index {
		s.Slots = append(s.Slots, Slot{})
	}
	return &s.Slots[index]
}

// Add counts a read that was scheduled at offset. One with a negative offset is in the warm-up, and is left out.
func (s *SiteReads) Add(offset, latency time.Duration, isLocal, isStale bool) {
	if offset < 0 {
		return
	}
	if isLocal {
		s.Local.Add(latency)
	} else {
		s.Default.Add(latency)
	}
	slot := s.getSlot(int(offset / availabilitySlot))
	slot.ReadCount++
	if isStale || latency > MaxAvailableLatency {
		slot.UnavailableCount++
	}
}

// Merge adds the reads of other.
func (s *SiteReads) Merge(other *SiteReads) {
	s.Local.Merge(&other.Local)
	s.Default.Merge(&other.Default)
	for index, added := range other.Slots {
		slot := s.getSlot(index)
		slot.ReadCount += added.ReadCount
		slot.UnavailableCount += added.UnavailableCount
	}
}

// SumUnavailableSeconds weights each slot that overlaps [from, to) by its share of unavailable reads.
func (s *SiteReads) SumUnavailableSeconds(from, to time.Duration) (seconds float64) {
	for index, slot := range s.Slots {
		start := time.Duration(index) * availabilitySlot
		if slot.ReadCount > 0 && start+availabilitySlot > from && start < to {
			seconds += availabilitySlot.Seconds() * float64(slot.UnavailableCount) / float64(slot.ReadCount)
		}
	}
	return seconds
}
