package capture_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

const (
	phonesSQL = `CREATE TABLE phones (name text PRIMARY KEY, owner int, price float8, manual text, embedding real[]);
		ALTER TABLE phones REPLICA IDENTITY FULL; INSERT INTO phones VALUES ('good', 1, 1, 'text', '{1}');`
	phonesMapping = scoresMapping + `  nodes: [{type: customer, id: 'c-{id}'}]
- table: phones
  features: [{group: phone, id: 'p-{name}', columns: [price]}]
  nodes: [{type: phone, id: 'p-{name}', properties: [price]}]
  edges: [{type: owns, source: 'c-{owner}', target: 'p-{name}'}]
  documents: [{id: 'p-{name}', text: manual, vector: embedding, dimension: 1}]
`
	// One row for each kind of fault. Customer 1 owns only rows whose node and edge are valid.
	invalidPhonesSQL = `INSERT INTO scores VALUES (2, 2), (3, 3); INSERT INTO phones VALUES
		('zero', 1, 1, 'text', '{0}'), ('wide', 1, 1, 'text', '{1, 2}'), ('large', 1, 1, repeat('x', 3000000), '{1}'),
		('nan', 2, 'NaN', 'text', '{1}'), (repeat('x', 2000), 3, 1, 'text', '{1}');`
)

// listMarks returns the store and the column of every mark, sorted.
func (f *fixture) listMarks() (marks []string) {
	f.t.Helper()
	generation := f.read(&genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "unused"}}).Generation
	for store := genpinv1.Store_STORE_FEATURE; store <= genpinv1.Store_STORE_DOCUMENT; store++ {
		require.NoError(f.t, f.client.ListInvalidItems(f.t.Context(), store, generation, func(mark *genpinv1.MarkInvalid) error {
			marks = append(marks, fmt.Sprint(apierror.GetStoreName(store), " ", mark.Column))
			return nil
		}))
	}
	slices.Sort(marks)
	return marks
}

func (f *fixture) requireInvalidItem(request *genpinv1.GetContextRequest, rowPart, column string) {
	f.t.Helper()
	_, err := f.client.GetContext(f.t.Context(), request)
	require.Equal(f.t, apierror.InvalidItem, apierror.GetReason(err), err)
	assert.Contains(f.t, apierror.FromError(err).Metadata[apierror.KeyRow], rowPart)
	assert.Equal(f.t, column, apierror.FromError(err).Metadata[apierror.KeyColumn])
}

// requireInvalidPhones checks the state that invalidPhonesSQL leaves.
func (f *fixture) requireInvalidPhones() {
	f.t.Helper()
	expectedMarks := "document manual, document name, feature name, feature price, graph name, graph name, graph price"
	require.Equal(f.t, expectedMarks, strings.Join(f.listMarks(), ", "))
	newWalk := func(id string) *genpinv1.GetContextRequest {
		return &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: id, EdgeTypes: []string{"owns"}}}
	}
	f.requireInvalidItem(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "p-nan"}}, `public.phones (name="nan")`, "price")
	f.requireInvalidItem(newWalk("c-2"), `public.phones (name="nan")`, "price")
	f.requireInvalidItem(newWalk("c-3"), `public.phones (owner="3", name="xxx`, "name")
	assert.Equal(f.t, []string{"p-good", "p-large", "p-wide", "p-zero"}, listTargets(f.readWalk("c-1", "owns")))
	assert.Equal(f.t, newScore(3.0), f.readFeatures("c-3"))
	assert.Equal(f.t, []string{"p-good", "p-nan"}, f.listDocumentIDs())
	assert.EqualValues(f.t, 2, f.read(&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: []float32{1}}}).InvalidDocumentCount)
}

func TestInvalidRowsDoNotStopCapture(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+phonesSQL)
	c := f.startCapture(phonesMapping)
	c.waitForSource()
	copyCount := f.countCopies()
	f.executeSQL(invalidPhonesSQL)
	c.waitForSource()
	f.requireInvalidPhones()

	f.executeSQL(`UPDATE phones SET price = 2, manual = 'short', embedding = '{1}', name = left(name, 5) WHERE name <> 'wide'`,
		`DELETE FROM phones WHERE name = 'wide'`)
	c.waitForSource()
	assert.Empty(t, f.listMarks())
	assert.Equal(t, []string{"p-xxxxx"}, listTargets(f.readWalk("c-3", "owns")))
	assert.Equal(t, []string{"p-good", "p-large", "p-nan", "p-xxxxx", "p-zero"}, f.listDocumentIDs())
	assert.Equal(t, copyCount, f.countCopies())
	assert.NotContains(t, f.log.String(), "capture has stopped")
}

// A copy deletes only if the stored keys are exactly those that capture has saved, so marks must count as such.
func TestCopiesSaveKeepAndRemoveMarks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+phonesSQL+invalidPhonesSQL)
	c := f.startCapture(phonesMapping)
	c.waitForSource()
	f.requireInvalidPhones()

	f.executeSQL("INSERT INTO phones VALUES (repeat('y', 2000), 1, 1, '', '{1}'), ('infinite', 1, 'Infinity', '', '{0}')")
	c.waitForSource()
	c.stop()
	f.executeSQL(`CREATE TABLE kept AS SELECT * FROM phones WHERE name NOT LIKE 'y%' AND name <> 'infinite';
		TRUNCATE phones; INSERT INTO phones SELECT * FROM kept`)
	c = f.startCapture(phonesMapping)
	c.waitForSource()
	f.requireInvalidPhones()

	c.stop()
	f.startCapture(scoresMapping).waitForSource()
	assert.Empty(t, f.listMarks())
	assert.NotContains(t, f.log.String(), "capture has stopped")
}
