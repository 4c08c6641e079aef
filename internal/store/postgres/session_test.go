package postgres_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// checkSessionSQL fails every commit whose session has other settings than those of the writer.
const checkSessionSQL = `
	CREATE FUNCTION public.check_session() RETURNS trigger LANGUAGE plpgsql AS $$
	DECLARE
		actual text := concat_ws(' ', current_user, current_setting('synchronous_commit'), current_setting('default_transaction_isolation'),
			current_setting('transaction_timeout'), current_setting('search_path'));
	BEGIN
		ASSERT actual = 'postgres on read committed 0 pg_catalog', actual;
		RETURN NEW;
	END $$;
	CREATE TRIGGER check_session BEFORE UPDATE ON genpin_graph.state FOR EACH ROW EXECUTE FUNCTION public.check_session()`

func TestEventTriggerCannotChangeTheSession(t *testing.T) {
	postgrestest.RequireVersion(t, 17) // For login triggers and transaction_timeout.
	t.Parallel()
	for _, event := range []string{"login", "ddl_command_start", "ddl_command_end"} {
		for name, statements := range map[string]string{
			"durability":  "SET synchronous_commit = off; SET default_transaction_isolation = serializable; SET transaction_timeout = '1h'",
			"search_path": "SET search_path = public",
			"role":        "SET ROLE administrator",
		} {
			t.Run(event+" "+name, func(t *testing.T) {
				t.Parallel()
				database := postgrestest.Start(t)
				observer := connectDatabase(t, database.URL)
				_, err := observer.Exec(t.Context(), fmt.Sprintf(`CREATE ROLE administrator SUPERUSER;
					CREATE FUNCTION handle_event() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$;
					CREATE EVENT TRIGGER handle_event ON %s EXECUTE FUNCTION handle_event()`, statements, event))
				require.NoError(t, err)
				backend, _ := loadBackend(t, database.URL)
				_, err = observer.Exec(t.Context(), checkSessionSQL)
				require.NoError(t, err)
				commitGarbage(t, backend)
				require.NoError(t, lookUpKey(t, backend, 3))

				require.NoError(t, backend.Restore(t.Context(), &genpinv1.ReplicaState{}, func() ([]byte, error) { return nil, io.EOF }))
				commitGeneration(t, backend, 1)
				var misplacedCount int
				require.NoError(t, observer.QueryRow(t.Context(), `SELECT (SELECT count(*) FROM pg_class WHERE relnamespace = 'public'::regnamespace)
					+ (SELECT count(*) FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND proname = 'scan_rows')`).Scan(&misplacedCount))
				require.Zero(t, misplacedCount, "objects in the schema public")
			})
		}
	}
}

func TestPoolerIsRefusedBeforeASettingChanges(t *testing.T) {
	t.Parallel()
	poolerURL := postgrestest.Start(t).StartPooler(1)
	backend := openDatabase(t, poolerURL).NewBackend("graph", &genpinv1.ShardIdentity{ClusterId: "test"})
	_, err := backend.Load(t.Context())
	require.ErrorContains(t, err, "not to a pooler")
	var searchPath string
	require.NoError(t, connectDatabase(t, poolerURL).QueryRow(t.Context(), "SHOW search_path").Scan(&searchPath))
	require.Equal(t, `"$user", public`, searchPath)
}
