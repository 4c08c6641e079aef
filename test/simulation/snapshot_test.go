package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/tablefile"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/simulation"
)

const stateRequest = `{"features": {"entity_id": "ann"}, "lease_token": %q}`

func (e entityTest) setState(value string) {
	e.appendEvents(fmt.Sprintf(`{"put_features": {"entity_id": "ann", "group": "state", "values": {"of": %q}}}`, value))
}

// outlastLeases writes until the floor would have passed every earlier generation.
func (e entityTest) outlastLeases() {
	e.setState("later")
	time.Sleep(e.Config.GetRetentionWindow() + time.Second)
	e.setState("last")
}

func (e entityTest) waitForLeaseExpiry(leaseToken string) {
	e.T.Helper()
	e.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		if _, err := e.read(stateRequest, leaseToken); apierror.GetReason(err) != apierror.LeaseExpired {
			return errors.Join(errors.New("the lease has not expired"), err)
		}
		return nil
	})
}

func TestSnapshotOutlastsItsLeaseAndTheCoordinators(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		ctx := e.T.Context()
		short, err := e.Client.CreateSnapshot(ctx, "short", "", 3*e.Config.GetRetentionWindow())
		require.NoError(e.T, err)
		e.setState("pinned")
		e.WaitForOutput("snapshot create campaign --ttl 1h", "", "lease token")
		e.outlastLeases()
		e.requireRead(stateRequest, short.LeaseToken)
		e.waitForLeaseExpiry(short.LeaseToken)
		for _, nodes := range []string{"coordinator-0", "coordinator-1", "all"} {
			e.CutPower(nodes)
			e.Start(nodes)
			e.WaitUntilServing("all")
		}
		e.outlastLeases()
		e.WaitForOutput("read ann --snapshot campaign", "", "pinned")

		_, err = e.RunCommand("read ann --snapshot short", "")
		require.ErrorContains(e.T, err, `no snapshot is named "short"`)
		_, err = e.Client.CreateSnapshot(ctx, "late", short.LeaseToken, time.Hour)
		require.Equal(e.T, apierror.LeaseExpired, apierror.GetReason(err), err)
		_, err = e.Client.CreateSnapshot(ctx, "campaign", "", time.Hour)
		require.ErrorContains(e.T, err, "delete it first")
		campaign, err := e.Client.FindSnapshot(ctx, "campaign")
		require.NoError(e.T, err)
		_, err = e.Client.CreateSnapshot(ctx, "copy", campaign.LeaseToken, 6*time.Hour)
		require.ErrorContains(e.T, err, "a quarter of erasure_deadline")

		require.NoError(e.T, e.Client.DeleteSnapshot(ctx, "campaign"))
		e.waitForLeaseExpiry(campaign.LeaseToken)
	})
}

func TestSnapshotFailsBeforeItStopsPublication(t *testing.T) {
	t.Parallel()
	const budgetBytes = 1 << 20
	options := simulation.Options{Configure: func(config *cluster.Config) { config.Stores.Feature.HistoryBudget = budgetBytes }}
	simulation.Run(t, options, func(c *simulation.Cluster) {
		e := entityTest{c}
		c.WaitForOutput("schema extend -", `{"feature_groups": [{"name": "state", "columns": [{"name": "of", "type": "COLUMN_TYPE_STRING"}]}]}`, "state")
		e.setState("pinned")
		snapshot, err := c.Client.CreateSnapshot(c.T.Context(), "campaign", "", time.Hour)
		require.NoError(c.T, err)
		// The leases alone need a third of the budget, and the snapshot would need all of it.
		const writesPerWindow = 20
		for range 4 * writesPerWindow {
			startTime := time.Now()
			e.setState(strings.Repeat("x", budgetBytes/3/writesPerWindow))
			require.Less(c.T, time.Since(startTime), 100*time.Millisecond, "publication has waited")
			time.Sleep(c.Config.GetRetentionWindow() / writesPerWindow)
		}
		_, err = e.read(stateRequest, snapshot.LeaseToken)
		require.Equal(c.T, apierror.LeaseExpired, apierror.GetReason(err), err)
		_, err = c.RunCommand("export "+filepath.Join(c.Platform.Directory, "export")+" --snapshot campaign", "")
		require.ErrorContains(c.T, err, "of history, and snapshots may take it to 768 KiB")
		_, err = c.Client.CreateSnapshot(c.T.Context(), "refused", "", time.Hour)
		require.Equal(c.T, apierror.LimitExceeded, apierror.GetReason(err), err)
		_, err = c.Client.CreateSnapshot(c.T.Context(), "short", "", c.Config.GetRetentionWindow())
		require.NoError(c.T, err)
	})
}

// readTable returns each row of a directory as its "column=value" pairs that are not NULL.
func (e entityTest) readTable(directory string) (rows []string) {
	input, err := tablefile.ListInput(e.T.Context(), []string{directory})
	require.NoError(e.T, err)
	table, err := input.Inspect(e.T.Context(), func(int) {})
	require.NoError(e.T, err)
	columns := table.ListColumns()
	require.NoError(e.T, table.ReadBatches(e.T.Context(), func(batch *tablefile.Batch) error {
		for rowIndex := range batch.CountRows() {
			var row tablefile.Row
			require.NoError(e.T, batch.ConvertRow(rowIndex, &row))
			var pairs []string
			for index, value := range row.Values {
				if value.State != mapping.Null {
					pairs = append(pairs, columns[index].Name+"="+string(value.Text))
				}
			}
			rows = append(rows, strings.Join(pairs, " "))
		}
		return nil
	}))
	return rows
}

func TestExportHasExactlyTheSnapshot(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.declareReversible()
		e.waitForReverseEdges()
		e.WaitForOutput("schema extend -", `{"vectors": [{"name": "large", "dimension": 2, "metric": "METRIC_COSINE"}], "feature_groups": [
			{"name": "../a b", "columns": [{"name": "entity_id", "type": "COLUMN_TYPE_INT64"}, {"name": "old", "type": "COLUMN_TYPE_BOOL"}]},
			{"name": "dropped"}]}`, "large")
		e.appendEvents(`{"put_features": {"entity_id": "ann", "group": "../a b", "values": {"entity_id": -7, "old": true}}}`,
			`{"put_features": {"entity_id": "ann", "group": "dropped"}}`, `{"delete_node": {"id": "bob"}}`,
			`{"put_own_document": {"owner_id": "ann", "document": {"id": "call", "text": "hi", "properties": {"n": 1}}}}`,
			`{"put_vector": {"id": "manual", "name": "large", "vector": [1, 2], "text": ""}}`,
			`{"mark_invalid": {"store": "STORE_GRAPH", "item": {"id": "ann-1", "node_type": "entity"}, "cause": "NaN"}}`)
		e.WaitForOutput("schema drop-group dropped", "", "version")
		_, err := e.Client.DropFromSchema(e.T.Context(), &genpinv1.DropFromSchemaRequest{Columns: []*genpinv1.ColumnReference{{Group: "../a b", Name: "old"}}})
		require.NoError(e.T, err)
		e.requireGroupRows(newGroupRows("first", 1, 2), e.endReplacement(e.stageReplacement("first", newGroupRows("first", 1, 2)), false))
		second := e.stageReplacement("second", newGroupRows("second", 2, 3))
		e.WaitForOutput("snapshot create campaign", "", "lease token")

		e.endReplacement(second, false)
		e.WaitForOutput("schema drop-vector large", "", "version")
		e.appendEvents(append(formatEntityEvents("later"), `{"retract_document": {"id": "manual"}}`, formatEdgeEvent("delete_edge", "ann", "ann-0"))...)
		e.outlastLeases()
		e.Kill("outbox-0", "graph-0-0")
		directory := filepath.Join(e.Platform.Directory, "export")
		_, err = e.RunCommand("export --snapshot campaign "+directory, "")
		require.NoError(e.T, err)
		expectedRows := map[string][]string{
			"features/state":        {"entity_id=1 of=first", "entity_id=2 of=first"},
			"features/%2E.%2Fa%20b": {"_entity_id=ann entity_id=-7"},
			"nodes":                 {`id=ann properties={"model":"x"} type=entity`, `id=ann-0 properties={"model":"x"} type=entity`},
			"edges":                 {"properties={} source_id=ann target_id=ann-0 type=owns", "properties={} source_id=ann target_id=ann-1 type=owns"},
			"keys":                  {"entity_id=ann name=phone value=555"},
			"documents":             {`id=manual labels=["model=x"] properties={} text= vector=[1]`, `id=call labels=[] owner_id=ann properties={"n":1} text=hi`},
			"vectors/large":         {"id=manual text_sha256=e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855 vector=[1,2]"},
			"invalid":               {`cause=NaN column= item=node "ann-1" row= store=graph`},
		}
		for table, expected := range expectedRows {
			require.ElementsMatch(e.T, expected, e.readTable(filepath.Join(directory, table)), table)
		}
		require.NoDirExists(e.T, filepath.Join(directory, "features/dropped"))
		_, err = e.RunCommand("export "+directory, "")
		require.ErrorContains(e.T, err, "expected a new or empty directory")

		_, err = e.RunCommand("export "+directory+"-newest", "")
		require.NoError(e.T, err)
		require.Contains(e.T, e.readTable(directory+"-newest/features/state"), "entity_id=3 of=second")
		require.NoDirExists(e.T, directory+"-newest/vectors")
		list, err := e.Client.ListSnapshots(e.T.Context())
		require.NoError(e.T, err)
		require.Len(e.T, list.Snapshots, 1, "an export deletes its own snapshot")
	})
}

// K1431
func TestExportWorksUnderTheShortestErasureDeadline(t *testing.T) {
	t.Parallel()
	configure := func(config *cluster.Config) {
		audit.SetLeaseTTL(config, 3*time.Second)
		config.ErasureDeadline = 8 * config.GetRetentionWindow()
	}
	simulation.Run(t, simulation.Options{Configure: configure}, func(c *simulation.Cluster) {
		require.Less(c.T, c.Config.ErasureDeadline, 4*time.Minute)
		e := entityTest{c}
		e.appendEvents(`{"put_node": {"id": "ann", "type": "entity"}}`)
		directory := filepath.Join(c.Platform.Directory, "export")
		_, err := c.RunCommand("export "+directory, "")
		require.NoError(c.T, err)
		require.Len(c.T, e.readTable(filepath.Join(directory, "nodes")), 1)
	})
}

// K1412
func TestExportAndListingFailWhileAShardIsDown(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.Kill(e.ListNodes("graph")...)
		_, err := e.RunCommand("export "+filepath.Join(e.Platform.Directory, "export"), "")
		require.ErrorContains(e.T, err, "graph")
		list, err := e.Client.ListSnapshots(e.T.Context())
		require.NoError(e.T, err)
		require.Empty(e.T, list.Snapshots)

		ctx, cancel := context.WithCancel(e.T.Context())
		defer time.AfterFunc(simulation.RecoveryTimeout, cancel).Stop()
		err = e.Client.ListItems(ctx, genpinv1.Store_STORE_GRAPH, 1, func(*genpinv1.Item) error { return nil })
		require.NoError(e.T, ctx.Err())
		require.ErrorContains(e.T, err, "graph")
	})
}
