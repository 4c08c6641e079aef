package postgres

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPinnedAddressKeepsTheClientCertificate(t *testing.T) {
	certificateCounts := make(chan int, 1)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert, NextProtos: []string{"postgresql"}, VerifyConnection: func(state tls.ConnectionState) error {
		certificateCounts <- len(state.PeerCertificates)
		return net.ErrClosed
	}}
	server.StartTLS()
	defer server.Close()

	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "client.crt"), filepath.Join(t.TempDir(), "client.key")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	config, err := parseSourceURL(fmt.Sprintf("host=127.0.0.1 sslmode=require sslnegotiation=direct sslcert=%s sslkey=%s", certificatePath, keyPath))
	require.NoError(t, err)
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}

	_, err = connectEndpoint(t.Context(), config)
	require.Error(t, err)
	require.Len(t, certificateCounts, 1, "the handshake has failed early: %v", err)
	require.Equal(t, 1, <-certificateCounts)
}
