package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/bilmora/genpin/internal/cluster"
)

const (
	authorityValidity = 20 * 365 * 24 * time.Hour
	// certificateValidity is the longest that macOS accepts for a server certificate.
	certificateValidity = 820 * 24 * time.Hour
	// clockTolerance backdates certificates, so that a node with a slow clock accepts new ones.
	clockTolerance = 48 * time.Hour
)

// Generate issues the certificates of every node and of the operator, valid also for extraHosts or, if that is nil, for the
// extra hosts of the existing certificates. It creates the
// authority, the private keys and the token file only if they do not exist, so running it again renews certificates.
func Generate(config *cluster.Config, extraHosts []string) error {
	directory := config.Security.TLSDirectory
	if directory == "" {
		return errors.New("set security.tls_directory and security.token_file in the cluster file first")
	}
	if !isExistingPath(GetAuthorityPath(directory)) {
		template := newTemplate("genpin "+config.ClusterID, authorityValidity)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := issueCertificate(directory, authorityName, template, nil); err != nil {
			return err
		}
	}
	authority, err := loadKeyPair(directory, authorityName)
	if err != nil {
		return err
	}
	if extraHosts == nil {
		if extraHosts, err = listExtraHosts(config); err != nil {
			return err
		}
	}
	operator := newTemplate(operatorName, certificateValidity)
	operator.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if err := issueCertificate(directory, operatorName, operator, authority); err != nil {
		return err
	}
	for _, node := range config.ListNodes() {
		if err := issueCertificate(directory, getNodeFileName(node.Name), newNodeTemplate(node, extraHosts), authority); err != nil {
			return err
		}
	}
	if err := renewUnlistedCertificates(config, authority); err != nil {
		return err
	}
	if isExistingPath(config.Security.TokenFile) {
		return nil
	}
	content, err := yaml.Marshal([]Token{
		{Name: "reader", Secret: rand.Text(), Scopes: []Scope{ScopeRead}},
		{Name: "producer", Secret: rand.Text(), Scopes: []Scope{ScopeAppend}},
		{Name: "administrator", Secret: rand.Text(), Scopes: tokenScopes},
	})
	if err != nil {
		return err
	}
	return replaceFile(config.Security.TokenFile, content, 0o600)
}

// renewUnlistedCertificates renews those of IssueNodeCertificate, with the hosts that they have.
func renewUnlistedCertificates(config *cluster.Config, authority *tls.Certificate) error {
	directory := config.Security.TLSDirectory
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		fileName, isCertificate := strings.CutSuffix(entry.Name(), ".crt")
		name, isOfNode := strings.CutPrefix(fileName, getNodeFileName(""))
		if !isCertificate || !isOfNode || config.FindNode(name) != nil {
			continue
		}
		// Without its key or this authority's signature, the file is not from IssueNodeCertificate.
		previous, err := loadKeyPair(directory, fileName)
		if err != nil || previous.Leaf.CheckSignatureFrom(authority.Leaf) != nil {
			continue
		}
		template := newNodeTemplate(&cluster.Node{Name: name}, nil)
		template.DNSNames, template.IPAddresses = previous.Leaf.DNSNames, previous.Leaf.IPAddresses
		if err := issueCertificate(directory, fileName, template, authority); err != nil {
			return err
		}
	}
	return nil
}

// IssueNodeCertificate writes the certificate and key of a node that config need not list, with the existing authority.
func IssueNodeCertificate(config *cluster.Config, node *cluster.Node) error {
	directory := config.Security.TLSDirectory
	authority, err := loadKeyPair(directory, authorityName)
	if err != nil {
		return err
	}
	extraHosts, err := listExtraHosts(config)
	if err != nil {
		return err
	}
	return issueCertificate(directory, getNodeFileName(node.Name), newNodeTemplate(node, extraHosts), authority)
}

func isExistingPath(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Now().Add(-clockTolerance),
		NotAfter:              time.Now().Add(validity),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

// listExtraHosts returns the names that the existing certificates have besides their nodes' own.
func listExtraHosts(config *cluster.Config) ([]string, error) {
	var extraHosts []string
	for _, node := range config.ListNodes() {
		path := getCertificatePath(config.Security.TLSDirectory, getNodeFileName(node.Name))
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		block, _ := pem.Decode(content)
		if block == nil {
			continue // A damaged certificate is replaced, and the others have the same extra hosts.
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue
		}
		own := newNodeTemplate(node, nil)
		for _, name := range certificate.DNSNames {
			if !slices.Contains(own.DNSNames, name) {
				extraHosts = append(extraHosts, name)
			}
		}
		for _, ip := range certificate.IPAddresses {
			if !slices.ContainsFunc(own.IPAddresses, ip.Equal) {
				extraHosts = append(extraHosts, ip.String())
			}
		}
	}
	slices.Sort(extraHosts)
	return slices.Compact(extraHosts), nil
}

func newNodeTemplate(node *cluster.Node, extraHosts []string) *x509.Certificate {
	template := newTemplate(node.Name, certificateValidity)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	grpcHost, _, _ := net.SplitHostPort(node.Address)
	httpHost, _, _ := net.SplitHostPort(node.HTTPAddress)
	for _, host := range append([]string{nodeServerName, "localhost", "127.0.0.1", grpcHost, httpHost}, extraHosts...) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// issueCertificate writes a certificate signed by authority, or by itself if authority is nil. An existing key is
// kept, so that a running node never reads a certificate and a key that do not match.
func issueCertificate(directory, name string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := loadOrCreateKey(getKeyPath(directory, name))
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("issue certificate %s: %w", name, err)
	}
	return replaceFile(getCertificatePath(directory, name), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644)
}

func loadOrCreateKey(path string) (*ecdsa.PrivateKey, error) {
	if isExistingPath(path) {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if block, _ := pem.Decode(content); block != nil {
			parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
			if key, ok := parsed.(*ecdsa.PrivateKey); ok {
				return key, nil
			}
		}
		return nil, fmt.Errorf("%s is not an ECDSA key in PKCS #8 PEM format", path)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, replaceFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

// replaceFile makes the whole content appear at once.
func replaceFile(path string, content []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", content, mode); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
