package postgres

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/bilmora/genpin/internal/pgcredentials"
)

const (
	defaultPoolSize = 8
	connectTimeout  = 5 * time.Second
	// acquireRetryInterval is how often a pool that the server does not let grow looks for an idle connection.
	acquireRetryInterval = 20 * time.Millisecond

	sqlStateTooManyConnections = "53300"
)

// Database holds the connections that all shards of a host share, so their number does not depend on the shards.
type Database struct {
	// The writers have their own pool, so reads cannot delay a commit.
	writers *pgxpool.Pool
	readers *pgxpool.Pool
}

// Open returns the database at databaseURL. It does not connect.
func Open(databaseURL string) (*Database, error) {
	readers, err := pgxpool.ParseConfig(databaseURL)
	if err != nil {
		// The error of pgx may repeat a password.
		return nil, errors.New("postgres_url is not a valid PostgreSQL connection URL")
	}
	if !strings.Contains(databaseURL, "pool_max_conns") {
		readers.MaxConns = defaultPoolSize
	}
	if readers.ConnConfig.ConnectTimeout == 0 {
		readers.ConnConfig.ConnectTimeout = connectTimeout
	}
	if readers.ConnConfig.ValidateConnect == nil {
		readers.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	readers.PingTimeout = connectTimeout
	readers.BeforeConnect = func(_ context.Context, config *pgx.ConnConfig) error {
		pgcredentials.Reload(&config.Config, databaseURL)
		return nil
	}
	readers.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		ctx, cancel := context.WithTimeout(ctx, readers.ConnConfig.ConnectTimeout)
		defer cancel()
		return prepareSession(ctx, connection)
	}
	maps.Copy(readers.ConnConfig.RuntimeParams, sessionSettings)

	writers := readers.Copy()
	writers.MinConns = 0
	writers.MinIdleConns = 0
	writers.ConnConfig.DialFunc = newWatchingDialer(writers.ConnConfig.DialFunc)
	writers.ConnConfig.RuntimeParams["default_transaction_isolation"] = "read committed"
	// This ends an abandoned transaction that created the tables, which endAbandonedWriters cannot see.
	writers.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = "20s"
	readers.ConnConfig.RuntimeParams["default_transaction_isolation"] = "repeatable read"

	d := &Database{}
	if d.writers, err = pgxpool.NewWithConfig(context.Background(), writers); err != nil {
		return nil, err
	}
	if d.readers, err = pgxpool.NewWithConfig(context.Background(), readers); err != nil {
		d.writers.Close()
		return nil, err
	}
	return d, nil
}

// Close closes the connections. No Backend of the database may be in use.
func (d *Database) Close() {
	d.writers.Close()
	d.readers.Close()
}

// acquireConnection returns a connection of pool on which the owner of the Backend's schema has been checked. If the
// server has no room for another connection, it waits for one that the pool already has.
func (b *Backend) acquireConnection(ctx context.Context, pool *pgxpool.Pool) (*pgxpool.Conn, error) {
	connection, err := pool.Acquire(ctx)
	for isServerFull(err) && pool.Stat().TotalConns() > 0 {
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(acquireRetryInterval):
			connection, err = pool.Acquire(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := prepareSchema(ctx, connection.Conn(), b.schemaName); err != nil {
		connection.Release()
		return nil, err
	}
	return connection, nil
}

// takeConnection removes a connection from pool, for work that takes as long as a shard is large and must not hold up
// the other shards. The caller closes it.
func (b *Backend) takeConnection(ctx context.Context, pool *pgxpool.Pool) (*pgx.Conn, error) {
	connection, err := b.acquireConnection(ctx, pool)
	if err != nil {
		return nil, err
	}
	return connection.Hijack(), nil
}

// closeConnection also ends the connection's transaction.
func closeConnection(connection *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	_ = connection.Close(ctx) // The socket is closed in any case.
}

func isServerFull(err error) bool {
	failure, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && failure.Code == sqlStateTooManyConnections
}
