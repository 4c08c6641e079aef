package replication

import (
	"slices"
	"sort"
)

// entryID identifies a log entry, and thereby the whole log up to it.
type entryID struct{ term, index uint64 }

func (id entryID) isAfter(other entryID) bool {
	return id.term > other.term || id.term == other.term && id.index > other.index
}

// termIndex maps the indexes of a log to terms. The first element is the base: the entry at the
// trim point, which a snapshot replaces. The others are the last entry of each term after it.
type termIndex []entryID

func (t termIndex) getBase() entryID { return t[0] }
func (t termIndex) getLast() entryID { return t[len(t)-1] }

func (t termIndex) findRun(index uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].index >= index })
}

// getID returns false if index is below the base or above the last entry.
func (t termIndex) getID(index uint64) (entryID, bool) {
	if index < t.getBase().index || index > t.getLast().index {
		return entryID{}, false
	}
	return entryID{t[t.findRun(index)].term, index}, true
}

func (t termIndex) contains(id entryID) bool {
	own, found := t.getID(id.index)
	return found && own == id
}

func (t termIndex) canAppend(index uint64) bool {
	return index > t.getBase().index && index <= t.getLast().index+1
}

// appendEntry makes id the last entry, dropping any at or above its index. It requires canAppend.
func (t *termIndex) appendEntry(id entryID) {
	run := t.findRun(id.index - 1)
	*t = (*t)[:run+1]
	if run > 0 && (*t)[run].term == id.term {
		(*t)[run] = id
		return
	}
	(*t)[run].index = id.index - 1
	*t = append(*t, id)
}

// trim makes index, which the log must contain, the base.
func (t *termIndex) trim(index uint64) {
	base, _ := t.getID(index)
	*t = slices.Replace(*t, 0, t.findRun(index+1), base)
}

// findMatch returns the highest index up to which both logs are known to be equal. Two logs that
// have entries of one term got them from one leader, so they agree up to the shorter run.
func (t termIndex) findMatch(other termIndex) uint64 {
	for i, j := len(t)-1, len(other)-1; i >= 0 && j >= 0; {
		switch {
		case t[i].term > other[j].term:
			i--
		case t[i].term < other[j].term:
			j--
		default:
			return min(t[i].index, other[j].index)
		}
	}
	return 0
}
