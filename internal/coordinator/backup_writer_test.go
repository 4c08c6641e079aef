package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledBackupWriterIsReplaced(t *testing.T) {
	h := newHarness()
	writer, sibling := h.connect("a", 0), h.connect("b", 0)
	h.report(1, writer, sibling)
	h.publishAfter(time.Millisecond)
	require.Same(t, writer, writer.shard.backupWriter)
	stallWriter := func(duration time.Duration) {
		for end := h.now + duration; h.now < end; h.publishAfter(100 * time.Millisecond) {
			h.report(1, writer)
			h.report(sibling.report.DurableGeneration+1, sibling)
		}
	}
	stallWriter(maxBackupWriterLag / 2)
	require.False(t, writer.isInSync)
	require.Same(t, writer, writer.shard.backupWriter)
	stallWriter(maxBackupWriterLag)
	require.Same(t, sibling, writer.shard.backupWriter)
}
