package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseCPUs(t *testing.T) {
	cpus, err := parseCPUs("--server-cpus", "8,0-2,1")
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2, 8}, cpus)
	for _, text := range []string{"a", "3-1", "-1", "1,", "0-5000"} {
		_, err := parseCPUs("--server-cpus", text)
		require.ErrorContains(t, err, `--server-cpus is "`+text+`"`)
	}
}
