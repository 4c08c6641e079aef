package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/rebuild"
)

func newSiteCommand() *cobra.Command {
	var configPath string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "rebuild SITE --config FILE",
		Short: "Replace the nodes of a lost site, and wait until it serves",
		Long: `In FILE, replace the lost nodes of SITE by new ones, with new names where the address changes. Start those with FILE and
empty disks, before or after this command. No other node needs the file or a restart. A node that still answers is
never removed. Repeating the command is safe.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout %v must be positive", timeout)
			}
			config, err := cluster.Load(configPath)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			status, err := rebuild.RebuildSite(ctx, rebuild.Options{
				Config:  config,
				Site:    arguments[0],
				Network: cmp.Or[node.Network](findNetwork(ctx), node.SystemNetwork{}),
				Logger:  slog.New(newLogHandler(command, slog.LevelInfo)),
			})
			if err != nil {
				return err
			}
			result := &genpinv1.ClusterStatus{ClusterId: status.ClusterId, Sites: status.Sites}
			return printResult(command, result, func(writer io.Writer, result *genpinv1.ClusterStatus) {
				fmt.Fprintf(writer, "Site %s serves.\n", arguments[0])
				writeTable(writer, siteTableHeader, formatSites(result.Sites))
			})
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "cluster file; with TLS, its tls_directory must have the operator certificate")
	command.Flags().DurationVar(&timeout, "timeout", 24*time.Hour, "timeout of the whole command")
	requireFlags(command, "config")
	parent := newParentCommand("site", "Rebuild a lost site")
	parent.AddCommand(command)
	return parent
}
