package sequencer

import (
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
)

// UpgradeFormat is RaiseFormat with what must change in the same cut. The draft must take nothing else. random is that
// of BeginEpoch.
//
// A rollback to disks of format version 3 continues without an epoch. The raise therefore begins one and stamps the
// schema, so that no generation or schema of version 4 shares its number with one of another branch. That epoch needs no
// claim: version 3 makes none, and a later claim is above the head's epoch. A restore can leave the head in any epoch.
func (d *Draft) UpgradeFormat(version uint32, random uint64) {
	isReachingV4 := d.Cut.FormatVersion < format.V4 && version >= format.V4
	d.RaiseFormat(version)
	if isReachingV4 {
		d.BeginEpoch(lineage.GetEpoch(d.Cut.Generation)+1, random)
		stamped := proto.CloneOf(d.Schema)
		stamped.Version++
		d.setSchema(stamped)
	}
}
