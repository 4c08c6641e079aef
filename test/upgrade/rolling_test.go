package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/testlog"
)

// lastNodeName is upgraded after all other nodes.
const lastNodeName = "graph-1-1"

// upgrade is the operator of one cluster.
type upgrade struct {
	t       *testing.T
	ctx     context.Context
	step    *bench.Step
	release release
	// formatVersion is that of release.
	formatVersion uint32
	applications  []*application
	// leaseToken and sessionToken were issued by the release, when the probe node had revision 1.
	leaseToken, sessionToken string
	revision                 int
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Run(format3ReleaseCommit, func(t *testing.T) { testRollingUpgrade(t, format3ReleaseCommit, format.V3) })
	t.Run(format4ReleaseCommit, func(t *testing.T) { testRollingUpgrade(t, format4ReleaseCommit, format.V4) })
}

func testRollingUpgrade(t *testing.T, commit string, formatVersion uint32) {
	previous := buildRelease(t, commit)
	applicationCommands := newApplicationCommands(t, previous)
	directory := t.TempDir()
	installedBinary := filepath.Join(directory, "genpin")
	installBinary(t, installedBinary, previous.binary)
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
		u := &upgrade{t: t, ctx: ctx, step: step, release: previous, formatVersion: formatVersion}
		u.sessionToken = u.writeProbe()
		u.leaseToken = u.readProbe(1, "--session", u.sessionToken)
		for name, command := range applicationCommands {
			u.applications = append(u.applications, startApplication(t, name, command, step.Supervisor.Config))
		}
		u.checkReleasedClients()
		waitUntil(t, "the release has written a checkpoint", func() bool { return strings.Contains(u.readLog("graph-0-0"), "wrote checkpoint") })

		installBinary(t, installedBinary, clustertest.GetBinary(t))
		u.upgradeNodes()
		u.checkDowngradeWithEmptyDirectory(installedBinary)
		u.checkUpgradeWaitsForLastNode()
		u.upgradeNode(step.Supervisor.Config.FindNode(lastNodeName))
		waitForFormatVersion(t, step.Supervisor, format.Current)
		u.checkNewFeatures()
		u.checkReleasedClients()
		u.checkColdStart()
		u.moveToHosts()
		u.checkDowngradeIsRefused()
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
	nodes := u.step.Supervisor.Config.ListNodes()
	for index, spec := range nodes {
		if spec.Name != lastNodeName {
			u.upgradeNode(spec)
		}
		if index == 0 && u.formatVersion < format.V4 {
			u.checkEarlyUseIsRefused(spec)
		}
		isRoleMixed := index == 0 || nodes[index-1].Role != spec.Role
		isRoleUpgraded := index == len(nodes)-1 || nodes[index+1].Role != spec.Role
		if isRoleMixed || isRoleUpgraded {
			u.checkReleasedClients()
		}
	}
}

func (u *upgrade) upgradeNode(spec *cluster.Node) {
	processes := u.step.Supervisor
	logLength := len(u.readLog(spec.Name))
	require.NoError(u.t, processes.Stop(spec.Name))
	u.startNode(spec)
	if spec.Role == cluster.RoleStore {
		log := u.readLog(spec.Name)[logLength:]
		require.Regexp(u.t, `msg="loaded data".* generation=[1-9]`, log, "the stored data must open")
		require.NotContains(u.t, log, "corrupt")
	}
}

// startNode returns once the cluster can spare the node's peers.
func (u *upgrade) startNode(spec *cluster.Node) {
	require.NoError(u.t, u.step.Supervisor.Start(spec.Name))
	require.NoError(u.t, u.step.Supervisor.WaitUntilServing(u.ctx, spec.Name))
	u.waitForPublication()
	if spec.Role != cluster.RoleStore {
		return
	}
	u.waitForLeader(spec.Name+" is in sync", func(leader *genpinv1.CoordinatorStatus) bool {
		return slices.ContainsFunc(leader.Replicas, func(replica *genpinv1.ReplicaStatus) bool {
			return replica.IsConnected && replica.IsInSync && replica.Report.Identity.Node == spec.Name
		})
	})
}

// checkDowngradeWithEmptyDirectory takes one node of each role with a directory back to the release, which must rebuild
// it from upgraded peers. It then upgrades that node again.
func (u *upgrade) checkDowngradeWithEmptyDirectory(installedBinary string) {
	processes := u.step.Supervisor
	for _, name := range []string{"outbox-0", "coordinator-0", "document-0-0"} {
		spec := processes.Config.FindNode(name)
		require.NoError(u.t, processes.Stop(name))
		require.NoError(u.t, os.RemoveAll(processes.GetDataDirectory(name)))
		installBinary(u.t, installedBinary, u.release.binary)
		u.startNode(spec)
		installBinary(u.t, installedBinary, clustertest.GetBinary(u.t))
		u.upgradeNode(spec)
	}
}

// checkUpgradeWaitsForLastNode checks that the last node blocks the raise while it runs, and while it is down.
func (u *upgrade) checkUpgradeWaitsForLastNode() {
	waitForBlocker := func(cause string) {
		waitUntil(u.t, "status names only "+lastNodeName, func() bool {
			status := getStatusText(u.t, u.step.Supervisor)
			require.Regexp(u.t, fmt.Sprintf(`format version +%d; %d once every node is upgraded`, u.formatVersion, format.Current), status)
			return strings.Count(status, "upgrade waits for") == 1 && strings.Contains(status, lastNodeName+": "+cause)
		})
	}
	waitForBlocker("runs an earlier release")
	require.NoError(u.t, u.step.Supervisor.Stop(lastNodeName))
	waitForBlocker("does not answer")
	if u.formatVersion >= format.V4 {
		return
	}
	require.Equal(u.t, apierror.UpgradeIncomplete, apierror.GetReason(u.declareEdgeTypes()))
	_, err := u.step.Client.DropFromSchema(u.ctx, &genpinv1.DropFromSchemaRequest{FeatureGroups: []string{"go_application"}})
	require.Equal(u.t, apierror.UpgradeIncomplete, apierror.GetReason(err))
}

// declareEdgeTypes uses a feature of format version 4.
func (u *upgrade) declareEdgeTypes() error {
	addition := &genpinv1.Schema{}
	for _, name := range []string{source.ContractEdgeType, source.DeviceEdgeType} {
		addition.EdgeTypes = append(addition.EdgeTypes, &genpinv1.EdgeTypeSchema{Name: name})
	}
	_, err := u.step.Client.ExtendSchema(u.ctx, addition)
	return err
}

// checkNewFeatures checks a declaration, which does not affect the lease that the release has issued.
func (u *upgrade) checkNewFeatures() {
	require.NoError(u.t, u.declareEdgeTypes())
	u.waitForLeader("the epoch of the raise is published", func(leader *genpinv1.CoordinatorStatus) bool {
		// Only the raise from version 3 begins an epoch.
		publication := leader.GetPublication()
		return publication.GetFormatVersion() == format.Current &&
			lineage.GetEpoch(publication.PublishedGeneration) == uint64(format.V4-u.formatVersion)
	})
	request := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "probe", EdgeTypes: []string{"undeclared"}}}
	waitUntil(u.t, "an undeclared edge type is refused", func() bool {
		_, err := u.step.Client.GetContext(u.ctx, request)
		return apierror.GetReason(err) == apierror.InvalidArgument
	})
	request.LeaseToken = u.leaseToken
	_, err := u.step.Client.GetContext(u.ctx, request)
	require.NoError(u.t, err)
}

// checkColdStart kills all nodes. The tokens that the release has issued stay valid. A gateway without stores rightly
// fails its reads, so the gateways are down for longest, and the clients retry.
func (u *upgrade) checkColdStart() {
	processes := u.step.Supervisor
	killAll(u.t, processes)
	var names []string
	for _, spec := range processes.Config.ListNodes() {
		if spec.Role != cluster.RoleGateway {
			require.NoError(u.t, processes.Start(spec.Name))
			names = append(names, spec.Name)
		}
	}
	require.NoError(u.t, processes.WaitUntilServing(u.ctx, names...))
	require.NoError(u.t, processes.StartAll())
	require.NoError(u.t, processes.WaitUntilServing(u.ctx))
	u.waitForPublication()
	waitForFormatVersion(u.t, processes, format.Current)
	u.checkReleasedClients()
}

func getStatusText(t *testing.T, processes *supervisor.Supervisor) string {
	return clustertest.RunCommand(t, clustertest.GetBinary(t), processes, "", "status")
}

func waitForFormatVersion(t *testing.T, processes *supervisor.Supervisor, version uint32) {
	expected := regexp.MustCompile(fmt.Sprintf(`format version +%d\n`, version))
	waitUntil(t, "status matches "+expected.String(), func() bool { return expected.MatchString(getStatusText(t, processes)) })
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
	u.checkReleasedClients()
	require.Regexp(u.t, `graph-a +graph +0-1 .*\ngraph-b +graph +0-1 `, getStatusText(u.t, processes))
}

// checkDowngradeIsRefused runs the release on upgraded Raft logs and segments, which it would misread.
func (u *upgrade) checkDowngradeIsRefused() {
	processes := u.step.Supervisor
	versionByName := map[string]string{"outbox-0": "2", "coordinator-0": "3"}
	if u.formatVersion == format.V4 {
		versionByName = map[string]string{"outbox-0": "4", "coordinator-0": "4", "feature-0-0": "4"}
	}
	for name, version := range versionByName {
		isRunning := processes.GetPID(name) != 0
		if isRunning {
			require.NoError(u.t, processes.Stop(name))
		}
		ctx, cancel := context.WithTimeout(u.ctx, time.Minute)
		output, err := exec.CommandContext(ctx, u.release.binary, string(processes.Config.FindNode(name).Role), "--config", processes.GetConfigPath(), "--name", name).CombinedOutput()
		cancel()
		require.Error(u.t, err)
		require.Contains(u.t, string(output), fmt.Sprintf(`format_version is "5" on disk, expected %q`, version))
		if isRunning {
			require.NoError(u.t, processes.Start(name))
			require.NoError(u.t, processes.WaitUntilServing(u.ctx, name))
			u.waitForPublication()
		}
	}
}

// checkReleasedClients uses the release's libraries and command line, with the tokens that the release's servers issued.
func (u *upgrade) checkReleasedClients() {
	for _, running := range u.applications {
		running.checkNextRevision(u.t)
	}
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

func (u *upgrade) runReleasedCommand(input, expectedText string, arguments ...string) tokens {
	output := clustertest.RunCommand(u.t, u.release.binary, u.step.Supervisor, input, append(arguments, "--json")...)
	require.Contains(u.t, output, expectedText)
	return decodeTokens(u.t, output)
}

func decodeTokens(t *testing.T, output string) (result tokens) {
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.NotEmpty(t, result.SessionToken+result.LeaseToken)
	return result
}

func (u *upgrade) readLog(name string) string { return readLog(u.t, u.step.Supervisor, name) }

func (u *upgrade) waitForPublication() {
	acknowledged, _ := u.step.GetGenerations()
	waitUntil(u.t, "publication continues", func() bool {
		_, published := u.step.GetGenerations()
		return published > acknowledged+10
	})
}

func (u *upgrade) waitForLeader(description string, isExpected func(*genpinv1.CoordinatorStatus) bool) {
	waitUntil(u.t, description, func() bool {
		status, _ := u.step.Client.GetStatus(u.ctx)
		return slices.ContainsFunc(status.GetCoordinators(), isExpected)
	})
}
