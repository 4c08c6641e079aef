package postgres

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

func TestTransactionPoolerIsRefusedBeforeASettingChanges(t *testing.T) {
	poolerURL := postgrestest.Start(t).StartPooler(1)
	config, err := parseSourceURL(poolerURL)
	require.NoError(t, err)
	_, err = connectEndpoint(t.Context(), config)
	require.ErrorContains(t, err, "transaction pooler")
	require.False(t, isTransient(err))

	application, err := pgx.Connect(t.Context(), poolerURL)
	require.NoError(t, err)
	defer application.Close(t.Context())
	var changedNames []string
	require.NoError(t, application.QueryRow(t.Context(), "SELECT ARRAY(SELECT name FROM pg_settings WHERE source = 'session')").Scan(&changedNames))
	require.Empty(t, changedNames)
}

func TestBackendIsIdentifiedThroughASessionPooler(t *testing.T) {
	config, err := parseSourceURL(postgrestest.Start(t).StartPooler(2))
	require.NoError(t, err)
	s, err := connectSource(t.Context(), config)
	require.NoError(t, err)
	defer s.connection.Close(t.Context())
	var expectedID uint32
	require.NoError(t, s.connection.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&expectedID))
	require.Equal(t, expectedID, s.processID)
}

func TestMonitorNeedsOneBackendOfASessionPool(t *testing.T) {
	poolerURL := postgrestest.Start(t).StartPooler(3)
	config, err := parseSourceURL(poolerURL)
	require.NoError(t, err)
	a := &attempt{}
	a.source, err = connectSource(t.Context(), config)
	require.NoError(t, err)
	defer a.source.connection.Close(t.Context())
	monitor, err := a.connectSameServer(t.Context())
	require.NoError(t, err)
	defer monitor.connection.Close(t.Context())

	// The pooler assigns its 3 backends in turn.
	next, err := pgx.Connect(t.Context(), poolerURL)
	require.NoError(t, err)
	defer next.Close(t.Context())
	processID, err := readProcessID(t.Context(), next.PgConn())
	require.NoError(t, err)
	require.Equal(t, a.source.processID, processID, "expected 3 earlier connections: the source, its probe and the monitor")
}

func TestCopyTransactionRestoresLostSessionSettings(t *testing.T) {
	config, err := parseSourceURL(postgrestest.Start(t).URL)
	require.NoError(t, err)
	config.RuntimeParams["bytea_output"], config.RuntimeParams["extra_float_digits"] = "escape", "0"
	s, err := connectSource(t.Context(), config)
	require.NoError(t, err)
	defer s.connection.Close(t.Context())
	slot, err := s.connectTemporarySlot(t.Context())
	require.NoError(t, err)
	defer slot.connection.Close(t.Context())
	require.NoError(t, slot.create(t.Context()))

	// Another backend of a transaction pool has the default settings.
	_, err = s.connection.Exec(t.Context(), "RESET ALL")
	require.NoError(t, err)
	require.NoError(t, s.importSnapshot(t.Context(), slot.exported))
	var texts []string
	require.NoError(t, s.connection.QueryRow(t.Context(), "SELECT ARRAY['ab'::bytea::text, (0.1::float8 + 0.2)::text, current_setting('row_security')]").Scan(&texts))
	require.Equal(t, []string{`\x6162`, "0.30000000000000004", "off"}, texts)
}

// fakeTransactionPool answers every query with the process id of the assigned backend.
type fakeTransactionPool struct {
	isLIFO  bool
	mutex   sync.Mutex
	idleIDs []string
}

func (p *fakeTransactionPool) acquireBackend() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	processID := p.idleIDs[0]
	p.idleIDs = p.idleIDs[1:]
	return processID
}

func (p *fakeTransactionPool) releaseBackend(processID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isLIFO {
		p.idleIDs = slices.Insert(p.idleIDs, 0, processID)
	} else {
		p.idleIDs = append(p.idleIDs, processID)
	}
}

func (p *fakeTransactionPool) serveClient(socket net.Conn) {
	defer socket.Close()
	backend := pgproto3.NewBackend(socket, socket)
	if _, err := backend.ReceiveStartupMessage(); err != nil {
		return
	}
	backend.Send(&pgproto3.AuthenticationOk{})
	backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	for processID, isInTransaction := "", false; backend.Flush() == nil; {
		message, _ := backend.Receive()
		query, isQuery := message.(*pgproto3.Query)
		if !isQuery {
			return
		}
		if !isInTransaction {
			processID = p.acquireBackend()
		}
		if isInTransaction = query.String == "BEGIN" || isInTransaction && query.String != "ROLLBACK"; !isInTransaction {
			p.releaseBackend(processID)
		}
		backend.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, 1)})
		backend.Send(&pgproto3.DataRow{Values: [][]byte{[]byte(processID)}})
		backend.Send(&pgproto3.CommandComplete{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	}
}

func TestTransactionPoolIsRefusedInEitherOrderOfReuse(t *testing.T) {
	for _, isLIFO := range []bool{true, false} {
		pool, busyIDs := &fakeTransactionPool{isLIFO: isLIFO}, []string{"1", "2"}
		if !isLIFO {
			pool.idleIDs, busyIDs = busyIDs, nil
		}
		config, err := pgconn.ParseConfig("host=127.0.0.1 sslmode=disable")
		require.NoError(t, err)
		config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			// Another client releases a backend before each connection.
			if len(busyIDs) > 0 {
				pool.releaseBackend(busyIDs[0])
				busyIDs = busyIDs[1:]
			}
			clientSocket, serverSocket := net.Pipe()
			go pool.serveClient(serverSocket)
			return clientSocket, nil
		}
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		require.ErrorIs(t, checkDedicatedBackend(t.Context(), connection, config), errTransactionPooler, "isLIFO = %t", isLIFO)
		require.NoError(t, connection.Close(t.Context()))
	}
}
