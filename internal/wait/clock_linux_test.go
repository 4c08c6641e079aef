package wait

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A time namespace whose boot clock is ahead of its monotonic clock is what a process sees after a suspension.
func TestUptimeCountsSuspension(t *testing.T) {
	const suspension = 10 * 365 * 24 * time.Hour
	const childVariable = "GENPIN_TEST_IS_SUSPENDED"
	if os.Getenv(childVariable) != "" {
		require.Greater(t, readUptime(), suspension)
		return
	}
	newCommand := func(arguments ...string) *exec.Cmd {
		options := []string{"--map-root-user", "--time", "--fork", "--boottime", fmt.Sprint(int64(suspension / time.Second))}
		return exec.CommandContext(t.Context(), "unshare", append(options, arguments...)...)
	}
	if output, err := newCommand("true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a time namespace: %v: %s", err, output)
	}
	child := newCommand(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
