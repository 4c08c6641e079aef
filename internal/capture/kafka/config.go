package kafka

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/bilmora/genpin/internal/capture/record"
	"github.com/bilmora/genpin/internal/security"
)

// The environment variables with secrets, which have no flags.
const (
	UserVariable        = "GENPIN_KAFKA_USER"
	PasswordVariable    = "GENPIN_KAFKA_PASSWORD"
	RegistryURLVariable = "GENPIN_SCHEMA_REGISTRY_URL"
)

const (
	// fetchMaxWait is also how long a new or resumed partition can wait for a running fetch.
	fetchMaxWait = 100 * time.Millisecond
	// reconnectDelay is far below the lag at which reads fail, so that it adds little to a failover.
	reconnectDelay = 200 * time.Millisecond
	maxFetchBytes  = 16 << 20
	clientID       = "genpin-capture"
)

// Config says how to reach the brokers and the schema registry. No error or log has Password or RegistryURL's password.
type Config struct {
	// Brokers are HOST:PORT addresses.
	Brokers []string
	// UsesTLS is implied by AuthorityFile and CertificateFile, which also apply to the registry.
	UsesTLS                                 bool
	AuthorityFile, CertificateFile, KeyFile string
	// Mechanism is empty, or plain, scram-sha-256 or scram-sha-512.
	Mechanism, User, Password string
	// RegistryURL may have a user and a password.
	RegistryURL string
	// SkippedRanges has TOPIC:PARTITION:OFFSET for each partition whose bad records up to that offset do not stop capture.
	SkippedRanges []string
}

func (c Config) listClientOptions() ([]kgo.Opt, error) {
	isMalformed := func(address string) bool { return address == "" || strings.ContainsAny(address, "@/ ") }
	if len(c.Brokers) == 0 || slices.ContainsFunc(c.Brokers, isMalformed) {
		return nil, errors.New("--brokers must list addresses as HOST:PORT, without a scheme or a user")
	}
	options := []kgo.Opt{
		kgo.SeedBrokers(c.Brokers...),
		kgo.ClientID(clientID),
		kgo.DisableClientMetrics(),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		// A partition that ends in the marker of a transaction would otherwise never reach its end offset.
		kgo.KeepControlRecords(),
		kgo.ConsumeResetOffset(kgo.NoResetOffset()),
		kgo.WithPools(&bufferPool{}),
		kgo.FetchMaxWait(fetchMaxWait),
		kgo.FetchMaxBytes(maxFetchBytes),
		kgo.MetadataMinAge(reconnectDelay),
		kgo.RequestRetries(2),
		kgo.RetryBackoffFn(func(int) time.Duration { return reconnectDelay }),
	}
	tlsConfig, err := c.newTLSConfig()
	if err != nil {
		return nil, err
	}
	if c.UsesTLS || c.AuthorityFile != "" || c.CertificateFile != "" {
		options = append(options, kgo.DialTLSConfig(tlsConfig))
	}
	if c.Mechanism+c.User+c.Password == "" {
		return options, nil
	}
	mechanism, err := c.newMechanism()
	return append(options, kgo.SASL(mechanism)), err
}

func (c Config) newTLSConfig() (config *tls.Config, err error) {
	config = &tls.Config{MinVersion: tls.VersionTLS12}
	if c.AuthorityFile != "" {
		if config.RootCAs, err = security.LoadAuthorities(c.AuthorityFile); err != nil {
			return nil, err
		}
	}
	if c.CertificateFile+c.KeyFile == "" {
		return config, nil
	}
	// The files are read for each connection, so that a renewed certificate needs no restart.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(c.CertificateFile, c.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("load --kafka-certificate and --kafka-key: %w", err)
		}
		return &certificate, nil
	}
	_, err = config.GetClientCertificate(nil)
	return config, err
}

func (c Config) newMechanism() (sasl.Mechanism, error) {
	if c.User == "" || c.Password == "" {
		return nil, fmt.Errorf("SASL needs $%s and $%s", UserVariable, PasswordVariable)
	}
	switch strings.ToLower(c.Mechanism) {
	case "plain":
		return plain.Auth{User: c.User, Pass: c.Password}.AsMechanism(), nil
	case "scram-sha-256":
		return scram.Auth{User: c.User, Pass: c.Password}.AsSha256Mechanism(), nil
	case "scram-sha-512":
		return scram.Auth{User: c.User, Pass: c.Password}.AsSha512Mechanism(), nil
	}
	return nil, fmt.Errorf("--kafka-sasl must be plain, scram-sha-256 or scram-sha-512 if $%s is set", UserVariable)
}

func (c Config) newRegistry() (*record.Registry, error) {
	// The parser's error quotes the URL.
	address, err := url.Parse(c.RegistryURL)
	isHTTP := err == nil && (address.Scheme == "http" || address.Scheme == "https") && address.Host != ""
	// An unescaped /, ? or # in a password moves the rest of it, and its @, out of the user information.
	if !isHTTP || address.RawQuery+address.Fragment != "" || strings.Contains(address.Path, "@") {
		return nil, fmt.Errorf("for Avro, set $%s to a URL such as https://USER:PASSWORD@HOST:PORT, with special "+
			"characters percent-encoded", RegistryURLVariable)
	}
	tlsConfig, err := c.newTLSConfig()
	if err != nil {
		return nil, err
	}
	options := []sr.ClientOpt{sr.DialTLSConfig(tlsConfig)}
	if address.User != nil {
		password, _ := address.User.Password()
		options = append(options, sr.BasicAuth(address.User.Username(), password))
		address.User = nil
	}
	client, err := sr.NewClient(append(options, sr.URLs(strings.TrimSuffix(address.String(), "/")))...)
	return record.NewRegistry(client), err
}
