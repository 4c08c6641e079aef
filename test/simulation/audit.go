package simulation

import (
	"context"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/recorder"
	"github.com/bilmora/genpin/test/simulation/bubble"
)

// DefaultWorkload has every kind of client of the audit, except Python's and the bursts that overload a gateway.
var DefaultWorkload = recorder.Options{
	CustomerCount: 40, DocumentCount: 200, ReaderCount: 1, Dimension: recorder.MinDimension,
	Interval: 60 * time.Millisecond, SpanInterval: time.Minute, BurstInterval: 1000 * time.Hour,
}

// RecordAudit runs the clients of test/audit while injectFaults runs, which must end its faults. They must then finish
// their writes and read every key, each within RecoveryTimeout. The cluster must have had no other writes.
func (c *Cluster) RecordAudit(workload recorder.Options, injectFaults func()) *checker.Report {
	c.T.Helper()
	options := audit.Options{
		Directory: c.Platform.Directory, Seed: c.Platform.Seed, Duration: bubble.MaxSimulatedTime,
		RecoveryTimeout: RecoveryTimeout, Workload: workload,
	}
	require.NoError(c.T, audit.RecordScenario(c.T.Context(), c.Supervisor, options, func(context.Context) error {
		injectFaults()
		return nil
	}))
	report, err := audit.CheckFile(filepath.Join(options.Directory, audit.HistoryFileName))
	require.NoError(c.T, err)
	return report
}

// Audit is RecordAudit with DefaultWorkload, and requires that no promise was broken.
func (c *Cluster) Audit(injectFaults func()) {
	c.T.Helper()
	report := c.RecordAudit(DefaultWorkload, injectFaults)
	require.Zero(c.T, report.CountViolations(), "%v", report)
	require.NotZero(c.T, report.Results["P2"].CheckCount, "%v", report)
}
