package store

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

// K1900
func TestAvailableMemoryRespectsTheContainersLimit(t *testing.T) {
	require.Zero(t, readAvailableMemory(memlimit.Limit(1<<20)))
	require.NotZero(t, readAvailableMemory(func() (uint64, error) { return 0, memlimit.ErrNoLimit }))
}
