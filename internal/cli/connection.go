package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/security"
)

// The environment variables of the commands that call a cluster. The token has no flag, because other users of
// the machine can read command lines.
const (
	gatewayVariable = "GENPIN_GATEWAY"
	tokenVariable   = "GENPIN_TOKEN"
	caFileVariable  = "GENPIN_CA_FILE"
)

// connectionFlags says how a command reaches its cluster.
type connectionFlags struct {
	gateways           []string
	configPath, caFile string
	isTLS              bool
	timeout            time.Duration
}

// invocation is one run of a command that calls a cluster.
type invocation struct {
	command   *cobra.Command
	arguments []string
	client    *client.Client
	gateways  []string
	timeout   time.Duration
}

// newClientCommand completes command with the connection flags, and makes it call run with a connected invocation.
func newClientCommand(command *cobra.Command, run func(*invocation) error) *cobra.Command {
	var connection connectionFlags
	flags := command.Flags()
	flags.StringSliceVar(&connection.gateways, "gateway", nil, "gateway gRPC addresses (default $"+gatewayVariable+", or those of \"genpin up\")")
	flags.StringVar(&connection.configPath, "config", "", "take the gateways and the certificate authority from this cluster file")
	flags.StringVar(&connection.caFile, "ca-file", "", "use TLS and trust this authority (default $"+caFileVariable+"); the token is $"+tokenVariable)
	flags.BoolVar(&connection.isTLS, "tls", false, "use TLS and trust the system's authorities")
	flags.DurationVar(&connection.timeout, "timeout", 10*time.Second, "timeout of a call")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if connection.timeout <= 0 {
			return fmt.Errorf("--timeout %v must be positive", connection.timeout)
		}
		options, err := connection.getClientOptions()
		if err != nil {
			return err
		}
		if network := findNetwork(command.Context()); network != nil {
			options.Dial = network.Dial
		}
		genpinClient, err := client.New(options)
		if err != nil {
			return err
		}
		defer genpinClient.Close()
		return run(&invocation{command: command, arguments: arguments, client: genpinClient, gateways: options.Gateways, timeout: connection.timeout})
	}
	return command
}

func (f connectionFlags) getClientOptions() (client.Options, error) {
	options := client.Options{Gateways: f.gateways, Token: strings.TrimSpace(os.Getenv(tokenVariable))}
	defaultGateways := strings.Split(cmp.Or(os.Getenv(gatewayVariable),
		cluster.FormatLoopbackAddress(defaultPort)+","+cluster.FormatLoopbackAddress(defaultPort+1)), ",")
	if f.configPath != "" {
		config, err := cluster.Load(f.configPath)
		if err != nil {
			return options, err
		}
		defaultGateways, options.ClusterID = cluster.ListAddresses(config.Gateways), config.ClusterID
		if config.Security.TLSDirectory != "" {
			f.caFile = cmp.Or(f.caFile, security.GetAuthorityPath(config.Security.TLSDirectory))
		}
	}
	if len(options.Gateways) == 0 {
		options.Gateways = defaultGateways
	}
	options.Gateways = trimElements(options.Gateways)
	for _, address := range options.Gateways {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return options, fmt.Errorf("gateway %q must be a gRPC address as host:port", address)
		}
	}
	var err error
	if caFile := cmp.Or(f.caFile, os.Getenv(caFileVariable)); caFile != "" {
		options.TLS = &tls.Config{}
		options.TLS.RootCAs, err = security.LoadAuthorities(caFile)
	} else if f.isTLS {
		options.TLS = &tls.Config{}
	} else if options.Token != "" {
		err = fmt.Errorf("$%s is set, but a token is sent only over TLS: pass --ca-file or --tls", tokenVariable)
	}
	return options, err
}

// callWithTimeout makes one call within --timeout.
func callWithTimeout[Result any](invocation *invocation, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(invocation.command.Context(), invocation.timeout)
	defer cancel()
	result, err := call(ctx)
	if err == nil {
		return result, nil
	}
	// A read stops retrying shortly before the deadline, and returns its last connection error.
	failure := apierror.FromError(err)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) || failure.Code == codes.Unavailable && failure.Reason == "" {
		err = fmt.Errorf("no answer through gateway %s within %v (is the cluster running, and is this its gRPC port?): %w",
			strings.Join(invocation.gateways, ", "), invocation.timeout, err)
	}
	return result, err
}
