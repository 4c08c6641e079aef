package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The test server's version refuses such a partition.
func TestColumnThatIsGeneratedOnlyInAPartitionIsDetected(t *testing.T) {
	table := &sourceTable{attributes: []attribute{{name: "total", isUsed: true}, {name: "unused"}}}
	for name, expected := range map[string]bool{"total": true, "unused": false} {
		require.Equal(t, expected, table.hasUsedGeneratedColumn(&member{generationExpressions: map[string]string{name: "16384"}}), name)
	}
}
