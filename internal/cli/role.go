package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/coordinator"
	"github.com/bilmora/genpin/internal/gateway"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox"
	"github.com/bilmora/genpin/internal/store"
)

type role struct {
	name    cluster.Role
	summary string
	run     node.RunFunc
}

var roles = []role{
	{cluster.RoleOutbox, "Run an outbox node, which orders and saves transactions", outbox.Run},
	{cluster.RoleCoordinator, "Run a coordinator, which publishes and retains generations", coordinator.Run},
	{cluster.RoleStore, "Run a host of some shards of one store", store.Run},
	{cluster.RoleGateway, "Run a gateway, which answers reads", gateway.Run},
}

func newRoleCommands() []*cobra.Command {
	var commands []*cobra.Command
	for _, role := range roles {
		commands = append(commands, newRoleCommand(role))
	}
	return commands
}

func newRoleCommand(role role) *cobra.Command {
	var (
		configPath, name, logLevel string
		options                    node.Options
		join                       *joinFlags
	)
	command := &cobra.Command{
		Use:   string(role.name) + " --name NAME (--config FILE | --join ADDRESS ...)",
		Short: role.summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			supervisor.ExitWithParent()
			var level slog.Level
			if level.UnmarshalText([]byte(logLevel)) != nil {
				return fmt.Errorf("--log-level %q must be debug, info, warn or error", logLevel)
			}
			options.LogHandler = newLogHandler(command, level)
			var config *cluster.Config
			var err error
			if len(join.Addresses) > 0 {
				config, err = join.loadConfig(command.Context(), name, &options)
			} else {
				config, err = cluster.Load(configPath)
			}
			if err != nil {
				return err
			}
			if spec := config.FindNode(name); spec != nil {
				if spec.Role != role.name {
					return fmt.Errorf("node %q has the role %s in %s, not %s", name, spec.Role, configPath, role.name)
				}
				node.TuneRuntime(config, spec)
				go scaleProcessors(command.Context(), spec)
			}
			return node.RunProcess(command.Context(), config, name, options, backup.NewViewRecord(config), role.run)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "cluster file")
	flags.StringVar(&name, "name", "", "this node's name")
	flags.BoolVar(&options.Insecure, "insecure", false, "listen outside loopback without TLS or authentication")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	if role.name == cluster.RoleOutbox || role.name == cluster.RoleCoordinator {
		flags.StringSliceVar(&options.UnsafeSkipMembers, "unsafe-skip-members", nil,
			"recover without waiting for these members; LOSES acknowledged data if only they have it; never leave it in a service definition")
	}
	join = addJoinFlags(command, role.name)
	requireFlags(command, "name")
	return command
}
