package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
)

// writeFormatVersion prints the cluster's format version and, during an upgrade, the nodes that it waits for.
func writeFormatVersion(writer io.Writer, outboxNodes []*genpinv1.OutboxStatus) {
	var version uint32
	blockers := map[string]string{}
	for _, outbox := range outboxNodes {
		if outbox.HeadGeneration != 0 {
			version = max(version, format.Normalize(outbox.FormatVersion))
		}
		maps.Copy(blockers, outbox.UpgradeBlockers)
	}
	switch {
	case version == 0:
		fmt.Fprintln(writer, "format version\tunknown: no outbox node has a generation")
	case version >= format.Current:
		fmt.Fprintf(writer, "format version\t%d\n", version)
	default:
		fmt.Fprintf(writer, "format version\t%d; %d once every node is upgraded\n", version, format.Current)
		for _, name := range slices.Sorted(maps.Keys(blockers)) {
			fmt.Fprintf(writer, "upgrade waits for\t%s: %s\n", name, blockers[name])
		}
	}
}
