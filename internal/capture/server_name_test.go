package capture

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestHostsAreMatchedByTheSentServerName(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	for _, host := range []string{"first", "second.", "127.0.0.1"} {
		dialer := tls.Dialer{Config: &tls.Config{ServerName: host, InsecureSkipVerify: true}}
		connection, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		for _, mode := range []string{"allow", "prefer", "require", "verify-full"} {
			config, err := pgx.ParseConfig("host=/socket,first,second.,127.0.0.1 sslmode=" + mode)
			require.NoError(t, err)
			matching, others := partitionHostsByServerName(config, connection)
			require.Len(t, matching, 1, "sslmode = %s", mode)
			require.Equal(t, host, matching[0].Host)
			require.NotNil(t, matching[0].TLSConfig)
			require.Len(t, others, len(config.Fallbacks))

			matching, _ = partitionHostsByServerName(config, connection.(*tls.Conn).NetConn())
			require.Equal(t, listHosts(config), matching, "all hosts match a connection without TLS")
		}
	}
}
