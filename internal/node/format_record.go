package node

import (
	"sync/atomic"

	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/wal"
)

// formatRecordName is the file whose existence shows that the cluster has reached format.V4.
const formatRecordName = "format-4"

// LoadFormatRecord restores the format version that the node knew before its restart, and returns a RaiseFormatVersion
// that also records it. It is for the Raft members that store no cut, which must demote a silent voter also while the
// sequencer is down.
func (n *Node) LoadFormatRecord() (raiseFormatVersion func(version uint32)) {
	path := n.FS.PathJoin(n.Directory, formatRecordName)
	if _, err := n.FS.Stat(path); err == nil {
		n.RaiseFormatVersion(format.V4)
		return n.RaiseFormatVersion
	}
	var isRecorded atomic.Bool
	return func(version uint32) {
		n.RaiseFormatVersion(version)
		if version < format.V4 || isRecorded.Swap(true) {
			return
		}
		if err := wal.WriteFile(n.FS, path, nil); err != nil {
			n.Logger.Warn("cannot record the format version; the next start learns it from the sequencer", "error", err)
		}
	}
}
