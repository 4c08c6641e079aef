package capture_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

const (
	linesSQL = `CREATE TABLE lines (id int PRIMARY KEY, number text UNIQUE, customer text); ALTER TABLE lines REPLICA IDENTITY FULL;
		INSERT INTO lines VALUES (1, '100', 'ann'), (2, '200', 'bob'), (3, '300', NULL), (4, NULL, 'ann')`
	linesMapping = `tables: [{table: lines, keys: [{name: phone, value: "{number}", entity: "c-{customer}"}]}]`
)

func newPhoneRequest(values ...string) *genpinv1.GetContextRequest {
	query := &genpinv1.FeatureQuery{}
	for _, value := range values {
		query.Entities = append(query.Entities, &genpinv1.EntityReference{Key: &genpinv1.UniqueKey{Name: "phone", Value: value}})
	}
	return &genpinv1.GetContextRequest{Features: query}
}

// requirePhones requires the entities of the numbers 100, 200, 300 and 400.
func (f *fixture) requirePhones(expected ...string) {
	f.t.Helper()
	var entityIDs []string
	for _, key := range f.read(newPhoneRequest("100", "200", "300", "400")).Keys {
		entityIDs = append(entityIDs, key.EntityId)
	}
	require.Equal(f.t, expected, entityIDs)
}

func TestUniqueKeyFollowsItsRowThroughTheSlotAndThroughCopies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, linesSQL)
	c := f.startCapture(linesMapping)
	c.waitForSource()
	f.requirePhones("c-ann", "c-bob", "", "")

	f.executeSQL(`UPDATE lines SET number = NULL WHERE id = 1; UPDATE lines SET number = '100' WHERE id = 2;
		UPDATE lines SET number = '200' WHERE id = 1; UPDATE lines SET customer = 'eve' WHERE id = 3`)
	c.waitForSource()
	f.requirePhones("c-bob", "c-ann", "c-eve", "")

	f.executeSQL(`UPDATE lines SET customer = 'joe' WHERE id = 2; UPDATE lines SET customer = NULL WHERE id = 3`,
		`UPDATE lines SET number = '400', customer = repeat('x', 2000) WHERE id = 4`)
	c.waitForSource()
	_, err := f.client.GetContext(t.Context(), newPhoneRequest("400"))
	require.Equal(t, apierror.InvalidItem, apierror.GetReason(err))

	// The copy keeps 100, changes the entity of 400, which is a mark, and deletes 200.
	f.executeSQL(`TRUNCATE lines; INSERT INTO lines VALUES (7, '100', 'joe'), (8, '400', 'ann'), (9, '300', 'bob')`)
	c.waitForSource()
	f.requirePhones("c-joe", "", "c-bob", "c-ann")
	f.executeSQL(`TRUNCATE lines; INSERT INTO lines VALUES (7, '100', 'ann')`)
	c.waitForSource()
	f.requirePhones("c-ann", "", "", "")
	require.Empty(t, f.listMarks())
	require.NotContains(t, f.log.String(), "capture has stopped")
}

// The entity's column is unique, but two rows could still have one value.
func TestKeyWhoseValueIsNotUniqueIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, linesSQL)
	f.startCapture(`tables: [{table: lines, keys: [{name: name, value: "{customer}", entity: "line-{id}"}]}]`).
		requireFailure(`the columns ["customer"] do not include a primary key or unique constraint`)
}
