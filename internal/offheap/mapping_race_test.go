//go:build race

package offheap

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaceDetectorReportsAReadBesideRelease(t *testing.T) {
	const childVariable = "OFFHEAP_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1", "GORACE=")
		output, err := child.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "DATA RACE")
		return
	}
	var arena Arena
	elements, err := Allocate[uint64](&arena, 100)
	require.NoError(t, err)
	result := make(chan uint64)
	go func() { result <- elements[50] }()
	arena.Release()
	<-result
}
