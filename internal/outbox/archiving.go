package outbox

import (
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/archiver"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// newArchive returns this node's access to the archive of its set.
func newArchive(env *environment, groups *groups) *archive.Archive {
	return archive.New(env.ctx, env.node.Config, env.node.Spec.Set, func() (uint64, lineage.Lineage) {
		head := groups.cuts.GetHead()
		return head.GetGeneration(), head.Lineage
	})
}

// newArchiver connects an archiver to the members of this node.
func newArchiver(
	env *environment, groups *groups, generations *feed.Feed, setArchive *archive.Archive,
) *archiver.Archiver {
	config := archiver.Config{
		Node: env.node, Cuts: groups.cuts, Feed: generations, Archive: setArchive,
		Failures: env.metrics.archiveFailures,
		ListMembers: func() []string {
			members, _ := groups.memberOrder.watchMembers()
			return members
		},
	}
	for _, member := range groups.livePartitions {
		partition := archiver.Partition{Index: member.index, Group: member.group, ListStreams: member.listStreams}
		config.Partitions = append(config.Partitions, partition)
	}
	if groups.sequencer != nil {
		config.GetEndedNames = func() outboxpb.EndedNames { return *groups.sequencer.endedNames.Load() }
	}
	return archiver.New(config)
}

// listStreams returns the applied streams and the offset of the newest data entry.
func (m *partitionMember) listStreams() (offset uint64, records []*outboxpb.StreamRecord) {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	for _, stream := range m.state.Streams {
		records = append(records, stream.Record)
	}
	return m.state.GetEnd().Offset, records
}
