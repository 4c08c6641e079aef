package kafka

import (
	"fmt"
	"slices"
	"time"
)

// catalogState is what the consumed catalogs have shown. Debezium writes no record for DDL, so only two catalogs show that
// it has changed the rows of a table.
type catalogState struct {
	// Position is that of the last catalog's message, or 0. PreviousCommit is the commit before its transaction.
	Position       uint64 `json:"position"`
	PreviousCommit uint64 `json:"previous_commit"`
	// VerifiedCommit is the PreviousCommit of the catalog before. That heartbeat had committed before the last one read.
	VerifiedCommit uint64 `json:"verified_commit"`
	// MessageCommit is the highest previous commit of the logical messages before the first catalog.
	MessageCommit uint64 `json:"message_commit,omitzero"`
	// last is too large for a checkpoint, which has its digest and the location of its record. It is nil before the first
	// catalog, and if that record is gone.
	last      *sourceCatalog
	Digest    uint64 `json:"digest,omitzero"`
	Partition int32  `json:"partition,omitzero"`
	Offset    int64  `json:"offset,omitzero"`
	// ReadTime is that of the last catalog's record.
	ReadTime int64     `json:"read_time,omitzero"`
	Slot     slotState `json:"slot,omitzero"`
	// Snapshot is zero if the snapshot had no row, and once no transaction can overlap it any more.
	Snapshot snapshotPoint `json:"snapshot,omitzero"`
	// HasEmptySnapshot is set, until the first catalog, if the snapshot had no row of any mapped table.
	HasEmptySnapshot bool `json:"has_empty_snapshot,omitzero"`
	// FormerNamesByTopic has the names that the mapping has used, and that their columns no longer have.
	FormerNamesByTopic map[string][]columnName `json:"former_names,omitempty"`
	// ChecksByTopic has what the last catalog requires of the transactions that it verifies, and what the one before does.
	// Either can be the first that was read after such a transaction.
	ChecksByTopic [2]map[string]recordChecks `json:"checks,omitzero"`
}

// isLost reports whether the state has had a catalog that it now lacks.
func (c *catalogState) isLost() bool { return c.last == nil && c.Digest != 0 }

// consumeCatalogs consumes the logical messages until the next END is verified.
func (s *transactionSequencer) consumeCatalogs() error {
	state := &s.positions.Catalog
	for _, p := range s.messages.partitions {
		for head := p.getHead(); head != nil && (state.VerifiedCommit < s.positions.Applied || state.isLost()); head = p.getHead() {
			if state.Position == 0 && head.xid != 0 && head.readTime >= s.positions.SnapshotStartTime {
				if head.previousCommit == 0 && head.logPosition > s.positions.Applied {
					return s.newLostOffsetsError()
				}
				state.MessageCommit = max(state.MessageCommit, head.previousCommit)
			}
			switch {
			case head.isLooseMessage:
				state.Slot.HasLooseMessages = true
			case head.kind != heartbeatKind || head.logPosition <= state.Position:
			case state.Position == 0 && head.readTime < s.positions.SnapshotStartTime:
			case state.Position != 0 && head.previousCommit == 0:
				return s.newLostOffsetsError()
			case head.catalog == nil:
			case state.isLost() && head.catalog.digest == state.Digest:
				state.last = head.catalog
				continue
			case state.isLost():
				return fmt.Errorf("%s: a mapped table was altered, and the topic no longer has the previous heartbeat, which would "+
					"show how; raise its retention%s", p.describeHead(), snapshotRemedy)
			case !state.mustSkip(head):
				if err := s.addCatalog(head); err != nil {
					return fmt.Errorf("%s: %w%s", p.describeHead(), err, snapshotRemedy)
				}
				state.Partition, state.Offset = p.index, head.next.offset-1
			}
			p.pop()
		}
	}
	return nil
}

// maxLockWait is how long the heartbeats that could not read a needed size are skipped. No commit is verified meanwhile.
const maxLockWait = time.Second

// mustSkip reports whether heartbeat has read its catalog during DDL on a partition that may be empty.
func (c *catalogState) mustSkip(heartbeat *change) bool {
	age := time.Duration(heartbeat.readTime-c.ReadTime) * time.Millisecond
	return c.last != nil && age.Abs() < maxLockWait && heartbeat.catalog.lacksNeededSize(c.last)
}

// isVerified reports whether a catalog that was read after end's commit shows no DDL that has changed a mapped row.
// Without any catalog, only a transaction that names no other table than the mapped ones is taken. Without notifications
// it waits for its logical messages, since only they may show that it is the first after a delayed snapshot. So it does
// in a snapshot's unit if their topic exists, since they may have the first catalog.
func (s *transactionSequencer) isVerified(end *change) bool {
	if state := &s.positions.Catalog; state.Position != 0 {
		return state.VerifiedCommit >= s.positions.Applied && !state.isLost()
	}
	needsMessages := !s.positions.HasNotifications || !s.consistentTime.IsZero() && len(s.messages.partitions) > 0
	if p := &s.positions; end.hasMessages && needsMessages && p.Catalog.MessageCommit < p.Applied && p.Applied != p.Snapshot {
		return false
	}
	return len(end.unmappedTables) == 0 && !slices.ContainsFunc(s.messages.partitions, (*partition).isHeadUnknown)
}

var errAlteredPublication = newDDLError("the publication was altered, and may have had other options for a time, so changes may be lost")

func (s *transactionSequencer) addCatalog(heartbeat *change) error {
	previous, catalog := s.positions.Catalog, heartbeat.catalog
	next := catalogState{
		Position: heartbeat.logPosition, PreviousCommit: heartbeat.previousCommit, VerifiedCommit: previous.PreviousCommit,
		last: catalog, Digest: catalog.digest, ReadTime: heartbeat.readTime, Slot: previous.Slot,
		FormerNamesByTopic: map[string][]columnName{},
	}
	if err := next.Slot.addPosition(catalog.slotPosition, s.positions.Applied); err != nil {
		return err
	}
	if heartbeat.xid-previous.Snapshot.XID < maxSnapshotAge || int32(heartbeat.xid-previous.Snapshot.XID) < 0 {
		next.Snapshot = previous.Snapshot
	}
	checksByTopic := map[string]recordChecks{}
	for index, t := range s.tables {
		comparison := tableComparison{before: previous.last, after: catalog, formerNames: previous.FormerNamesByTopic[t.name]}
		err := catalog.tables[index].checkDefinition(catalog)
		if err == nil && previous.last != nil && previous.last.digest != catalog.digest {
			err = comparison.compareTable(index)
		}
		if err != nil {
			return fmt.Errorf("the table of topic %s %w", t.name, err)
		}
		if comparison.checks != (recordChecks{}) {
			checksByTopic[t.name] = comparison.checks
		}
		if len(comparison.formerNames) > 0 {
			next.FormerNamesByTopic[t.name] = comparison.formerNames
		}
	}
	if previous.last != nil && catalog.publication.isRewriteOf(previous.last.publication) {
		return errAlteredPublication
	}
	if previous.last == nil {
		if err := s.checkFirstCatalog(heartbeat); err != nil {
			return err
		}
	}
	if next.ChecksByTopic[1] = previous.ChecksByTopic[0]; len(checksByTopic) > 0 {
		next.ChecksByTopic[0] = checksByTopic
	}
	s.positions.Catalog = next
	return nil
}

func (s *transactionSequencer) describeHeartbeatSetting() string {
	return "the connector needs the heartbeat.action.query of docs/capture-kafka.md, and capture must be allowed to read topic " +
		s.messages.name
}
