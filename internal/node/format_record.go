package node

import (
	"fmt"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/wal"
)

// getFormatRecordPath returns the file whose existence shows that the cluster has reached version, which is at least format.V4.
func (n *Node) getFormatRecordPath(version uint32) string {
	return n.FS.PathJoin(n.Directory, fmt.Sprint("format-", version))
}

// LoadFormatRecord restores the format version that the node knew before its restart, and returns a RaiseFormatVersion
// that also records it. It is for the Raft members that store no cut, which must demote a silent voter also while the
// sequencer is down.
func (n *Node) LoadFormatRecord() (raiseFormatVersion func(version uint32)) {
	var recordedVersion atomic.Uint32
	for version := format.V4; version <= format.Current; version++ {
		if _, err := n.FS.Stat(n.getFormatRecordPath(version)); err == nil {
			n.RaiseFormatVersion(version)
			recordedVersion.Store(version)
		}
	}
	return func(version uint32) {
		n.RaiseFormatVersion(version)
		previous := recordedVersion.Load()
		if version < format.V4 || version <= previous || !recordedVersion.CompareAndSwap(previous, version) {
			return
		}
		if err := wal.WriteFile(n.FS, n.getFormatRecordPath(version), nil); err != nil {
			n.Logger.Warn("cannot record the format version; the next start learns it from the sequencer", "error", err)
		}
	}
}
