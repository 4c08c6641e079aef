package postgres

import (
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// poolerProbeCount is how often checkDedicatedBackend compares backends. Other clients of a pool can make one
// comparison pass.
const poolerProbeCount = 8

var errTransactionPooler = errors.New("the connection string leads to a transaction pooler, which would lose capture's session settings or give them to other clients; " +
	"connect directly to the server")

// checkDedicatedBackend refuses a connection whose backend is shared with other clients. It changes no setting. If a
// proxy has replaced the process id of the handshake, it opens a second connection with config, and tries to occupy
// that backend.
func checkDedicatedBackend(ctx context.Context, connection *pgconn.PgConn, config *pgconn.Config) error {
	processID, err := readProcessID(ctx, connection)
	if err != nil || processID == connection.PID() {
		return err
	}
	other, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer other.Close(ctx)
	for index := range poolerProbeCount {
		if err := other.Exec(ctx, "BEGIN").Close(); err != nil {
			return err
		}
		if otherID, err := readProcessID(ctx, other); err != nil {
			return err
		} else if otherID == processID {
			return errTransactionPooler
		}
		if err := checkProcessID(ctx, connection, processID); err != nil {
			return err
		}
		if err := other.Exec(ctx, "ROLLBACK").Close(); err != nil {
			return err
		}
		// A LIFO pool now assigns the backend that other has released. A round-robin pool may be detected only without
		// this query.
		if index%2 == 1 {
			if err := checkProcessID(ctx, connection, processID); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkProcessID returns errTransactionPooler unless the backend with expectedID serves connection.
func checkProcessID(ctx context.Context, connection *pgconn.PgConn, expectedID uint32) error {
	processID, err := readProcessID(ctx, connection)
	if err == nil && processID != expectedID {
		return errTransactionPooler
	}
	return err
}

// readProcessID returns the id of the backend that serves connection.
func readProcessID(ctx context.Context, connection *pgconn.PgConn) (uint32, error) {
	results, err := connection.Exec(ctx, "SELECT pg_catalog.pg_backend_pid()").ReadAll()
	if err != nil {
		return 0, err
	}
	processID, err := strconv.ParseUint(string(results[0].Rows[0][0]), 10, 32)
	return uint32(processID), err
}
