package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestIdleShardReplacesLostBackups(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
	head := f.AppendRandom(5)
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })

	directory := filepath.Join(f.Config.DataDirectory, "_backups")
	require.NoError(t, os.Rename(directory, directory+"-lost"))
	f.WaitUntil("two new backups exist", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "*", "*.verified"))
		return len(paths) == 2
	})

	f.SetBackupWriter(f.second.name)
	f.WaitForReport(f.first.name, "no backup from a former writer", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == 0 })
}

func TestEmptyReplicaThatCannotRestoreFailsItsHealthCheck(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
	f.first.startProcess()
	f.AppendRandom(5)
	f.TrimLog(f.first.waitForHead())
	f.first.Stop()
	f.second.startProcess()
	f.WaitForReport(f.second.name, "the end of the restore", func(report *genpinv1.ReplicaReport) bool {
		return report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
	})
	f.WaitForMoreReports(2)
	response, err := grpc_health_v1.NewHealthClient(nodetest.Dial(t, f.Config, f.second.name)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, response.Status)

	f.first.startProcess()
	f.second.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
}
