package postgres_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/storekit"
)

// The keys have 20 MB, so each of the three statements of the second commit is divided.
func TestLargeCommitTakesSeveralStatements(t *testing.T) {
	t.Parallel()
	const rowCount, keyBytes = 10_000, 1000
	database := postgrestest.Start(t)
	backend, _ := loadBackend(t, database.URL)
	executeSQL(t, database.URL, `
		CREATE TABLE statements (generation bigint);
		CREATE FUNCTION count_statement() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO public.statements SELECT max(generation) FROM inserted; RETURN NULL; END';
		CREATE TRIGGER counter AFTER INSERT ON genpin_graph.versions REFERENCING NEW TABLE AS inserted EXECUTE FUNCTION count_statement()`)
	var puts, deletes []*genpinv1.Mutation
	for index := range rowCount {
		key := fmt.Appendf(nil, "%0*d", keyBytes, index)
		puts = append(puts, &genpinv1.Mutation{Key: key, Subkey: key, Value: []byte("v")})
		deletes = append(deletes, &genpinv1.Mutation{Key: key, Subkey: key, Delete: true})
	}
	commitGeneration(t, backend, 1, puts...)
	commitGeneration(t, backend, 2, deletes...)
	require.Equal(t, storekit.Statistics{HistoryBytes: rowCount * (2*keyBytes + 1)}, backend.GetStatistics())

	var statementCount, versionCount, garbageCount int
	require.NoError(t, connectDatabase(t, database.URL).QueryRow(t.Context(), `
		SELECT (SELECT count(*) FROM statements WHERE generation = 2),
		       (SELECT count(*) FROM genpin_graph.versions), (SELECT count(*) FROM genpin_graph.garbage)`,
	).Scan(&statementCount, &versionCount, &garbageCount))
	require.Equal(t, []int{2, 2 * rowCount, rowCount}, []int{statementCount, versionCount, garbageCount})
}
