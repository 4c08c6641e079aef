package audit_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/recorder"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Setenv("PYTHONPATH", "../../python/src")
	clustertest.RequireDependency(t, exec.CommandContext(t.Context(), "python3", "-c", "import genpin").Run(), "python3 with the client's dependencies")
	local := audit.LocalOptions{
		Binary: clustertest.GetBinary(t), Engine: cluster.EngineMemory, IsInitialLoad: true, LeaseTTL: 6 * time.Second, FaultInterval: 3 * time.Second,
		Shape:   cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 2, GraphShardCount: 4, GraphShardsPerHost: 2, DocumentShardCount: 2, DocumentShardsPerHost: 2},
		UsesTLS: true, Restores: true, LostMemberFraction: 0.15, SingleFaultCount: 2,
	}
	options := audit.Options{
		Directory: t.TempDir(), Seed: 1, Duration: 30 * time.Second, RecoveryTimeout: 2 * time.Minute,
		Workload: recorder.Options{
			CustomerCount: 40, DocumentCount: 200, ReaderCount: 2, Interval: 40 * time.Millisecond, SpanInterval: 8 * time.Second,
			BurstInterval: 16 * time.Second, Dimension: recorder.MinDimension, Python: "python3",
		},
	}
	if err := audit.RecordLocal(t.Context(), local, options); err != nil {
		t.Fatal(err)
	}
	report, err := audit.CheckFile(filepath.Join(options.Directory, audit.HistoryFileName))
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n", report)
	if count := report.CountViolations(); count > 0 {
		t.Errorf("the history has %d violations", count)
	}
	if len(report.FaultCounts) == 0 {
		t.Error("no fault was injected")
	}
	for _, entry := range checker.Promises {
		if report.Results[entry.Promise].CheckCount == 0 {
			t.Errorf("the history does not exercise promise %s", entry.Promise)
		}
	}
}
