package cli

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/kafka"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/postgres"
)

// sourceURLVariable has no flag, because the connection string can hold a password.
const sourceURLVariable = "GENPIN_POSTGRES_URL"

// captureBallastBytes are never touched, but count as live heap. Capture's own is so small that the garbage collector,
// and with it a write barrier for each column of each row, would otherwise run during most of a copy.
const captureBallastBytes = 128 << 20

func newCaptureCommand() *cobra.Command {
	command := newParentCommand("capture", "Follow the changes of a database, or the records of Kafka topics")
	command.AddCommand(newPostgresCaptureCommand(), newKafkaCaptureCommand())
	return command
}

// newSourceCommand returns a command that captures the source which newSource returns for its mapping file.
func newSourceCommand(command *cobra.Command, newSource func(*mapping.File) (capture.Source, error)) *cobra.Command {
	var options capture.Options
	command.Args = cobra.ExactArgs(1)
	command = newClientCommand(command, func(invocation *invocation) (err error) {
		if options.Mapping, err = mapping.Load(invocation.arguments[0]); err != nil {
			return err
		}
		source, err := newSource(options.Mapping)
		if err != nil {
			return err
		}
		options.Client = invocation.client
		options.CallTimeout = invocation.timeout
		options.Logger = slog.New(newLogHandler(invocation.command, slog.LevelInfo))
		ballast := make([]byte, captureBallastBytes)
		defer runtime.KeepAlive(ballast)
		return capture.Run(invocation.command.Context(), source, options)
	})
	flags := command.Flags()
	flags.BoolVar(&options.OpenCluster, "open", false, "open a closed cluster once the initial copy is complete")
	flags.BoolVar(&options.ReplaceExistingItems, "replace-existing-items", false,
		"let a copy delete items that another producer wrote, if they fit the ids of the mapping and no row gives them")
	return command
}

func newPostgresCaptureCommand() *cobra.Command {
	return newSourceCommand(&cobra.Command{
		Use:   "postgres MAPPING_FILE",
		Short: "Copy the tables of a PostgreSQL database and follow their changes until Ctrl-C",
		Long: `Copy the tables that MAPPING_FILE names, then append their commits, each whole and in order.
$` + sourceURLVariable + ` is the connection string. A restart continues after the last saved commit.`,
		Example: "  " + sourceURLVariable + "=postgres://app@localhost/shop genpin capture postgres mapping.yaml --open",
	}, func(file *mapping.File) (capture.Source, error) {
		if err := file.CheckForDatabase(); err != nil {
			return nil, err
		}
		sourceURL := strings.TrimSpace(os.Getenv(sourceURLVariable))
		if sourceURL == "" {
			return nil, fmt.Errorf("set $%s to the source's connection string, such as "+
				"postgres://USER:PASSWORD@HOST:PORT/DATABASE", sourceURLVariable)
		}
		return postgres.NewSource(sourceURL)
	})
}

func newKafkaCaptureCommand() *cobra.Command {
	var config kafka.Config
	command := newSourceCommand(&cobra.Command{
		Use:   "kafka MAPPING_FILE",
		Short: "Append the JSON or Avro records of Kafka topics, plain or from Debezium, until Ctrl-C",
		Long: `Append the committed records of the topics that MAPPING_FILE names, each once and in its partition's order.
Debezium's transactions become visible whole. A restart continues after the last saved record.

$` + kafka.UserVariable + ` and $` + kafka.PasswordVariable + ` are the credentials for SASL.
$` + kafka.RegistryURLVariable + ` is the schema registry for Avro, such as https://USER:PASSWORD@HOST:PORT.

A key is an object, or for one column a text or a scalar, but not binary. A field that a record lacks is null.
Avro, and JSON with Kafka Connect's schema, give the types and texts of the matching PostgreSQL columns, except that arrays
and structs are JSON, booleans are true and false, bit strings are bytes, timetz is in UTC, and ids and labels keep the
padding of char(n) and the case of citext. In other JSON, a number gives float64, and Debezium's dates are numbers.
With on_invalid: omit, a record that cannot be decoded deletes the items of its key.

For Debezium, the mapping can name a table's topic, and the transaction_topic (default: TOPIC_PREFIX.transaction).
A table whose topic does not exist counts as empty. An open Kafka transaction counts as lag.

Capture needs about 24 bytes of memory for each item of a backlog or row of a snapshot. With --replace-existing-items,
a new stream reads the topics as one transaction, and deletes the items that no record gives.`,
		Example: "  genpin capture kafka mapping.yaml --brokers kafka-1:9092,kafka-2:9092 --open",
	}, func(file *mapping.File) (capture.Source, error) {
		config.User = os.Getenv(kafka.UserVariable)
		config.Password = os.Getenv(kafka.PasswordVariable)
		config.RegistryURL = strings.TrimSpace(os.Getenv(kafka.RegistryURLVariable))
		return kafka.NewSource(file, config)
	})
	flags := command.Flags()
	flags.StringSliceVar(&config.Brokers, "brokers", nil, "the `HOST:PORT` addresses of some brokers")
	flags.BoolVar(&config.UsesTLS, "kafka-tls", false, "connect to the brokers with TLS")
	flags.StringVar(&config.AuthorityFile, "kafka-ca", "",
		"the PEM `FILE` with the authorities of the brokers and the registry; implies --kafka-tls")
	flags.StringVar(&config.CertificateFile, "kafka-certificate", "",
		"the PEM `FILE` with a client certificate; implies --kafka-tls")
	flags.StringVar(&config.KeyFile, "kafka-key", "", "the PEM `FILE` with the key of --kafka-certificate")
	flags.StringVar(&config.Mechanism, "kafka-sasl", "", "the SASL `MECHANISM`: plain, scram-sha-256 or scram-sha-512")
	flags.StringSliceVar(&config.SkippedRanges, "skip-bad-records", nil,
		"continue after the bad records without a usable key up to `TOPIC:PARTITION:OFFSET`; their items keep their values")
	return command
}
