// Package upgrade replaces the previous release by this one, node by node, under checked load.
package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/testlog"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// releasedCommit is the previous release.
	releasedCommit = "a358601"
	waitTimeout    = 8 * time.Minute
	pollInterval   = 20 * time.Millisecond
	// adapterName stays on the release until it is drained, as a store adapter that was built on it would.
	adapterName = "graph-1-1"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// buildRelease compiles the previous release from the repository's history.
func buildRelease(t *testing.T) string {
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archivePath, releasedCommit).Run()
	clustertest.RequireDependency(t, err, "git and a clone with its history")
	for _, arguments := range [][]string{{"tar", "-xf", archivePath}, {"go", "build", "-trimpath", "-buildvcs=false", "-o", "genpin", "./cmd/genpin"}} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "genpin")
}

// upgrade is the operator of one cluster.
type upgrade struct {
	t              *testing.T
	ctx            context.Context
	step           *bench.Step
	releasedBinary string
	// leaseToken and sessionToken were issued by the release, when the probe node had revision 1.
	leaseToken, sessionToken string
	revision                 int
}

func TestRollingUpgradeAndMoveToHosts(t *testing.T) {
	releasedBinary := buildRelease(t)
	directory := t.TempDir()
	installedBinary := filepath.Join(directory, "genpin")
	require.NoError(t, os.Symlink(releasedBinary, installedBinary))
	p, err := profile.Load("smoke", "warm_up=500ms", "read_mix.timeout=1m", "customer_count=2000", "document_count=500", "large_account_count=1",
		"reads_per_second=[200]", "events_per_second=300", "shape.feature_shard_count=1", "shape.graph_shard_count=2",
		"shape.feature_shards_per_host=1", "shape.graph_shards_per_host=1", "shape.document_shards_per_host=1",
		"cluster_settings.lease_ttl=10m", "cluster_settings.checkpoint.interval=3s",
		"cluster_settings.security.tls_directory="+filepath.Join(directory, "tls"),
		"cluster_settings.security.token_file="+filepath.Join(directory, "tokens.yaml"))
	require.NoError(t, err)
	options := bench.Options{
		Profile: p, Duration: time.Second, Binary: installedBinary, DataDirectory: directory, Seed: testlog.DrawSeed(t), Logger: testlog.NewLogger(t),
		// The added hosts write backups there until the test ends.
		KeepsData: true,
	}
	options.Fault = func(ctx context.Context, step *bench.Step) error {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		u := &upgrade{t: t, ctx: ctx, step: step, releasedBinary: releasedBinary}
		u.sessionToken = u.writeProbe()
		u.leaseToken = u.readProbe(1, "--session", u.sessionToken)
		ended, reopened := u.reuseBackfillName()
		u.waitUntil("the release has written a checkpoint", func() bool { return strings.Contains(u.readLog("graph-0-0"), "wrote checkpoint") })

		require.NoError(t, os.Remove(installedBinary))
		require.NoError(t, os.Symlink(clustertest.GetBinary(t), installedBinary))
		u.upgradeNodes()
		u.waitForLeader("terms are committed", func(leader *genpinv1.CoordinatorStatus) bool { return len(leader.Publication.GetTerms()) > 0 })
		u.checkReusedBackfillName(ended, reopened)
		u.moveToHosts()
		u.checkRollbackIsRefused()
		return nil
	}
	var result *bench.Result
	require.NoError(t, bench.Run(t.Context(), options, func(reported *bench.Result) { result = reported }))
	require.Empty(t, result.Errors)
	require.Zero(t, result.UncheckedReadCount)
	require.Positive(t, result.ReadBackCount)
}

// upgradeNodes restarts the outbox nodes, the coordinators, the stores and the gateways, in that order.
func (u *upgrade) upgradeNodes() {
	processes := u.step.Supervisor
	nodes := processes.Config.ListNodes()
	for index, spec := range nodes {
		if spec.Name == adapterName {
			continue
		}
		logLength := len(u.readLog(spec.Name))
		require.NoError(u.t, processes.Stop(spec.Name))
		require.NoError(u.t, processes.Start(spec.Name))
		require.NoError(u.t, processes.WaitUntilServing(u.ctx, spec.Name))
		u.waitForPublication()
		if spec.Role == cluster.RoleStore {
			u.waitForLeader(spec.Name+" is in sync", func(leader *genpinv1.CoordinatorStatus) bool {
				return slices.ContainsFunc(leader.Replicas, func(replica *genpinv1.ReplicaStatus) bool {
					return replica.IsConnected && replica.IsInSync && replica.Report.Identity.Node == spec.Name
				})
			})
			log := u.readLog(spec.Name)[logLength:]
			require.Regexp(u.t, `msg="loaded data".* generation=[1-9]`, log, "the stored data must open")
			require.NotContains(u.t, log, "corrupt")
		}
		if index == len(nodes)-1 || nodes[index+1].Role != spec.Role {
			u.checkReleasedClient()
		}
	}
}

// reuseBackfillName ends a backfill and opens another with its name, which only the release allows.
func (u *upgrade) reuseBackfillName() (ended, reopened *genpinv1.BackfillState) {
	first, err := u.step.Client.BeginBackfill(u.ctx, genpinv1.Store_STORE_GRAPH, "reused")
	require.NoError(u.t, err)
	ended = u.endBackfill(first)
	reopened, err = u.step.Client.BeginBackfill(u.ctx, first.Store, first.Name)
	require.NoError(u.t, err)
	require.Greater(u.t, reopened.BeginGeneration, ended.EndGeneration)
	return ended, reopened
}

func (u *upgrade) endBackfill(backfill *genpinv1.BackfillState) *genpinv1.BackfillState {
	ended, err := u.step.Client.EndBackfill(u.ctx, &genpinv1.EndBackfillRequest{Store: backfill.Store, BeginGeneration: backfill.BeginGeneration})
	require.NoError(u.t, err)
	return ended
}

// checkReusedBackfillName checks that the upgraded outbox distinguishes the two backfills of reuseBackfillName.
func (u *upgrade) checkReusedBackfillName(ended, reopened *genpinv1.BackfillState) {
	_, err := u.step.Client.BeginUniqueBackfill(u.ctx, ended.Store, ended.Name)
	require.Equal(u.t, apierror.BackfillEnded, apierror.GetReason(err))
	require.Equal(u.t, ended.EndGeneration, u.endBackfill(ended).EndGeneration)
	resumed, err := u.step.Client.BeginBackfill(u.ctx, ended.Store, ended.Name)
	require.NoError(u.t, err)
	// The release sends no history_id.
	u.waitForLeader("a leader has the history id", func(leader *genpinv1.CoordinatorStatus) bool {
		reopened.HistoryId = leader.Publication.GetHistoryId()
		return reopened.HistoryId != 0
	})
	require.EqualExportedValues(u.t, reopened, resumed)
	require.Greater(u.t, u.endBackfill(resumed).EndGeneration, reopened.BeginGeneration)
}

// moveToHosts replaces the processes of each store by two hosts that hold all its shards.
func (u *upgrade) moveToHosts() {
	processes := u.step.Supervisor
	names := []string{"feature-a", "feature-b", "graph-a", "graph-b", "document-a", "document-b"}
	clustertest.StartSpareHosts(u.t, processes, names...)
	for _, name := range names {
		u.waitForLeader(name+" reports", func(leader *genpinv1.CoordinatorStatus) bool {
			return slices.ContainsFunc(leader.Hosts, func(host *genpinv1.HostStatus) bool { return host.Node == name })
		})
	}
	for _, kind := range cluster.StoreKinds {
		var drained []string
		for _, spec := range processes.Config.GetStore(kind).Replicas {
			drained = append(drained, spec.Name)
		}
		clustertest.RunCommand(u.t, clustertest.GetBinary(u.t), processes, "", append([]string{"shards", "drain"}, drained...)...)
		for _, name := range drained {
			require.NoError(u.t, processes.Stop(name))
		}
	}
	u.waitForPublication()
	u.checkReleasedClient()
	status := clustertest.RunCommand(u.t, clustertest.GetBinary(u.t), processes, "", "status")
	require.Regexp(u.t, `graph-a +graph +0-1 .*\ngraph-b +graph +0-1 `, status)
}

// checkRollbackIsRefused runs the release on upgraded Raft logs, which it would take for corrupt.
func (u *upgrade) checkRollbackIsRefused() {
	processes := u.step.Supervisor
	for name, version := range map[string]string{"outbox-0": "2", "coordinator-0": "3"} {
		require.NoError(u.t, processes.Stop(name))
		ctx, cancel := context.WithTimeout(u.ctx, time.Minute)
		output, err := exec.CommandContext(ctx, u.releasedBinary, string(processes.Config.FindNode(name).Role), "--config", processes.GetConfigPath(), "--name", name).CombinedOutput()
		cancel()
		require.Error(u.t, err)
		require.Contains(u.t, string(output), fmt.Sprintf(`format_version is %q on disk, expected "1"`, version))
		require.NoError(u.t, processes.Start(name))
		require.NoError(u.t, processes.WaitUntilServing(u.ctx, name))
		u.waitForPublication()
	}
}

// checkReleasedClient uses the release's command line, with the tokens that the release's servers issued.
func (u *upgrade) checkReleasedClient() {
	u.readProbe(1, "--lease", u.leaseToken)
	sessionToken := u.writeProbe()
	u.readProbe(u.revision, "--session", sessionToken)
	u.readProbe(u.revision, "--session", u.sessionToken)
}

// writeProbe appends the next revision of the probe node, and returns its session token.
func (u *upgrade) writeProbe() string {
	u.revision++
	event := fmt.Sprintf(`{"put_node": {"id": "probe", "type": "probe", "properties": {"revision": "revision-%d"}}}`, u.revision)
	return u.runReleasedCommand(event, "", "append").SessionToken
}

// readProbe requires the probe node to have expectedRevision, and returns the lease token.
func (u *upgrade) readProbe(expectedRevision int, flags ...string) string {
	arguments := append([]string{"read", "probe", "--omit-features", "--walk", "has_contract"}, flags...)
	return u.runReleasedCommand("", fmt.Sprintf(`"revision-%d"`, expectedRevision), arguments...).LeaseToken
}

type tokens struct {
	SessionToken string `json:"session_token"`
	LeaseToken   string `json:"lease_token"`
}

func (u *upgrade) runReleasedCommand(input, expectedText string, arguments ...string) (result tokens) {
	output := clustertest.RunCommand(u.t, u.releasedBinary, u.step.Supervisor, input, append(arguments, "--json")...)
	require.Contains(u.t, output, expectedText)
	require.NoError(u.t, json.Unmarshal([]byte(output), &result))
	require.NotEmpty(u.t, result.SessionToken+result.LeaseToken)
	return result
}

func (u *upgrade) readLog(name string) string {
	content, err := os.ReadFile(u.step.Supervisor.GetLogPath(name))
	require.NoError(u.t, err)
	return string(content)
}

func (u *upgrade) waitForPublication() {
	acknowledged, _ := u.step.GetGenerations()
	u.waitUntil("publication continues", func() bool {
		_, published := u.step.GetGenerations()
		return published > acknowledged+10
	})
}

func (u *upgrade) waitForLeader(description string, isExpected func(*genpinv1.CoordinatorStatus) bool) {
	u.waitUntil(description, func() bool {
		status, _ := u.step.Client.GetStatus(u.ctx)
		return slices.ContainsFunc(status.GetCoordinators(), isExpected)
	})
}

func (u *upgrade) waitUntil(description string, isSatisfied func() bool) {
	for !isSatisfied() {
		require.NoError(u.t, wait.Sleep(u.ctx, pollInterval), "wait until %s", description)
	}
}
