package node_test

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestLostIdentityFileIsRestoredFromTheOther(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	directory := config.GetNodeDirectory(config.FindNode("outbox-0"))
	require.NoError(t, openAndClose(config, "outbox-0", node.Options{}))
	expected, err := os.ReadFile(filepath.Join(directory, "identity"))
	require.NoError(t, err)
	other := *config
	other.ClusterID = "other"
	for _, name := range []string{"identity", "identity.copy"} {
		path := filepath.Join(directory, name)
		failOperation := func(kind errorfs.OpKind, errno syscall.Errno) node.Options {
			return node.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind && (operation.Path == path || operation.Path == path+".tmp") {
					return errno
				}
				return nil
			}))}
		}
		require.NoError(t, openAndClose(config, "outbox-0", failOperation(errorfs.OpFileRead, syscall.EIO)))

		require.NoError(t, os.WriteFile(path, make([]byte, len(expected)), 0o600))
		require.ErrorContains(t, openAndClose(&other, "outbox-0", node.Options{}), "cluster_id")
		require.NoError(t, openAndClose(config, "outbox-0", failOperation(errorfs.OpCreate, syscall.ENOSPC)))
		require.NoError(t, openAndClose(config, "outbox-0", node.Options{}))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, name := range []string{"identity", "identity.copy"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), make([]byte, len(expected)), 0o600))
	}
	require.ErrorContains(t, openAndClose(config, "outbox-0", node.Options{}), "identity files are damaged")
}

func TestFormatVersionIsUpgradedBeforeTheNodeStarts(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	for name, currentVersion := range map[string]string{"outbox-0": "5", "coordinator-0": "5"} {
		require.NoError(t, openAndClose(config, name, node.Options{}))
		path := filepath.Join(config.GetNodeDirectory(config.FindNode(name)), "identity")
		require.NoError(t, os.Remove(path+".copy"))
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(expected), "format_version="+currentVersion)
		writeVersion := func(version string) {
			fields, _, _ := strings.Cut(string(expected), " ")
			fields = strings.Replace(fields, "format_version="+currentVersion, "format_version="+version, 1)
			require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%s %08x\n", fields, crc32.ChecksumIEEE([]byte(fields))), 0o600))
		}
		writeVersion("6")
		require.ErrorContains(t, openAndClose(config, name, node.Options{}), `format_version is "6" on disk`)

		writeVersion("1")
		fullDisk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && operation.Path == path+".tmp" {
				return syscall.ENOSPC
			}
			return nil
		}))
		require.ErrorIs(t, openAndClose(config, name, node.Options{FS: fullDisk}), syscall.ENOSPC)
		for _, version := range []string{"1", "2", "3"} {
			writeVersion(version)
			require.NoError(t, openAndClose(config, name, node.Options{}))
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}
