package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	minServerVersion = 150000
	// generatedColumnsVersion is the first that replicates stored generated columns.
	generatedColumnsVersion = 180000
	connectTimeout          = 10 * time.Second
	// senderTimeout is the default wal_sender_timeout of capture's connections. The server sends a message within half of it.
	senderTimeout = time.Minute
)

// sessionSettings make the text form of a value the same in the copy and in the slot, whatever the server's defaults.
// With row_security off, a policy that would hide rows from the copy is an error.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "DateStyle": "ISO", "IntervalStyle": "postgres", "TimeZone": "UTC", "bytea_output": "hex",
	"extra_float_digits": "3", "row_security": "off", "statement_timeout": "0", "lock_timeout": "0",
	"idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0",
}

func parseSourceURL(sourceURL string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(sourceURL)
	// The parser's message can quote the password, and so can a host or database that was split at the wrong "@".
	if err != nil || strings.Contains(config.Host, "@") || strings.Contains(config.Database, "@") && strings.Contains(sourceURL, "://") {
		return nil, errors.New("the connection string is invalid, or names a certificate file that cannot be read; " +
			"expected postgres://USER:PASSWORD@HOST:PORT/DATABASE, with special characters percent-encoded")
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	settings := map[string]string{"application_name": "genpin capture", "wal_sender_timeout": fmt.Sprint(senderTimeout.Milliseconds())}
	maps.Copy(settings, config.RuntimeParams)
	maps.DeleteFunc(settings, func(name, _ string) bool {
		return strings.EqualFold(name, "TimeZone") || strings.EqualFold(name, "DateStyle") || strings.EqualFold(name, "IntervalStyle")
	})
	maps.Copy(settings, sessionSettings)
	config.RuntimeParams = settings
	return config, nil
}

// source is an SQL connection to the source database.
type source struct {
	connection    *pgx.Conn
	serverVersion int
	systemID      uint64
}

func connectSource(ctx context.Context, config *pgx.ConnConfig) (*source, error) {
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &source{connection: connection}
	var walLevel string
	var systemID int64
	err = connection.QueryRow(ctx, `SELECT current_setting('server_version_num')::int, current_setting('wal_level'), system_identifier
		FROM pg_control_system()`).Scan(&s.serverVersion, &walLevel, &systemID)
	switch {
	case err != nil:
	case s.serverVersion < minServerVersion:
		err = fmt.Errorf("the source has server_version_num %d, expected at least %d", s.serverVersion, minServerVersion)
	case walLevel != "logical":
		err = fmt.Errorf("the source has wal_level = %s; run ALTER SYSTEM SET wal_level = logical and restart it", walLevel)
	default:
		s.systemID = uint64(systemID)
		return s, nil
	}
	connection.Close(ctx)
	return nil, err
}

func (c *capture) connectReplication(ctx context.Context) (*pgconn.PgConn, error) {
	config := c.sourceConfig.Config.Copy()
	config.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, config)
}

func quoteIdentifier(parts ...string) string { return pgx.Identifier(parts).Sanitize() }

// quoteLiteral quotes text, which has no backslash.
func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// replicationSlot is the state of a slot.
type replicationSlot struct {
	confirmedPosition pglogrepl.LSN
	sourcePosition    pglogrepl.LSN // the end of the server's WAL
	isLost            bool
}

// findSlot returns nil if there is no such slot.
func (s *source) findSlot(ctx context.Context, name string) (*replicationSlot, error) {
	slot := &replicationSlot{}
	err := s.connection.QueryRow(ctx, `SELECT coalesce(confirmed_flush_lsn, '0/0')::text, pg_current_wal_lsn()::text, wal_status IS NOT DISTINCT FROM 'lost'
		FROM pg_replication_slots WHERE slot_name = $1`, name).Scan(&slot.confirmedPosition, &slot.sourcePosition, &slot.isLost)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return slot, err
}

// publication is the definition of a publication.
type publication struct {
	hasAllOperations bool
	// isTableComplete has an entry for each published table. It is false if there is a row filter or a column list,
	// or if the table is a partition whose changes are published under another name.
	isTableComplete map[uint32]bool
}

// findPublication returns nil if there is no such publication.
func (s *source) findPublication(ctx context.Context, name string) (*publication, error) {
	found := &publication{isTableComplete: map[uint32]bool{}}
	err := s.connection.QueryRow(ctx, `SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = $1`,
		name).Scan(&found.hasAllOperations)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var oid uint32
	var isComplete bool
	// The view pg_publication_tables would wait for every exclusive lock on a table.
	rows, _ := s.connection.Query(ctx, `SELECT c.oid, r.prqual IS NULL AND r.prattrs IS NULL AND NOT (pubviaroot AND relispartition)
		FROM pg_publication p CROSS JOIN pg_class c LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
		WHERE pubname = $1 AND relkind = 'r' AND (puballtables OR r.oid IS NOT NULL
			OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = relnamespace))`, name)
	_, err = pgx.ForEachRow(rows, []any{&oid, &isComplete}, func() error {
		found.isTableComplete[oid] = isComplete
		return nil
	})
	return found, err
}

// publishTables creates the publication, or adds the tables that it lacks.
func (s *source) publishTables(ctx context.Context, name string, tables []*sourceTable) error {
	existing, err := s.findPublication(ctx, name)
	if err != nil {
		return err
	}
	var missing []string
	for _, table := range tables {
		if existing != nil {
			if _, isPublished := existing.isTableComplete[table.oid]; isPublished {
				continue
			}
		}
		missing = append(missing, "ONLY "+table.getQuotedName())
	}
	if len(missing) == 0 {
		return nil
	}
	statement := fmt.Sprintf("ALTER PUBLICATION %s ADD TABLE %s", quoteIdentifier(name), strings.Join(missing, ", "))
	if existing == nil {
		statement = fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %s", quoteIdentifier(name), strings.Join(missing, ", "))
		if s.serverVersion >= generatedColumnsVersion {
			statement += " WITH (publish_generated_columns = stored)"
		}
	}
	if _, err := s.connection.Exec(ctx, statement); err != nil {
		return fmt.Errorf("%s: %w", statement, err)
	}
	return nil
}

// checkPublication verifies that every change of the tables is published.
func (s *source) checkPublication(ctx context.Context, name string, tables []*sourceTable) error {
	found, err := s.findPublication(ctx, name)
	if err != nil {
		return err
	}
	const remedy = "so changes may be missing; correct the publication and, if rows were copied, load a new cluster"
	if found == nil || !found.hasAllOperations {
		return fmt.Errorf("publication %q does not exist or does not publish insert, update, delete and truncate, %s", name, remedy)
	}
	for _, table := range tables {
		if !found.isTableComplete[table.oid] {
			return table.Errorf("publication %q does not have the table or filters its rows or columns, %s", name, remedy)
		}
	}
	return nil
}
