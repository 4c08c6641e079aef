package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/row"
	"github.com/bilmora/genpin/test/simulation"
)

// schemaTest keeps one row, that of the entity "ann" in the group "account".
type schemaTest struct{ rollbackTest }

func runSchemaTest(t *testing.T, scenario func(schemaTest)) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) { scenario(schemaTest{r}) })
}

func newColumnAddition(group, name string) *genpinv1.Schema {
	columns := []*genpinv1.Column{{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_STRING}}
	return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: group, Columns: columns}}}
}

// newRowEvent gives each column its own name as its value.
func newRowEvent(group string, columnNames ...string) *genpinv1.Event {
	values := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for _, name := range columnNames {
		values.Fields[name] = structpb.NewStringValue(name)
	}
	put := &genpinv1.PutFeatures{EntityId: "ann", Group: group, Values: values}
	return &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}}
}

// saveRow adds the columns and writes them. It does not wait for publication.
func (s schemaTest) saveRow(group string, columnNames ...string) {
	s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		for _, name := range columnNames {
			if _, err := s.Client.ExtendSchema(ctx, newColumnAddition(group, name)); err != nil {
				return err
			}
		}
		_, err := s.Client.Append(ctx, newRowEvent(group, columnNames...))
		return err
	})
}

// publishRow is saveRow, and returns a lease on the row.
func (s schemaTest) publishRow(columnNames ...string) string {
	s.saveRow("account", columnNames...)
	return s.writeValue(time.Now().String()).LeaseToken
}

// requireRow requires that the entity has only its row in "account", with exactly columnNames, both named and packed.
func (s schemaTest) requireRow(leaseToken string, columnNames ...string) {
	s.T.Helper()
	expected := newRowEvent("account", columnNames...).GetPutFeatures().Values.AsMap()
	for _, isPacked := range []bool{false, true} {
		request := &genpinv1.GetContextRequest{
			Features: &genpinv1.FeatureQuery{EntityId: "ann", Packed: isPacked}, LeaseToken: leaseToken,
		}
		var response *genpinv1.GetContextResponse
		s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
			response, err = s.Client.GetContext(ctx, request)
			return err
		})
		require.Len(s.T, response.Features, 1)
		values := response.Features[0].Values.AsMap()
		if isPacked {
			columns, cells, err := s.Client.DecodeFeatures(s.T.Context(), response.Features[0])
			require.NoError(s.T, err)
			for index, cell := range cells {
				if cell.State != row.Missing {
					values[columns[index].Name] = cell.String
				}
			}
		}
		require.Equal(s.T, expected, values, "packed is %v", isPacked)
	}
}

func (s schemaTest) readGroup(name, leaseToken string) error {
	query := &genpinv1.FeatureQuery{EntityId: "ann", Groups: []string{name}}
	_, err := s.Client.GetContext(s.T.Context(), &genpinv1.GetContextRequest{Features: query, LeaseToken: leaseToken})
	return err
}

func TestGroupIsReadableWhenExtendSchemaReturns(t *testing.T) {
	runSchemaTest(t, func(s schemaTest) {
		leaseToken := s.publishRow("plan")
		s.Pause("document")
		extended := make(chan error)
		go func() {
			_, err := s.Client.ExtendSchema(s.T.Context(), newColumnAddition("usage", "minutes"))
			extended <- err
		}()
		select {
		case err := <-extended:
			s.T.Fatalf("ExtendSchema has returned %v before the publication of its change", err)
		case <-time.After(500 * time.Millisecond):
		}
		s.Resume("document")
		require.NoError(s.T, <-extended)
		require.NoError(s.T, s.readGroup("usage", ""))
		require.Equal(s.T, apierror.InvalidArgument, apierror.GetReason(s.readGroup("usage", leaseToken)))
	})
}

// The replicas restart alone, with an unpublished change in a later epoch, and so does the gateway.
func TestReplicasSupplyThePublishedSchemaWithoutTheOutbox(t *testing.T) {
	runSchemaTest(t, func(s schemaTest) {
		leaseToken := s.publishRow("plan")
		s.Kill("document", "outbox")
		s.Start("outbox")
		s.saveRow("account", "plan", "unpublished")
		time.Sleep(time.Second)
		s.Kill("outbox", "feature", "graph", "gateway")
		s.Start("feature", "graph", "gateway")
		s.requireRow("", "plan")
		published, err := s.Client.GetSchema(s.T.Context())
		require.NoError(s.T, err)
		require.Len(s.T, published.FeatureGroups[0].Columns, 1)

		s.Kill("coordinator", "feature", "graph", "gateway")
		s.Start("feature", "graph", "gateway")
		s.requireRow(leaseToken, "plan")
	})
}

func TestReplicasSupplyTheSchemaWhileTheOutboxIsOnOldDisks(t *testing.T) {
	runSchemaTest(t, func(s schemaTest) {
		s.publishRow("plan")
		oldImages := s.copyImages()
		leaseToken := s.publishRow("plan", "region")
		s.Kill("document")
		s.saveRow("account", "unpublished")
		time.Sleep(time.Second)
		s.installDisks(oldImages, "outbox")
		s.Kill("gateway")
		s.Start("outbox", "gateway")
		time.Sleep(3 * time.Second)
		s.requireRow(leaseToken, "plan", "region")
	})
}

// The gateways and the client keep running. The backup location is rolled back too, so both branches have one epoch number.
func TestCachedSchemasNameNoValueOfAnotherBranch(t *testing.T) {
	runSchemaTest(t, func(s schemaTest) {
		s.publishRow("plan")
		shared := s.copyImages()
		for _, name := range []string{"first", "second", "third"} {
			s.requireRow(s.publishRow("plan", name), "plan", name)
			s.rollBackEverything(shared)
			s.Start(nodesWithDisks...)
		}
	})
}

func TestDroppedValuesAreHiddenFromLaterGenerations(t *testing.T) {
	runSchemaTest(t, func(s schemaTest) {
		beforeDrop := s.publishRow("plan", "secret", "region")
		s.saveRow("usage", "minutes")
		s.saveRow("marked", "count")
		identity := &genpinv1.Item{Id: "ann", Group: "marked"}
		mark := &genpinv1.MarkInvalid{Store: genpinv1.Store_STORE_FEATURE, Item: identity, Cause: "not a number"}
		_, err := s.Client.Append(s.T.Context(), &genpinv1.Event{Change: &genpinv1.Event_MarkInvalid{MarkInvalid: mark}})
		require.NoError(s.T, err)
		beforeGroupDrop := s.writeValue("marked").LeaseToken
		require.ErrorContains(s.T, s.readGroup("marked", ""), "not a number")

		for range 2 {
			s.WaitForOutput("schema drop-column account secret", "", "dropped at generation")
			s.WaitForOutput("schema drop-group usage marked", "", "dropped at generation")
		}
		for range 2 {
			s.requireRow("", "plan", "region")
			s.requireRow(beforeDrop, "plan", "secret", "region")
			require.ErrorContains(s.T, s.readGroup("usage", ""), "was dropped at generation")
			require.NoError(s.T, s.readGroup("usage", beforeGroupDrop))
			s.CutPower("all")
			s.Start("all")
			s.WaitUntilServing("all")
		}

		_, err = s.Client.Append(s.T.Context(), newRowEvent("account", "secret"))
		require.ErrorContains(s.T, err, "was dropped at generation")
		_, err = s.Client.ExtendSchema(s.T.Context(), newColumnAddition("account", "secret"))
		require.ErrorContains(s.T, err, "was dropped at generation")
		s.requireRow(s.publishRow("plan", "added"), "plan", "added")
	})
}

func TestInvalidItemsOfADroppedGroupCanBeDeleted(t *testing.T) {
	runSchemaTest(t, func(s schemaTest) {
		for _, group := range []string{"dropped", "kept"} {
			s.saveRow(group, "count")
			item := &genpinv1.Item{Id: "ann", Group: group}
			mark := &genpinv1.MarkInvalid{Store: genpinv1.Store_STORE_FEATURE, Item: item, Cause: "not a number"}
			_, err := s.Client.Append(s.T.Context(), &genpinv1.Event{Change: &genpinv1.Event_MarkInvalid{MarkInvalid: mark}})
			require.NoError(s.T, err)
		}
		s.WaitForOutput("schema drop-group dropped", "", "dropped at generation")
		s.WaitForOutput("status", "", "2 in the feature store")
		output, err := s.RunCommand("invalid --delete-dropped", "")
		require.NoError(s.T, err)
		require.Contains(s.T, output, "ann kept")
		require.NotContains(s.T, output, "ann dropped")
		s.WaitForOutput("status", "", "1 in the feature store")
	})
}
