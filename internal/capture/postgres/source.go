package postgres

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/pgcredentials"
)

const (
	// The checks of the catalog know what logical replication leaves out in these major versions.
	minMajorVersion = 15
	maxMajorVersion = 18
	// failoverSlotsVersion is the first that synchronizes slots to a standby.
	failoverSlotsVersion = 170000
	// generatedColumnsVersion is the first that replicates stored generated columns.
	generatedColumnsVersion = 180000
	connectTimeout          = 10 * time.Second
	// senderTimeout is the default wal_sender_timeout of capture's connections. The server sends a message within half
	// of it.
	senderTimeout   = time.Minute
	receiveTimeout  = 2 * senderTimeout
	readBufferBytes = 256 << 10
	// serverStartExpression tells apart two runs of a server, and the servers behind one connection string.
	serverStartExpression = "(extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint"
)

// minServerVersions has the lowest accepted server_version_num of each major version. Logical decoding loses changes
// beside concurrent DDL before 15.13, 16.9 and 17.5, and in those three releases can exhaust the server's memory.
var minServerVersions = map[int]int{15: 150014, 16: 160010, 17: 170006, 18: 180000}

// sessionSettings make the text form of a value the same in the copy and in the slot, whatever the defaults of the
// server or the role. With row_security off, a policy that would hide rows from the copy is an error. The
// search_path keeps the functions and operators of other users from running with the privileges of capture's role, and
// constraint_exclusion keeps the planner from evaluating those in CHECK constraints and partition keys.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "datestyle": "ISO", "intervalstyle": "postgres", "timezone": "UTC", "bytea_output": "hex",
	"extra_float_digits": "3", "row_security": "off", "default_transaction_isolation": "read committed",
	"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0",
	"plan_cache_mode": "force_generic_plan", "jit": "off", "synchronous_commit": "local", "search_path": "pg_catalog, pg_temp",
	"constraint_exclusion": "off",
}

// tcpSettings make the server end a session, and so release its locks and temporary slot, 2 minutes after capture's
// host is lost. Keepalives cover an idle connection, and tcp_user_timeout one with unacknowledged data.
var tcpSettings = map[string]string{"tcp_keepalives_idle": "60", "tcp_keepalives_interval": "10", "tcp_keepalives_count": "6", "tcp_user_timeout": "120000"}

// disableUserTimeoutStatement is for a connection that the outbox may throttle. tcp_user_timeout also ends a
// connection whose receive window stays closed.
const disableUserTimeoutStatement = "SET tcp_user_timeout = 0"

// sourceConfig says how to connect to the source.
type sourceConfig struct {
	*pgx.ConnConfig
	// silenceTimeout is how long a connection awaits data before capture checks that its backend is still working.
	silenceTimeout time.Duration
	// isBackendChecked is true once a connection has passed checkDedicatedBackend. Further connections to its address
	// skip that check, for which a session pool may have no free backend.
	isBackendChecked bool
}

func parseSourceURL(sourceURL string) (sourceConfig, error) {
	config, err := pgx.ParseConfig(sourceURL)
	// The parser's message can quote the password, and so can a host or database that was split at the wrong "@".
	if err != nil || strings.Contains(config.Host, "@") || strings.Contains(config.Database, "@") && strings.Contains(sourceURL, "://") {
		return sourceConfig{}, errors.New("the connection string is invalid, or names a certificate file that cannot be read; " +
			"expected postgres://USER:PASSWORD@HOST:PORT/DATABASE, with special characters percent-encoded")
	}
	if err := checkSingleHost(&config.Config); err != nil {
		return sourceConfig{}, err
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	settings := map[string]string{"application_name": "genpin capture", "wal_sender_timeout": fmt.Sprint(senderTimeout.Milliseconds())}
	maps.Copy(settings, tcpSettings)
	for name, value := range config.RuntimeParams {
		settings[strings.ToLower(name)] = value
	}
	// A login event trigger runs before prepareSession applies the others, and may need the default search_path.
	settings["client_encoding"] = sessionSettings["client_encoding"]
	settings["statement_timeout"] = sessionSettings["statement_timeout"]
	config.RuntimeParams = settings
	// target_session_attrs selects among several hosts, so it does not apply.
	config.ValidateConnect = nil
	return sourceConfig{ConnConfig: config, silenceTimeout: receiveTimeout}, nil
}

// validateConnection refuses a standby or a transaction pooler, and only then changes the session's settings.
func (c sourceConfig) validateConnection(ctx context.Context, connection *pgconn.PgConn) error {
	if err := checkPrimary(ctx, connection); err != nil {
		return err
	}
	if !c.isBackendChecked {
		if err := checkDedicatedBackend(ctx, connection, &c.Config); err != nil {
			return err
		}
	}
	return prepareSession(ctx, connection)
}

// checkPrimary refuses a standby. Unlike the check of pgconn, it does not depend on search_path.
func checkPrimary(ctx context.Context, connection *pgconn.PgConn) error {
	results, err := connection.Exec(ctx, "SELECT pg_catalog.pg_is_in_recovery()").ReadAll()
	if err == nil && string(results[0].Rows[0][0]) == "t" {
		return pgconn.ErrStandbyConnection
	}
	return err
}

// prepareSession undoes every SET of a login event trigger and applies sessionSettings.
func prepareSession(ctx context.Context, connection *pgconn.PgConn) error {
	return connection.Exec(ctx, "RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL; "+newSetConfigStatement(false)).Close()
}

// newSetConfigStatement returns a statement that applies sessionSettings, until the end of the transaction if isLocal
// is true.
func newSetConfigStatement(isLocal bool) string {
	var calls []string
	for name, value := range sessionSettings {
		calls = append(calls, fmt.Sprintf("pg_catalog.set_config(%s, %s, %t)", quoteLiteral(name), quoteLiteral(value), isLocal))
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// configureConnection makes config, which serves for one connection, validate it, apply the settings and read through
// watchdog. It returns the connection's read buffer.
func (c sourceConfig) configureConnection(config *pgconn.Config, watchdog *silenceWatchdog) *bufio.Reader {
	pgcredentials.Reload(config, c.ConnString())
	config.ValidateConnect = c.validateConnection
	reader := bufio.NewReaderSize(watchdog, readBufferBytes)
	config.BuildFrontend = func(socket io.Reader, writer io.Writer) *pgproto3.Frontend {
		watchdog.reader = socket
		reader.Reset(watchdog)
		return pgproto3.NewFrontend(reader, writer)
	}
	config.AfterConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		watchdog.socket = connection.Conn()
		// An older server lacks some of these settings. The last one keeps a view that has taken
		// the name of a mapped table from running its owner's functions.
		return connection.Exec(ctx, `SELECT set_config(name, value, false) FROM pg_settings JOIN (VALUES ('transaction_timeout', '0'),
			('idle_session_timeout', '0'), ('restrict_nonsystem_relation_kind', 'view, foreign-table')) input (name, value) USING (name)`).Close()
	}
	return reader
}

// databaseID identifies a database across restarts and failovers.
type databaseID struct {
	SystemID int64
	// OID is 0 in a checkpoint of format 1.
	OID uint32
}

// source is an SQL connection to the source database.
type source struct {
	// config leads to the address of connection.
	config        sourceConfig
	connection    *pgx.Conn
	serverVersion int
	database      databaseID
	// processID is that of the backend, which a proxy does not report in its handshake.
	processID uint32
	// serverStart is the value of serverStartExpression.
	serverStart int64
	// lockCapacity is the number of objects for which the server's lock table has room.
	lockCapacity int
	// caselessType caches the result of describeCaselessType.
	caselessType *mapping.Type
}

func connectSource(ctx context.Context, config sourceConfig) (*source, error) {
	watchdog := &silenceWatchdog{timeout: config.silenceTimeout}
	connectionConfig := config.Copy()
	config.configureConnection(&connectionConfig.Config, watchdog)
	connection, err := pgx.ConnectConfig(ctx, connectionConfig)
	if err != nil {
		return nil, err
	}
	config.isBackendChecked = true
	s := &source{config: config, connection: connection}
	var walLevel string
	err = connection.QueryRow(ctx, `SELECT current_setting('server_version_num')::int, current_setting('wal_level'), pg_backend_pid(), system_identifier,
			(SELECT oid FROM pg_database WHERE datname = current_database()), `+serverStartExpression+`,
			current_setting('max_locks_per_transaction')::bigint * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int
				+ current_setting('max_worker_processes')::int + current_setting('max_wal_senders')::int
				+ coalesce(current_setting('autovacuum_worker_slots', true), current_setting('autovacuum_max_workers'))::int)
		FROM pg_control_system()`).
		Scan(&s.serverVersion, &walLevel, &s.processID, &s.database.SystemID, &s.database.OID,
			&s.serverStart, &s.lockCapacity)
	if err == nil {
		err = checkServerSettings(s.serverVersion, walLevel)
	}
	if err == nil {
		watchdog.isBackendWorking = s.newBackendCheck(s.processID)
		return s, nil
	}
	connection.Close(ctx)
	return nil, err
}

// connectServer is connectSource, and refuses any server but the one that started at serverStart.
func connectServer(ctx context.Context, config sourceConfig, serverStart int64) (*source, error) {
	s, err := connectSource(ctx, config)
	if err == nil && s.serverStart != serverStart {
		s.connection.Close(ctx)
		return nil, errServerChanged
	}
	return s, err
}

// getUncheckedConfig returns the configuration of a connection to the address of s that repeats checkDedicatedBackend.
func (s *source) getUncheckedConfig() sourceConfig {
	config := s.config
	config.isBackendChecked = false
	return config
}

// checkServerSettings refuses a server by its settings server_version_num and wal_level.
func checkServerSettings(serverVersion int, walLevel string) error {
	majorVersion := serverVersion / 10000
	if majorVersion < minMajorVersion || majorVersion > maxMajorVersion {
		return fmt.Errorf("the source is PostgreSQL %d, but capture supports only versions %d to %d", majorVersion, minMajorVersion, maxMajorVersion)
	}
	if minVersion := minServerVersions[majorVersion]; serverVersion < minVersion {
		return fmt.Errorf("the source is PostgreSQL %[1]d.%[2]d, whose logical decoding has bugs that can lose changes or exhaust its memory; update it to %[1]d.%[3]d or later",
			majorVersion, serverVersion%10000, minVersion%10000)
	}
	if walLevel != "logical" {
		return fmt.Errorf("the source has wal_level = %s; run ALTER SYSTEM SET wal_level = logical and restart it", walLevel)
	}
	return nil
}

// connectReplication opens a replication connection to the server of s. reader is the connection's read buffer.
func (s *source) connectReplication(ctx context.Context) (connection *pgconn.PgConn, reader *bufio.Reader, err error) {
	config := s.config.Config.Copy()
	config.RuntimeParams["replication"] = "database"
	watchdog := &silenceWatchdog{timeout: s.config.silenceTimeout}
	reader = s.config.configureConnection(config, watchdog)
	if connection, err = pgconn.ConnectConfig(ctx, config); err != nil {
		return nil, nil, err
	}
	results, err := connection.Exec(ctx, "SELECT "+serverStartExpression).ReadAll()
	if err == nil && string(results[0].Rows[0][0]) != fmt.Sprint(s.serverStart) {
		err = errServerChanged
	}
	var processID uint32
	if err == nil {
		processID, err = readProcessID(ctx, connection)
	}
	if err != nil {
		connection.Close(ctx)
		return nil, nil, err
	}
	watchdog.isBackendWorking = s.newBackendCheck(processID)
	return connection, reader, nil
}

func quoteIdentifier(parts ...string) string { return pgx.Identifier(parts).Sanitize() }

// quoteLiteral quotes text, which has no backslash.
func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
