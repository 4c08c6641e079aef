package postgrestest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster/clustertest"
)

// RequireVersion skips the test, or fails it if CI=true, unless PostgreSQL's major version is at least minVersion.
func RequireVersion(t testing.TB, minVersion int) {
	t.Helper()
	output, err := exec.Command(filepath.Join(FindBinaryDirectory(t), "postgres"), "--version").Output()
	require.NoError(t, err)
	var version int
	_, err = fmt.Sscanf(string(output), "postgres (PostgreSQL) %d", &version)
	require.NoError(t, err, "postgres --version: %s", output)
	if version < minVersion {
		clustertest.RequireDependency(t, fmt.Errorf("found version %d", version), fmt.Sprintf("PostgreSQL %d or later", minVersion))
	}
}
