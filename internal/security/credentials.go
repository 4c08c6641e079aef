// Package security holds a cluster's certificates and bearer tokens, and decides what a caller may do.
//
// A client certificate issued by the cluster's authority permits everything, unless its node was removed.
// Any other caller reaches only the public services, within the scopes of its token.
// No error or log line contains a secret.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	authorityName = "ca"
	operatorName  = "operator"
	// nodeServerName is in every node certificate. Nodes verify it instead of the host that they dialed, because a
	// store replica may move to an address that was unknown when its certificate was issued.
	nodeServerName = "node.genpin.internal"
)

// Credentials are the certificate of one node or tool and the authority that it trusts.
type Credentials struct {
	directory, name string
	authorities     *x509.CertPool
	getTime         func() time.Time
}

func getNodeFileName(nodeName string) string { return "node-" + nodeName }

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }

func getKeyPath(directory, name string) string { return filepath.Join(directory, name+".key") }

// GetAuthorityPath returns the path of the certificate that clients must trust.
func GetAuthorityPath(directory string) string { return getCertificatePath(directory, authorityName) }

// GetNodeName returns the common name of the caller's verified certificate if that is a node's, and otherwise "".
func GetNodeName(connection *tls.ConnectionState) string {
	if connection == nil || len(connection.VerifiedChains) == 0 {
		return ""
	}
	if leaf := connection.VerifiedChains[0][0]; slices.Contains(leaf.DNSNames, nodeServerName) {
		return leaf.Subject.CommonName
	}
	return ""
}

// LoadAuthorities reads a PEM file of certificate authorities.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate authority: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return authorities, nil
}

// LoadNodeCredentials reads the credentials of a node. Certificates are validated against getTime.
func LoadNodeCredentials(directory, nodeName string, getTime func() time.Time) (*Credentials, error) {
	return loadCredentials(directory, getNodeFileName(nodeName), getTime)
}

// LoadOperatorCredentials reads the credentials with which tools call internal services.
func LoadOperatorCredentials(directory string) (*Credentials, error) {
	return loadCredentials(directory, operatorName, time.Now)
}

func loadCredentials(directory, name string, getTime func() time.Time) (*Credentials, error) {
	credentials := &Credentials{directory: directory, name: name, getTime: getTime}
	_, err := credentials.loadCertificate()
	if err != nil {
		return nil, fmt.Errorf("%w (`genpin certificates` generates it)", err)
	}
	credentials.authorities, err = LoadAuthorities(GetAuthorityPath(directory))
	return credentials, err
}

// loadCertificate runs for every handshake, so that a renewed certificate takes effect without a restart.
func (c *Credentials) loadCertificate() (*tls.Certificate, error) {
	return loadKeyPair(c.directory, c.name)
}

func loadKeyPair(directory, name string) (*tls.Certificate, error) {
	path := getCertificatePath(directory, name)
	certificate, err := tls.LoadX509KeyPair(path, getKeyPath(directory, name))
	if err != nil {
		return nil, fmt.Errorf("load certificate %s: %w", path, err)
	}
	return &certificate, nil
}

// NewServerConfig returns the TLS settings of a listener, which serves nodes and clients alike.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.loadCertificate() },
		ClientAuth:     tls.VerifyClientCertIfGiven,
		ClientCAs:      c.authorities,
		Time:           c.getTime,
	}
}

// NewClientConfig returns the TLS settings of a mutually authenticated connection to a node.
func (c *Credentials) NewClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.loadCertificate() },
		RootCAs:              c.authorities,
		ServerName:           nodeServerName,
		Time:                 c.getTime,
	}
}
