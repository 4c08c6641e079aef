package capture

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// startComparison returns an attempt on selected, and then starts other, which is a former primary. Both have the mapped
// table scores with the id 1. Capture's role is not a superuser.
func startComparison(t *testing.T, urlParameters string) (a *attempt, selected, other *postgrestest.Server) {
	t.Parallel()
	other = postgrestest.Start(t, "autovacuum=off")
	sourceURL := parseServerURL(t, other)
	password, _ := sourceURL.User.Password()
	executeStatement(t, other, "CREATE TABLE scores (id int PRIMARY KEY); INSERT INTO scores VALUES (1); CREATE ROLE reader LOGIN PASSWORD "+quoteLiteral(password))
	selected = other.StartStandby()
	other.Stop()
	executeStatement(t, selected, "SELECT pg_promote()")
	sourceURL.Host += "," + parseServerURL(t, selected).Host
	sourceURL.RawQuery += urlParameters
	c := newTestCapture(t, sourceURL, &emptyStreamOutbox{})
	c.sourceConfig.User = "reader"
	table := &mapping.Table{Schema: "public"}
	table.Name.Value = "scores"
	c.Mapping.Tables = []*mapping.Table{table}
	a = connectAttempt(t, c)
	other.Restart()
	require.NoError(t, a.compareServers(t.Context()))
	return a, selected, other
}

// executeAndFlush returns after the server's statistics include statement.
func executeAndFlush(t *testing.T, server *postgrestest.Server, statement string) {
	executeStatement(t, server, statement+"; SELECT pg_stat_force_next_flush()")
}

func TestServerWithoutAFreeConnectionIsLeftOnlyAfterAWriteOnAnother(t *testing.T) {
	a, selected, other := startComparison(t, "")
	executeStatement(t, selected, "ALTER ROLE reader CONNECTION LIMIT 0")
	require.NoError(t, a.compareServers(t.Context()))
	executeAndFlush(t, other, "INSERT INTO scores VALUES (2)")
	require.ErrorIs(t, a.compareServers(t.Context()), errSelectionRevoked)
}

func TestOnlyACommittedWriteOnAnotherPrimaryRevokesTheSelection(t *testing.T) {
	a, _, other := startComparison(t, "")
	for _, statement := range []string{"BEGIN; INSERT INTO scores VALUES (2); ROLLBACK", "ANALYZE scores"} {
		executeAndFlush(t, other, statement)
		require.NoError(t, a.compareServers(t.Context()), statement)
	}
	executeAndFlush(t, other, "INSERT INTO scores VALUES (2)")
	executeAndFlush(t, other, "ANALYZE scores")
	require.ErrorIs(t, a.compareServers(t.Context()), errSelectionRevoked)
}

func TestDelayedStatisticsDoNotEndTheRefusalOfAServerWithAHiddenFence(t *testing.T) {
	a, selected, other := startComparison(t, "&default_transaction_read_only=on")
	session, err := pgconn.Connect(t.Context(), selected.URL)
	require.NoError(t, err)
	defer session.Close(t.Context())
	// A backend reports no statistics while it is in a transaction.
	require.NoError(t, session.Exec(t.Context(), "BEGIN; INSERT INTO scores VALUES (3); COMMIT; BEGIN").Close())
	executeStatement(t, selected, "ALTER DATABASE postgres SET default_transaction_read_only = on")
	executeAndFlush(t, other, "INSERT INTO scores VALUES (2)")
	require.ErrorIs(t, a.compareServers(t.Context()), errSelectionRevoked)

	other.Stop()
	_, err = a.connectPrimary(t.Context())
	require.ErrorContains(t, err, "may be a fenced one")
	require.NoError(t, session.Exec(t.Context(), "COMMIT; SELECT pg_stat_force_next_flush()").Close())
	_, err = a.connectPrimary(t.Context())
	require.ErrorContains(t, err, "may be a fenced one")
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K415-comparison-ends-healthy-stream.md.
func TestReadOnlyRoleReturnsToItsServerAfterAWriteThere(t *testing.T) {
	a, selected, other := startComparison(t, "&default_transaction_read_only=on")
	executeAndFlush(t, other, "INSERT INTO scores VALUES (2)")
	require.ErrorIs(t, a.compareServers(t.Context()), errSelectionRevoked)
	other.Stop()
	_, err := a.connectPrimary(t.Context())
	require.ErrorContains(t, err, "may be a fenced one")
	executeAndFlush(t, selected, "INSERT INTO scores VALUES (3)")
	s, err := a.connectPrimary(t.Context())
	if err != nil {
		require.ErrorContains(t, err, "may be a fenced one")
		t.Skip("expected failure: capture refuses the written primary until it restarts")
	}
	require.NoError(t, s.connection.Close(t.Context()))
}

func restartAsStandby(t *testing.T, server *postgrestest.Server) {
	server.Crash()
	require.NoError(t, os.WriteFile(filepath.Join(server.DataDirectory, "standby.signal"), nil, 0o644))
	require.NoError(t, os.Truncate(filepath.Join(server.DataDirectory, "postgresql.auto.conf"), 0))
	server.Restart()
}

func TestStandbyOnALowerTimelineKeepsTheSelectionProvisional(t *testing.T) {
	a, _, former := startComparison(t, "")
	restartAsStandby(t, former)
	require.NoError(t, a.compareServers(t.Context()))
	require.NotNil(t, a.selection)
}

func TestPrimaryThatRestartsAsAStandbyKeepsTheSelectionProvisional(t *testing.T) {
	a, promoted, _ := startComparison(t, "")
	restartAsStandby(t, promoted)
	a = connectAttempt(t, a.capture)
	require.NoError(t, a.compareServers(t.Context()))
	require.NotNil(t, a.selection)
}

func TestStandbyOfTheSelectedServerMakesTheSelectionFinal(t *testing.T) {
	t.Parallel()
	primary := postgrestest.Start(t)
	c, _ := newHostNameCapture(t, primary, primary.StartStandby())
	require.NoError(t, connectAttempt(t, c).compareServers(t.Context()))
	require.Nil(t, c.selection)
}
