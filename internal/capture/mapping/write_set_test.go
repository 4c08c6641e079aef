package mapping

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/sourcelag"
)

const writeSetTables = `tables:
- table: devices
  features: [{group: health, id: "device-{id}", columns: all}]
  edges: [{type: owns, source: "customer-{owner}", target: "device-{id}"}]
- table: routers
  features: [{group: health, id: "router-{id}", columns: all}]
  documents: [{id: "manual-{id}", vector: embedding}]
`

func TestWriteSetHasEveryMappedGroupAndType(t *testing.T) {
	file, err := Parse("mapping.yaml", []byte(writeSetTables))
	require.NoError(t, err)
	require.Equal(t, `group "health", edges "owns", documents`, sourcelag.FormatWriteSet(file.GetWriteSet()))
	require.Equal(t, 5*time.Second, file.MaxSourceLag)
}

func TestMaxSourceLagIsADurationWithinItsLimits(t *testing.T) {
	file, err := Parse("mapping.yaml", []byte("max_source_lag: 8760h\n"+writeSetTables))
	require.NoError(t, err)
	require.Equal(t, 8760*time.Hour, file.MaxSourceLag)
	for _, value := range []string{"0s", "-5s", "100ms", "8761h", "30", "never"} {
		_, err := Parse("mapping.yaml", []byte("max_source_lag: "+value+"\n"+writeSetTables))
		require.ErrorContains(t, err, "mapping.yaml", value)
	}
}

// K1332: the outbox takes an absent write set for no declaration.
func TestLargeMappingDeclaresAllItsNames(t *testing.T) {
	content := "tables:\n- table: links\n  edges:\n"
	for index := range 300 {
		content += fmt.Sprintf("  - {type: customer_relationship_kind_%03d, source: '{a}', target: '{b}'}\n", index)
	}
	file, err := Parse("mapping.yaml", []byte(content))
	require.NoError(t, err)
	require.Len(t, file.GetWriteSet().GetEdgeTypes(), 300)
}
