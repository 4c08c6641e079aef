package coordinator

import (
	"bytes"
	"fmt"
	"maps"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// placementPrefix begins a command or a snapshot that has a placement. The placement follows with its length, and in a
// snapshot the record follows that. A cluster that never moved a shard or added a host writes only records.
const placementPrefix = "genpin placement\x00"

func encodePlacement(placement *genpinv1.Placement, encodedRecord []byte) []byte {
	encoded, _ := placement.MarshalVT() // MarshalVT cannot fail for this message.
	data := protowire.AppendBytes([]byte(placementPrefix), encoded)
	return append(data, encodedRecord...)
}

// consumePlacement returns a nil placement and data itself if data has no placement.
func consumePlacement(data []byte) (placement *genpinv1.Placement, rest []byte, err error) {
	rest, hasPlacement := bytes.CutPrefix(data, []byte(placementPrefix))
	if !hasPlacement {
		return nil, data, nil
	}
	encoded, length := protowire.ConsumeBytes(rest)
	if length < 0 {
		return nil, nil, fmt.Errorf("decode the placement: %w", protowire.ParseError(length))
	}
	placement = &genpinv1.Placement{}
	if err := placement.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode the placement: %w", err)
	}
	return placement, rest[length:], nil
}

// newNextPlacement returns an unchanged successor of committed, which may be nil.
func newNextPlacement(committed *genpinv1.Placement) *genpinv1.Placement {
	next := &genpinv1.Placement{
		Version: committed.GetVersion() + 1, Hosts: map[string]*genpinv1.HostPlacement{}, AddedHosts: map[string]*genpinv1.HostPlacement{},
	}
	next.RecentRequestIds = committed.GetRecentRequestIds()
	next.SplitCounts = map[int32]uint32{}
	maps.Copy(next.SplitCounts, committed.GetSplitCounts())
	maps.Copy(next.Hosts, committed.GetHosts())
	maps.Copy(next.AddedHosts, committed.GetAddedHosts())
	return next
}

// applyPlacement refuses a placement that was not planned from the current one.
func (l *stateMachine) applyPlacement(next *genpinv1.Placement) any {
	current := l.placement.Load()
	if next.Version != current.GetVersion()+1 {
		return fmt.Errorf("placement version %d refused: the version is %d", next.Version, current.GetVersion())
	}
	l.placement.Store(next)
	return nil
}

// getPlacement returns the committed placement, which must not be changed, or nil.
func (l *stateMachine) getPlacement() *genpinv1.Placement { return l.placement.Load() }
