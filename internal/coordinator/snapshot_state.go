package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// namedSnapshotsPrefix begins a command that sets the named snapshots, or a snapshot of the state that has some. The list
// follows with its length, and then the rest of the state.
const namedSnapshotsPrefix = "genpin snapshots\x00"

// timedSnapshots is a committed list, with the time at which this member has applied it. A replay notes a later time,
// which only retains more.
type timedSnapshots struct {
	list snapshotList
	time time.Duration
	// version and recentRequestIDs are as in NamedSnapshotList.
	version          uint64
	recentRequestIDs []uint64
}

func encodeNamedSnapshots(snapshots timedSnapshots, rest []byte) []byte {
	list := &genpinv1.NamedSnapshotList{Snapshots: snapshots.list, Version: snapshots.version, RecentRequestIds: snapshots.recentRequestIDs}
	encoded, _ := list.MarshalVT() // MarshalVT cannot fail for this message.
	return append(protowire.AppendBytes([]byte(namedSnapshotsPrefix), encoded), rest...)
}

// applyNamedSnapshots sets the named snapshots to those with which data begins, or to none, and returns the rest of data.
func (l *stateMachine) applyNamedSnapshots(data []byte) (rest []byte, err error) {
	var decoded genpinv1.NamedSnapshotList
	rest, hasList := bytes.CutPrefix(data, []byte(namedSnapshotsPrefix))
	if hasList {
		encoded, length := protowire.ConsumeBytes(rest)
		if err := errors.Join(protowire.ParseError(length), decoded.UnmarshalVT(encoded)); err != nil {
			return nil, fmt.Errorf("decode the named snapshots: %w", err)
		}
		rest = rest[length:]
	}
	l.namedSnapshots.Store(&timedSnapshots{decoded.Snapshots, l.getTime(), decoded.Version, decoded.RecentRequestIds})
	return rest, nil
}

// getNamedSnapshots returns the committed list, which must not be changed.
func (l *stateMachine) getNamedSnapshots() timedSnapshots {
	if committed := l.namedSnapshots.Load(); committed != nil {
		return *committed
	}
	return timedSnapshots{}
}
