// Package format defines the cluster's format version, which is the only negotiation between releases.
//
// The version is a field of every cut, so it is replicated, ordered with the data, and never decreases within a history.
// A node may replicate, send or archive something that needs version V only at a generation whose version is at least V.
// A new or restored cluster begins at Current. In any other, the sequencer's leader raises the version once every node
// supports it, and from then on the nodes refuse the calls of a node that does not.
//
// Messages and files of release 1f8b8a7 have no version, which decodes as 0 and means V3.
package format

import "github.com/bilmora/genpin/internal/apierror"

// The format versions.
const (
	// V3 is the format of release 1f8b8a7, the oldest release that can run in one cluster with this one.
	V3 uint32 = 3
	// V4 is the format of release d64f3d93.
	V4 uint32 = 4
	// V5 is the format of the next release.
	V5 uint32 = 5
	// Current is the highest version that this binary supports.
	Current = V5
)

// Normalize returns the version that a format_version field stands for.
func Normalize(version uint32) uint32 { return max(version, V3) }

// Require returns an UPGRADE_INCOMPLETE error that names feature unless version is at least requiredVersion.
func Require(version, requiredVersion uint32, feature string) error {
	if Normalize(version) >= requiredVersion {
		return nil
	}
	return apierror.New(apierror.UpgradeIncomplete,
		"%s needs format version %d, but the cluster has format version %d until every node is upgraded; "+
			"`genpin status` names the remaining nodes", feature, requiredVersion, Normalize(version))
}
