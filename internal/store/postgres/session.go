package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// Every statement is written for an index. The planner settings keep a plan that was prepared for an empty table
// from scanning the table once it is large.
var sessionSettings = map[string]string{
	"synchronous_commit": "on", "jit": "off", "plan_cache_mode": "force_generic_plan",
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off", "enable_mergejoin": "off",
	// The server closes the connections of a machine that has died after 20 seconds.
	"tcp_keepalives_idle": "5", "tcp_keepalives_interval": "5", "tcp_keepalives_count": "3",
	// A backup or a restore is one statement, however large the shard is.
	"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0",
	// Every statement names its schema.
	"search_path": "pg_catalog",
}

const (
	// resetSession returns to the role and the parameters of the connection, whatever an event trigger has set.
	resetSession = `RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL; ` + disableNewerTimeouts
	// Older servers lack these settings, and would refuse them as parameters of the connection.
	disableNewerTimeouts = `SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('transaction_timeout', 'idle_session_timeout')`
	// A superuser has the privileges of every role, so membership shows nothing about the owner in its case.
	selectSchemaOwner = `
		SELECT owner.rolname, owner.rolsuper OR (pg_has_role(owner.oid, 'USAGE') AND NOT current_setting('is_superuser')::boolean)
		FROM pg_namespace JOIN pg_roles AS owner ON owner.oid = nspowner WHERE nspname = $1`
)

// prepareSession undoes what a login trigger has set in a new session.
func prepareSession(ctx context.Context, connection *pgx.Conn) error {
	if err := checkStartupParameters(ctx, connection); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, resetSession)
	return err
}

// prepareSchema runs before a session first uses a schema, and creates it if it is missing. It refuses the schema of
// an unrelated role, whose functions and triggers would run with the privileges of this session.
func prepareSchema(ctx context.Context, connection *pgx.Conn, schemaName string) error {
	preparedSchemas := connection.PgConn().CustomData()
	if preparedSchemas[schemaName] != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, connection.Config().ConnectTimeout)
	defer cancel()
	schema := pgx.Identifier{schemaName}.Sanitize()
	var owner string
	var isTrusted bool
	err := connection.QueryRow(ctx, selectSchemaOwner, schemaName).Scan(&owner, &isTrusted)
	if errors.Is(err, pgx.ErrNoRows) {
		_, err = connection.Exec(ctx, "CREATE SCHEMA "+schema+";"+resetSession)
	} else if err == nil && !isTrusted {
		err = fmt.Errorf("schema %s belongs to role %q: drop it, or make the role of postgres_url its owner", schema, owner)
	}
	if err == nil {
		preparedSchemas[schemaName] = true
	}
	return err
}

// checkStartupParameters refuses a session that was not started with the connection's parameters. A pooler may share
// such a session with other replicas and applications, so the check leaves its settings unchanged.
func checkStartupParameters(ctx context.Context, connection *pgx.Conn) error {
	for _, name := range []string{"search_path", "default_transaction_isolation", "synchronous_commit", "enable_seqscan"} {
		results, err := connection.PgConn().Exec(ctx, "SET LOCAL "+name+" TO DEFAULT; SHOW "+name).ReadAll()
		if err != nil {
			return err
		}
		if actual, expected := string(results[1].Rows[0][0]), connection.Config().RuntimeParams[name]; actual != expected {
			return fmt.Errorf("the session has %s = %q, expected the startup parameter %q: make postgres_url lead directly to the server, not to a pooler", name, actual, expected)
		}
	}
	return nil
}

// executeDDL qualifies and runs statements. An event trigger can change any setting, so the session is reset after them.
func (b *Backend) executeDDL(ctx context.Context, tx pgx.Tx, statements string) error {
	_, err := tx.Exec(ctx, b.qualify(statements)+resetSession)
	return err
}
