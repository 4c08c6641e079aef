package replication

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
)

// configurationType marks an entry whose data is a ReplicationConfiguration. Raft passes it on like any other entry,
// and the member applies it (member.applyConfiguration). Raft's own types would make it read the data, which may be
// only on disk.
const configurationType = raftpb.EntryType(101)

// configuration says which members vote from a log entry on. Invariants:
//   - A leader appends one only after the previous one, and an entry of its own term, are committed. So each shows
//     that its predecessor is committed.
//   - voters and previousVoters differ in at most one member.
//   - previousVoters are the voters before the last change, unless those were outdated (member.replaceOutdatedVoters).
//   - A change is followed by a configuration with the same two sets, which settles it.
type configuration struct {
	// id is that of the entry. It is zero in the configuration with which a log begins.
	id     entryID
	voters memberSet
	// previousVoters may still elect a leader until this configuration is settled and committed.
	previousVoters memberSet
	// pastVoters have voted in this or an earlier configuration. A log without an active member here is outdated.
	pastVoters memberSet
	isChange   bool
	// view is the newest committed view that the leader knew, or in the first group of a Host one that this entry
	// commits. It is zero if that was the initial view.
	view membership.View
}

func newFirstConfiguration(voters memberSet) configuration {
	return configuration{voters: voters, previousVoters: voters, pastVoters: voters}
}

// newFoundingConfiguration returns the configuration of a log that stores none. founders is View.ListFounders.
func newFoundingConfiguration(founders []string) configuration {
	var voters memberSet
	for index, name := range founders {
		if name != "" {
			voters = voters.addMember(uint64(index + 1))
		}
	}
	return newFirstConfiguration(voters)
}

// isOutdated reports whether view shows that the group has settled a later configuration. A member leaves the view only
// after a configuration without it is settled.
func (c *configuration) isOutdated(view membership.View) bool {
	return hasFormerMember(c.voters, view) || c.isChange && hasFormerMember(c.previousVoters, view)
}

func (c *configuration) encode() *replicationpb.ReplicationConfiguration {
	if c == nil {
		return nil
	}
	encoded := &replicationpb.ReplicationConfiguration{
		Id: encodeEntryID(c.id), Voters: uint64(c.voters), PreviousVoters: uint64(c.previousVoters), IsChange: c.isChange,
		PastVoters: uint64(c.pastVoters),
	}
	if !c.view.IsInitial() {
		encoded.View = c.view.Encode()
	}
	return encoded
}

func (c *configuration) marshal() []byte {
	data, _ := c.encode().MarshalVT() // The message has no field that can fail to encode.
	return data
}

func decodeConfiguration(encoded *replicationpb.ReplicationConfiguration) (configuration, error) {
	view, err := membership.DecodeView(encoded.View)
	decoded := configuration{
		id:             decodeEntryID(encoded.Id),
		voters:         memberSet(encoded.Voters),
		previousVoters: memberSet(encoded.PreviousVoters),
		pastVoters:     memberSet(encoded.PastVoters),
		isChange:       encoded.IsChange,
		view:           view,
	}
	if decoded.voters == 0 || decoded.previousVoters == 0 || (decoded.voters | decoded.previousVoters).contains(0) {
		err = errors.New("a configuration has no voters, or one with id 0")
	}
	return decoded, err
}

func unmarshalConfiguration(data []byte) (configuration, error) {
	var encoded replicationpb.ReplicationConfiguration
	if err := encoded.UnmarshalVT(data); err != nil {
		return configuration{}, err
	}
	return decodeConfiguration(&encoded)
}

// configurationIndex has the configurations of a log, in the order of their entries. The first is in effect at the base.
type configurationIndex []configuration

func (c configurationIndex) getLatest() *configuration { return &c[len(c)-1] }

// find returns the offset of the configuration that is in effect after the entry at index.
func (c configurationIndex) find(index uint64) int {
	offset := len(c) - 1
	for offset > 0 && c[offset].id.index > index {
		offset--
	}
	return offset
}

// getCommitFloor returns the index of the last configuration that a later one shows to be committed.
func (c configurationIndex) getCommitFloor() uint64 { return c[max(len(c)-2, 0)].id.index }

// appendEntry follows termIndex.appendEntry. data is that of an entry of configurationType, and otherwise nil.
func (c *configurationIndex) appendEntry(id entryID, data []byte) error {
	if count := c.find(id.index-1) + 1; count < len(*c) {
		*c = slices.Clone((*c)[:count])
	}
	if data == nil {
		return nil
	}
	appended, err := unmarshalConfiguration(data)
	appended.id = id
	*c = append(*c, appended)
	return err
}

// trim drops the configurations that are superseded at index.
func (c *configurationIndex) trim(index uint64) { *c = (*c)[c.find(index):] }

// getConfigurationData returns nil unless entry holds a configuration.
func getConfigurationData(entry *raftpb.Entry) []byte {
	if entry.GetType() == configurationType {
		return entry.Data
	}
	return nil
}

// getApplicationData returns nil for an entry that this package has appended for itself.
func getApplicationData(entry *raftpb.Entry) []byte {
	if entry.GetType() == configurationType {
		return nil
	}
	return entry.Data
}

// newConfState lists the member id as a learner unless it votes, because Raft ignores a member that it does not know.
func newConfState(voters memberSet, id uint64) *raftpb.ConfState {
	return &raftpb.ConfState{Voters: voters.listIDs(), Learners: (newMemberSet(id) &^ voters).listIDs(), AutoLeave: new(false)}
}
