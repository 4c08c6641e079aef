package upgrade

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const (
	// format4CustomerCount is above the number of documents at which an approximate index is built.
	format4CustomerCount = 1500
	format4Schema        = `{
		"feature_groups": [{"name": "account", "columns": [{"name": "plan", "type": "COLUMN_TYPE_STRING"}]}, {"name": "captured"}],
		"documents": {"dimension": 4, "metric": "METRIC_COSINE", "recall": 0.9}}`
	removedGatewayName = "gateway-1"
	sourceCheckpoint   = "position-7"
)

// format4Cluster has what format version 4 has added: increments of the disk engine, a split, an approximate index, a
// followed stream, and a removed member that the cluster file still lists.
type format4Cluster struct {
	*testing.T
	config        *cluster.Config
	installedPath string
	processes     *supervisor.Supervisor
	client        *client.Client
}

// storedAnswers has the answers to the same reads at one time.
type storedAnswers []*genpinv1.GetContextResponse

func TestFormat4OpensWholeFromDirectoriesAndBackups(t *testing.T) {
	t.Parallel()
	c := &format4Cluster{T: t, installedPath: filepath.Join(t.TempDir(), "genpin")}
	installBinary(t, c.installedPath, buildRelease(t, format4ReleaseCommit).binary)
	c.config = nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 2, GraphShardCount: 2})
	c.config.Checkpoint.Interval = time.Second
	for _, kind := range cluster.StoreKinds {
		c.config.GetStore(kind).Engine = cluster.EngineDisk
	}
	location := t.TempDir()
	c.config.BackupURL = "file://" + location
	c.processes = clustertest.Start(t, c.config, supervisor.Options{Binary: c.installedPath})
	c.connectClient()
	expected := c.writeWithRelease()
	killAll(t, c.processes)
	releasedLocation := t.TempDir()
	require.NoError(t, os.CopyFS(releasedLocation, os.DirFS(location)))

	installBinary(t, c.installedPath, clustertest.GetBinary(t))
	c.startNodes()
	waitForFormatVersion(t, c.processes, format.Current)
	c.checkData(expected)
	for _, spec := range c.config.ListNodes() {
		require.NotRegexp(t, "corrupt|restored data", readLog(t, c.processes, spec.Name), spec.Name)
	}

	c.restoreCluster(releasedLocation)
	c.checkData(expected)
}

func (c *format4Cluster) connectClient() {
	connected, err := client.New(client.Options{Gateways: []string{c.config.Gateways[0].Address}})
	require.NoError(c, err)
	c.Cleanup(func() { connected.Close() })
	c.client = connected
}

func (c *format4Cluster) runCommand(input string, arguments ...string) string {
	return clustertest.RunCommand(c, c.installedPath, c.processes, input, arguments...)
}

// writeWithRelease returns once the archive has all that it has written.
func (c *format4Cluster) writeWithRelease() storedAnswers {
	c.runCommand(format4Schema, "schema", "extend", "-")
	random := rand.New(rand.NewPCG(1, 1))
	var events strings.Builder
	for index := range format4CustomerCount {
		fmt.Fprintf(&events, `{"put_features": {"entity_id": "customer-%d", "group": "account", "values": {"plan": "plan-%[1]d"}}}
{"put_node": {"id": "customer-%[1]d", "type": "customer"}}
{"put_node": {"id": "contract-%[1]d", "type": "contract"}}
{"put_edge": {"source_id": "customer-%[1]d", "type": "has_contract", "target_id": "contract-%[1]d"}}
{"put_document": {"id": "document-%[1]d", "text": "text-%[1]d", "vector": [%f, %f, %f, %f]}}
`, index, random.NormFloat64(), random.NormFloat64(), random.NormFloat64(), random.NormFloat64())
	}
	c.runCommand(events.String(), "append")
	c.runCommand("", "shards", "split", "graph")
	c.runCommand("", "member", "remove", removedGatewayName)
	waitUntil(c.T, "the approximate index is active", c.hasActiveIndex)

	producer, err := c.client.OpenProducer(c.Context(), "source", client.FollowSource(),
		client.DeclareWriteSet(&genpinv1.WriteSet{FeatureGroups: []string{"captured"}}))
	require.NoError(c, err)
	defer producer.Close()
	put := &genpinv1.Event{}
	require.NoError(c, protojson.Unmarshal([]byte(`{"put_features": {"entity_id": "customer-0", "group": "captured"}}`), put))
	_, err = producer.Append(c.Context(), []*genpinv1.Event{put}, []byte(sourceCheckpoint))
	require.NoError(c, err)

	// Each round deletes another customer's items, until the newest backups include an increment of each store.
	incrementPattern := regexp.MustCompile(`msg="wrote backup".* parent_generation=[1-9]`)
	deletedCount := 0
	waitUntil(c.T, "each store has written an increment", func() bool {
		if deletedCount < 20 {
			c.runCommand(fmt.Sprintf(`{"delete_features": {"entity_id": "customer-%d", "group": "account"}}
{"delete_node": {"id": "contract-%[1]d"}}
{"retract_document": {"id": "document-%[1]d"}}
`, 2*deletedCount), "append")
			deletedCount++
		}
		c.runCommand(`{"put_node": {"id": "other", "type": "other"}}
{"delete_features": {"entity_id": "other", "group": "account"}}
{"retract_document": {"id": "other"}}
`, "append")
		return deletedCount == 20 && !slices.ContainsFunc(cluster.StoreKinds[:], func(kind cluster.StoreKind) bool {
			return !slices.ContainsFunc(c.config.GetStore(kind).Replicas, func(spec *cluster.Node) bool {
				return incrementPattern.MatchString(readLog(c.T, c.processes, spec.Name))
			})
		})
	})
	answers, generation := c.readAnswers(decodeTokens(c.T, c.runCommand(`{"delete_node": {"id": "other"}}`, "append", "--json")).SessionToken)
	waitUntil(c.T, "the archive has every write", func() bool {
		records, err := backup.ReadClusterRecords(c.Context(), c.config.BackupURL, c.config.ClusterID)
		require.NoError(c, err)
		segments, err := backup.ListArchive(c.Context(), c.config, 0, records.ArchivedHistories[0])
		return err == nil && segments.GetEnd() >= generation
	})
	return answers
}

func (c *format4Cluster) hasActiveIndex() bool {
	status, _ := c.client.GetStatus(c.Context())
	return slices.ContainsFunc(status.GetIndexes(), func(index *genpinv1.IndexStatus) bool { return index.Entry.GetActive() != nil })
}

// readAnswers returns the stored parts of reads of kept and deleted items, and the generation of the last read.
func (c *format4Cluster) readAnswers(sessionToken string) (answers storedAnswers, generation uint64) {
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	for index := range 60 {
		id := fmt.Sprint("customer-", index)
		response, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{
			Features:     &genpinv1.FeatureQuery{EntityId: id, Groups: []string{"account"}},
			Walk:         &genpinv1.WalkQuery{StartNodeId: id, EdgeTypes: []string{"has_contract"}},
			Documents:    &genpinv1.DocumentQuery{Vector: []float32{1, float32(index%7 - 3), float32(index%5 - 2), float32(index%3 - 1)}, K: 100, Exact: true},
			SessionToken: sessionToken,
		})
		require.NoError(c, err)
		answers = append(answers, &genpinv1.GetContextResponse{Features: response.Features, Walk: response.Walk, Documents: response.Documents})
		generation = response.Generation
	}
	return answers, generation
}

func (c *format4Cluster) startNodes() {
	var names []string
	for _, spec := range c.config.ListNodes() {
		if spec.Name != removedGatewayName {
			require.NoError(c, c.processes.Start(spec.Name))
			names = append(names, spec.Name)
		}
	}
	require.NoError(c, c.processes.WaitUntilServing(c.Context(), names...))
}

func (c *format4Cluster) checkData(expected storedAnswers) {
	actual, _ := c.readAnswers("")
	require.EqualExportedValues(c, expected, actual)
	require.Regexp(c, `graph +0-3 |graph +2-3 `, c.runCommand("", "status"), "the split has lasted")

	waitUntil(c.T, "the approximate index is active", c.hasActiveIndex)
	approximate, err := c.client.GetContext(c.Context(), &genpinv1.GetContextRequest{
		Documents: &genpinv1.DocumentQuery{Vector: []float32{1, -3, -2, -1}, K: 20},
	})
	require.NoError(c, err)
	require.Len(c, approximate.Documents, 20)
	require.GreaterOrEqual(c, approximate.Documents[19].Score, expected[0].Documents[99].Score)

	stream, err := c.client.GetStream(c.Context(), "source")
	require.NoError(c, err)
	require.Equal(c, sourceCheckpoint, string(stream.SourceCheckpoint))
	require.Equal(c, []string{"captured"}, stream.WriteSet.GetFeatureGroups())
	_, err = c.client.GetContext(c.Context(), &genpinv1.GetContextRequest{
		Features: &genpinv1.FeatureQuery{EntityId: "customer-0", Groups: []string{"captured"}},
	})
	require.Equal(c, apierror.SourceLagging, apierror.GetReason(err), "the source has never reported a marker: %v", err)
}

// restoreCluster replaces the cluster by one that is restored from location.
func (c *format4Cluster) restoreCluster(location string) {
	for _, spec := range c.config.ListNodes() {
		if spec.Name != removedGatewayName {
			require.NoError(c, c.processes.Kill(spec.Name))
		}
		require.NoError(c, os.RemoveAll(c.processes.GetDataDirectory(spec.Name)))
	}
	sourceID := c.config.ClusterID
	c.config.ClusterID = "restored"
	c.config.BackupURL = "file://" + location
	c.processes = clustertest.NewSupervisor(c, c.config, supervisor.Options{Binary: c.installedPath})
	output, err := exec.CommandContext(c.Context(), c.installedPath, "restore", "--config", c.processes.GetConfigPath(), "--from", sourceID).CombinedOutput()
	require.NoError(c, err, "%s", output)
	c.startNodes()
	c.connectClient()
}
