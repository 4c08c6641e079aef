package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/security"
)

const startTimeout = 2 * time.Minute

// target is the cluster under test.
type target struct {
	Config *cluster.Config
	// Platform provides the network.
	Platform supervisor.Platform
	// Supervisor is nil unless the benchmark started the cluster.
	Supervisor *supervisor.Supervisor
	// Client sends the initial load, bulk writes and administrative calls. No emulated link applies to it.
	Client *client.Client

	// ClientOptions are those of Client.
	ClientOptions client.Options

	// Sites send this worker's load. siteNames has the sites of all workers.
	Sites     []*Site
	siteNames []string

	readInterface string
	// clientMutex guards the openedReadClients of Sites.
	clientMutex sync.Mutex
	httpClient  *http.Client
	httpScheme  string
	token       string
	// retiredNames has a key for each call of RetireNode.
	retiredNames sync.Map
	// allowsExits is set by a fault that makes nodes exit by themselves.
	allowsExits atomic.Bool
	// cleanups run in reverse order.
	cleanups []func() error
}

// openTarget connects to the cluster of options.ConfigPath or starts one. A node's unrequested exit calls fail.
func openTarget(ctx context.Context, options Options, fail context.CancelCauseFunc) (*target, error) {
	t := &target{readInterface: options.Profile.Interface, Platform: cmp.Or[supervisor.Platform](options.Platform, supervisor.System{})}
	var err error
	if options.ConfigPath == "" {
		err = t.startLocalCluster(ctx, options, fail)
	} else if t.Config, err = cluster.Load(options.ConfigPath); err == nil && !t.Config.InitialLoad {
		err = fmt.Errorf("%s: initial_load is false: expected a new cluster with initial_load: true", options.ConfigPath)
	}
	for _, name := range options.ProfiledNodes {
		if err == nil && name != generatorName && t.Config.FindNode(name) == nil {
			err = fmt.Errorf("a profiled node is %q: the cluster has no such node", name)
		}
	}
	if err == nil {
		err = t.connectClients(options.Site, options.Profile.ClientCount)
	}
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func (t *target) startLocalCluster(ctx context.Context, options Options, fail context.CancelCauseFunc) error {
	directory, err := os.MkdirTemp(options.DataDirectory, "genpin-bench-")
	if err != nil {
		return err
	}
	if options.KeepsData {
		options.Logger.Info("keeping the cluster's data and logs", "directory", directory)
	} else {
		t.cleanups = append(t.cleanups, func() error { return os.RemoveAll(directory) })
	}
	if t.Config, err = t.Platform.NewConfig(options.Profile.Shape, directory); err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() error { t.Config.ReleasePorts(); return nil })
	t.Config.InitialLoad = true
	if err := options.Profile.ApplyClusterSettings(t.Config); err != nil {
		return err
	}
	if t.Config.Security.TLSDirectory != "" {
		if err := security.Generate(t.Config, nil); err != nil {
			return err
		}
	}
	t.Supervisor, err = supervisor.New(t.Config, supervisor.Options{
		Platform: t.Platform, Binary: options.Binary, Directory: directory,
		GetCPUs: func(*cluster.Node) []int { return options.ServerCPUs },
		OnExit: func(exit supervisor.Exit) {
			if !exit.IsRequested && !t.allowsExits.Load() {
				fail(fmt.Errorf("node %s ended with %v; its log ends with:\n%s", exit.Name, exit.State, t.Supervisor.ReadLogTail(exit.Name)))
			}
		},
	})
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, t.Supervisor.Close)
	if err := t.Supervisor.StartAll(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return t.Supervisor.WaitUntilServing(ctx)
}

// connectClients authenticates as an application does: with the cluster's authority and a bearer token.
func (t *target) connectClients(ownSite string, readClientCount int) error {
	options := client.Options{Gateways: cluster.ListAddresses(t.Config.Gateways)}
	options.Dial = t.Platform.Dial
	t.httpScheme = "http"
	if directory := t.Config.Security.TLSDirectory; directory != "" {
		authorities, err := security.LoadAuthorities(security.GetAuthorityPath(directory))
		if err != nil {
			return err
		}
		if t.token, err = findToken(t.Config.Security.TokenFile); err != nil {
			return err
		}
		options.TLS, options.Token, t.httpScheme = &tls.Config{RootCAs: authorities}, t.token, "https"
	}
	t.ClientOptions = options
	t.httpClient = t.NewHTTPClient()
	t.cleanups = append(t.cleanups, func() error { t.httpClient.CloseIdleConnections(); return nil })
	var err error
	if t.Client, err = client.New(options); err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, t.Client.Close)
	if err := t.openSites(ownSite); err != nil {
		return err
	}
	return t.SetReadClientCount(readClientCount)
}

// SetReadClientCount spreads the reads from now on over count clients at each site, each with its own connections.
func (t *target) SetReadClientCount(count int) error {
	t.clientMutex.Lock()
	defer t.clientMutex.Unlock()
	for _, site := range t.Sites {
		for len(site.openedReadClients) < count {
			opened, err := t.openReadClient(site)
			if err != nil {
				return err
			}
			site.openedReadClients = append(site.openedReadClients, opened)
			t.cleanups = append(t.cleanups, opened.Close)
		}
		site.readClients.Store(new(site.openedReadClients[:count]))
	}
	return nil
}

func findToken(path string) (string, error) {
	tokens, err := security.LoadTokens(path)
	if err != nil {
		return "", err
	}
	for _, token := range tokens {
		if slices.Contains(token.Scopes, security.ScopeRead) && slices.Contains(token.Scopes, security.ScopeAppend) && slices.Contains(token.Scopes, security.ScopeAdmin) {
			return token.Secret, nil
		}
	}
	return "", fmt.Errorf("%s: expected a token with the read, append and admin scopes", path)
}

func (t *target) close() (err error) {
	for _, cleanup := range slices.Backward(t.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// openProducer opens a new stream of owner whose name starts with prefix, on partition index modulo the partition count.
func (t *target) openProducer(ctx context.Context, owner *client.Client, prefix string, index int) (*client.Producer, error) {
	var name string
	partitionCount := t.Config.Outbox.PartitionCount
	for suffix := 0; name == "" || cluster.GetStreamPartition(name, partitionCount) != index%partitionCount; suffix++ {
		name = fmt.Sprintf("bench-%s-%d-%d", prefix, index, suffix)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	producer, err := owner.OpenProducer(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("open stream %s: %w", name, err)
	}
	if sequence := producer.GetResumeState().NextSequence; sequence != 1 {
		producer.Close()
		return nil, fmt.Errorf("stream %s continues at sequence %d: the benchmark needs a new cluster", name, sequence)
	}
	return producer, nil
}
