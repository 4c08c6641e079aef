package cli

import (
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// sourceURLVariable has no flag, because the connection string can hold a password.
const sourceURLVariable = "GENPIN_POSTGRES_URL"

func newCaptureCommand() *cobra.Command {
	var options capture.Options
	postgres := newClientCommand(&cobra.Command{
		Use:   "postgres MAPPING_FILE",
		Short: "Copy the tables of a PostgreSQL database and follow their changes until Ctrl-C",
		Long: `Copy the tables that MAPPING_FILE names, then append every commit to them as one transaction.
$` + sourceURLVariable + ` is the connection string. A restart continues after the last saved commit.`,
		Example: "  " + sourceURLVariable + "=postgres://app@localhost/shop genpin capture postgres mapping.yaml --open",
		Args:    cobra.ExactArgs(1),
	}, func(s *session) (err error) {
		if options.Mapping, err = mapping.Load(s.arguments[0]); err != nil {
			return err
		}
		if options.SourceURL = strings.TrimSpace(os.Getenv(sourceURLVariable)); options.SourceURL == "" {
			return fmt.Errorf("set $%s to the source's connection string, such as postgres://USER:PASSWORD@HOST:PORT/DATABASE", sourceURLVariable)
		}
		options.Client, options.CallTimeout, options.Logger = s.client, s.timeout, slog.New(newLogHandler(s.command, slog.LevelInfo))
		return capture.Run(s.command.Context(), options)
	})
	flags := postgres.Flags()
	flags.BoolVar(&options.OpenCluster, "open", false, "open a closed cluster once the initial copy is complete")
	flags.BoolVar(&options.SplitLargeTransactions, "split-large-transactions", false,
		"save a transaction that exceeds the append limits in parts, which readers can see")
	flags.BoolVar(&options.AcceptMappingChange, "accept-mapping-change", false,
		"continue with other tables or ids than those of the initial copy, without copying again")
	command := &cobra.Command{
		Use:   "capture",
		Short: "Follow the changes of a database",
		// Without RunE, cobra would accept an unknown subcommand and exit with status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(postgres)
	return command
}
