package cli

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/postgres"
)

// sourceURLVariable has no flag, because the connection string can hold a password.
const sourceURLVariable = "GENPIN_POSTGRES_URL"

// captureBallastBytes are never touched, but count as live heap. Capture's own is so small that the garbage collector,
// and with it a write barrier for each column of each row, would otherwise run during most of a copy.
const captureBallastBytes = 128 << 20

func newCaptureCommand() *cobra.Command {
	var options capture.Options
	postgresCommand := newClientCommand(&cobra.Command{
		Use:   "postgres MAPPING_FILE",
		Short: "Copy the tables of a PostgreSQL database and follow their changes until Ctrl-C",
		Long: `Copy the tables that MAPPING_FILE names, then append their commits, each whole and in order.
$` + sourceURLVariable + ` is the connection string. A restart continues after the last saved commit.`,
		Example: "  " + sourceURLVariable + "=postgres://app@localhost/shop genpin capture postgres mapping.yaml --open",
		Args:    cobra.ExactArgs(1),
	}, func(invocation *invocation) (err error) {
		if options.Mapping, err = mapping.Load(invocation.arguments[0]); err != nil {
			return err
		}
		sourceURL := strings.TrimSpace(os.Getenv(sourceURLVariable))
		if sourceURL == "" {
			return fmt.Errorf("set $%s to the source's connection string, such as postgres://USER:PASSWORD@HOST:PORT/DATABASE", sourceURLVariable)
		}
		source, err := postgres.NewSource(sourceURL)
		if err != nil {
			return err
		}
		options.Client, options.CallTimeout, options.Logger = invocation.client, invocation.timeout, slog.New(newLogHandler(invocation.command, slog.LevelInfo))
		ballast := make([]byte, captureBallastBytes)
		defer runtime.KeepAlive(ballast)
		return capture.Run(invocation.command.Context(), source, options)
	})
	flags := postgresCommand.Flags()
	flags.BoolVar(&options.OpenCluster, "open", false, "open a closed cluster once the initial copy is complete")
	flags.BoolVar(&options.ReplaceExistingItems, "replace-existing-items", false,
		"let a copy delete items that another producer wrote, if they fit the ids of the mapping and no row gives them")
	command := newParentCommand("capture", "Follow the changes of a database")
	command.AddCommand(postgresCommand)
	return command
}
