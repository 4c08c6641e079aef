package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	// joinFileName in a joined node's data directory has the cluster file that it fetched last. With it, the node also
	// starts while no other runs.
	joinFileName      = "joined-cluster"
	joinRetryInterval = time.Second
)

// joinFlags describe a node that takes its configuration from a running cluster.
type joinFlags struct {
	node.Joiner
	store  string
	shards []int
}

func addJoinFlags(command *cobra.Command, role cluster.Role) *joinFlags {
	j := &joinFlags{Joiner: node.Joiner{Network: node.SystemNetwork{}, Spec: cluster.Node{Role: role}}}
	flags := command.Flags()
	flags.StringSliceVar(&j.Addresses, "join", nil, "instead of --config: gRPC addresses of any nodes of a running cluster")
	var names []string
	addString := func(value *string, name, usage string) {
		flags.StringVar(value, name, "", "with --join: "+usage)
		names = append(names, name)
	}
	addString(&j.Spec.Address, "address", "where others reach this node's gRPC port, as host:port")
	addString(&j.Spec.HTTPAddress, "http-address", "where others reach its HTTP port")
	addString(&j.Spec.ListenAddress, "listen-address", "the address to bind, if not --address")
	addString(&j.Spec.HTTPListenAddress, "http-listen-address", "the address to bind, if not --http-address")
	addString(&j.Spec.Site, "site", "its site, if the cluster has sites")
	addString(&j.Security.TLSDirectory, "tls-directory", "the directory with the authority, and its certificate and key")
	required := []string{"join", "address", "http-address"}
	if role == cluster.RoleGateway || role == cluster.RoleOutbox {
		addString(&j.Security.TokenFile, "token-file", "the clients' tokens")
		command.MarkFlagsRequiredTogether("tls-directory", "token-file")
	}
	if role != cluster.RoleGateway {
		addString(&j.Spec.DataDirectory, "data-directory", "its own data directory")
		required = append(required, "data-directory")
	}
	if role == cluster.RoleOutbox {
		flags.IntVar(&j.Spec.Set, "set", 0, "with --join: its outbox set")
		names = append(names, "set")
	}
	if role == cluster.RoleStore {
		addString(&j.store, "store", "feature, graph or document")
		addString(&j.Spec.PostgresURL, "postgres-url", "its database, for the postgres engine")
		flags.IntSliceVar(&j.shards, "shards", nil,
			"with --join: the shards that it holds at first (default: none, until \"genpin shards\" moves some)")
		names = append(names, "shards")
		required = append(required, "store")
	}
	command.MarkFlagsRequiredTogether(required...)
	command.MarkFlagsOneRequired("config", "join")
	for _, name := range append(names, "join") {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return j
}

// loadConfig returns the configuration of the joining node, and completes options. It waits while no node answers,
// unless the data directory has an earlier answer.
func (j *joinFlags) loadConfig(ctx context.Context, name string, options *node.Options) (*cluster.Config, error) {
	j.Spec.Name = name
	j.Addresses = trimElements(j.Addresses)
	if j.Spec.Role == cluster.RoleStore {
		j.Spec.Store = cluster.StoreKind(j.store)
		j.Spec.Shards = append(cluster.ShardList{}, j.shards...)
	}
	if j.Security.TLSDirectory != "" && j.Security.TokenFile == "" {
		j.Security.TokenFile = j.Security.TLSDirectory // This role reads no tokens, but a configuration needs both.
	}
	logger := slog.New(options.LogHandler).With("node", name)
	fetched, err := j.fetchClusterFile(ctx, logger)
	if err != nil {
		return nil, err
	}
	config, err := j.NewConfig(fetched)
	if err != nil {
		return nil, err
	}
	options.IsJoining = !slices.Contains(listOwnGroup(fetched, j.Spec), name)
	options.Views = fetched.Views
	if j.Spec.Role == cluster.RoleGateway {
		logger.Info("registering with the coordinators")
		options.Views, err = j.RegisterGateway(ctx, config, fetched.Views)
		return config, err
	}
	return config, j.storeClusterFile(fetched)
}

// listOwnGroup returns the names that the fetched file has for the group of spec.
func listOwnGroup(fetched *membershippb.GetClusterFileResponse, spec cluster.Node) []string {
	config, _ := cluster.Parse("", fetched.Content) // NewConfig has parsed it.
	members, _ := config.NewMembership()
	return members.ListViews()[node.GetViewIndex(spec.Role, spec.Set)].ListNames()
}

func (j *joinFlags) getStoredPath() string { return filepath.Join(j.Spec.DataDirectory, joinFileName) }

func (j *joinFlags) fetchClusterFile(ctx context.Context, logger *slog.Logger) (*membershippb.GetClusterFileResponse, error) {
	for isFirst := true; ; isFirst = false {
		fetched, err := j.FetchClusterFile(ctx)
		failure, isCallError := errors.AsType[*apierror.Error](err)
		if !isCallError {
			return fetched, err
		}
		if stored := j.loadStoredClusterFile(logger); stored != nil {
			logger.Warn("no node of --join answers; using the stored configuration", "error", err)
			return stored, nil
		}
		if failure.Code != codes.Unavailable && failure.Code != codes.DeadlineExceeded {
			return nil, fmt.Errorf("cannot join: %w", err)
		}
		if isFirst {
			logger.Warn("waiting for a node of --join; is it running, and does --tls-directory match the cluster?", "error", err)
		}
		if err := wait.Sleep(ctx, joinRetryInterval); err != nil {
			return nil, err
		}
	}
}

// loadStoredClusterFile returns nil if there is no usable one.
func (j *joinFlags) loadStoredClusterFile(logger *slog.Logger) *membershippb.GetClusterFileResponse {
	if j.Spec.DataDirectory == "" {
		return nil
	}
	stored := &membershippb.GetClusterFileResponse{}
	data, err := wal.ReadFile(vfs.Default, j.getStoredPath())
	if err = errors.Join(err, stored.UnmarshalVT(data)); err == nil {
		return stored
	}
	if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the stored configuration", "error", err)
	}
	return nil
}

// storeClusterFile keeps an earlier file if the disk is full.
func (j *joinFlags) storeClusterFile(fetched *membershippb.GetClusterFileResponse) error {
	data, err := fetched.MarshalVT()
	if err = errors.Join(err, wal.CreateDirectory(vfs.Default, j.Spec.DataDirectory)); err == nil {
		err = wal.WriteFile(vfs.Default, j.getStoredPath(), data)
	}
	if _, statErr := vfs.Default.Stat(j.getStoredPath()); statErr == nil {
		return nil
	}
	return err
}
