// Package node is the runtime that every role shares: listeners, TLS, authorization, connections to other
// nodes, the data directory and metrics.
//
// A Node exists only for a data directory that is locked and belongs to it. It accepts no connection before
// Serve, and no handler is running once Serve has returned, except an HTTP handler that is about to.
//
// # Members
//
// GetMembers has the newest views that the node knows (package membership). They start as those of the cluster file.
// An outbox node or coordinator learns its own group's from the log. Every node keeps a call open to one member of each
// group, which returns at a change, and stores the result. A Raft group takes its voters from its log, and a gateway
// from the leader's answer. Only a cold start depends on the view: see AreViewsConfirmed.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wal"
)

// RunFunc is the entry point of a role. It registers its services, calls Serve, and returns once ctx has ended.
type RunFunc func(ctx context.Context, n *Node) error

// Options are the settings of one process that the cluster file does not hold.
type Options struct {
	// Insecure permits addresses outside loopback without TLS.
	Insecure bool
	// UnsafeSkipMembers is passed on to the node's Raft groups; see package replication.
	UnsafeSkipMembers []string
	// IsJoining means that the cluster file has this node only because the node has added itself to it.
	IsJoining bool
	// Views, if set, are committed views that the node starts with.
	Views *membershippb.MembershipViews
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Network defaults to SystemNetwork.
	Network Network
	// Process is what failpoints act on. It defaults to fault.SystemProcess.
	Process fault.Process
	// LogHandler defaults to text on standard error.
	LogHandler slog.Handler
}

// Node is one running member of a cluster.
type Node struct {
	// Dialer provides Dial and DialNode, and GetMembers. The roles take members from that, never from Config.
	*Dialer

	Config *cluster.Config
	// Spec is this node's entry in Config.
	Spec   *cluster.Node
	Name   string
	Logger *slog.Logger
	// Timing has the timeouts that depend on the network. They follow what Sites measures during Serve.
	Timing timing.Profile
	Sites  *SiteMonitor
	// Directory exists in FS and belongs entirely to the role. A gateway has none.
	Directory string
	// Format1Shard is the shard of a store directory that was created for one shard. It is nil for any other directory.
	Format1Shard *int
	// FS carries all file I/O of the role.
	FS vfs.FS
	// GRPC, HTTP and JSON accept registrations until Serve is called. JSON is mounted at /v1/ of HTTP and takes
	// the generated Register*HandlerServer functions.
	GRPC    *GRPCServer
	HTTP    *http.ServeMux
	JSON    *runtime.ServeMux
	Metrics *prometheus.Registry
	// DecodeRequest, if it is set before Serve, decodes the requests of JSON from their protobuf encoding. The role must then
	// bound the memory of the decoded requests, because their bodies stop counting towards limits.MaxUploadedHTTPBytes.
	DecodeRequest func(encoded []byte, message proto.Message) error
	// Faults is nil without fault injection and emulated links; its hooks accept a nil receiver.
	Faults            *fault.Injector
	UnsafeSkipMembers []string

	// Authorizer is nil without TLS.
	Authorizer     *security.Authorizer
	credentials    *security.Credentials
	health         *health.Server
	formatGuard    formatGuard
	largeRequests  transferSet
	largeResponses transferSet
	// conversionPermits has an element for each large body that is being converted for DecodeRequest.
	conversionPermits chan struct{}
	impairment        atomic.Pointer[error]
	directoryLock     io.Closer
	memberService     memberService
	// viewRecord is that of RunProcess, or nil.
	viewRecord ViewRecord
	// areViewsUnconfirmed is set from the start of an outbox node or coordinator until confirmViews has succeeded.
	areViewsUnconfirmed atomic.Bool
	// isDiskUsed is set by MarkDiskUsed.
	isDiskUsed atomic.Bool
	// supersedingMembers is set by supersedeHistory.
	supersedingMembers atomic.Pointer[membership.Cluster]

	// These are nil without TLS.
	anonymousGRPC, anonymousHTTP *anonymousConnections

	layoutRefusalLog rate.Sometimes
}

// New prepares the node with the given name. The caller must call Close.
func New(config *cluster.Config, name string, options Options) (*Node, error) {
	spec := config.FindNode(name)
	if spec == nil {
		return nil, fmt.Errorf("cluster %q has no node named %q", config.ClusterID, name)
	}
	if err := checkOptions(config, spec, options); err != nil {
		return nil, err
	}
	members, err := config.NewMembership()
	if err != nil {
		return nil, err
	}
	n := &Node{
		Config: config, Spec: spec, Name: name, Timing: timing.NewProfile(),
		FS:                cmp.Or(options.FS, wal.NewDirectFS(vfs.Default)),
		Metrics:           prometheus.NewRegistry(),
		UnsafeSkipMembers: options.UnsafeSkipMembers,
		health:            health.NewServer(),
		layoutRefusalLog:  rate.Sometimes{Interval: mismatchLogInterval},
	}
	handler := cmp.Or[slog.Handler](options.LogHandler, slog.NewTextHandler(os.Stderr, nil))
	n.Logger = slog.New(handler).With("node", name)
	if config.FaultInjection || len(config.EmulatedLinks) > 0 {
		n.Faults = fault.NewInjector(cmp.Or[fault.Process](options.Process, fault.SystemProcess{}))
	}
	if len(config.EmulatedLinks) > 0 {
		n.Faults.EmulateLinks(spec.Site, config.EmulatedLinks)
		n.Faults.RegisterLinkMetrics(n.Metrics)
	}
	if config.FaultInjection {
		n.FS = fault.NewFS(n.FS, n.Faults)
	}
	if err := n.loadSecurity(); err != nil {
		return nil, err
	}
	if spec.Role != cluster.RoleGateway {
		if err := n.openDirectory(); err != nil {
			return nil, err
		}
	}
	n.Dialer = newDialer(cmp.Or[Network](options.Network, SystemNetwork{}), config, members, name, n.credentials, n.Faults)
	if n.Directory != "" {
		n.loadViews()
	}
	if err := n.mergeViews(options.Views); err != nil {
		n.Logger.Warn("ignoring the members that the cluster has sent", "error", err)
	}
	if err := n.checkSkippedMembers(); err != nil {
		return nil, errors.Join(err, n.directoryLock.Close())
	}
	n.Sites = newSiteMonitor(n)
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.GRPC = n.newGRPCServer()
	genpinv1.RegisterFormatServiceServer(n.GRPC, &n.formatGuard)
	n.memberService.node = n
	membershippb.RegisterMembershipServiceServer(n.GRPC, &n.memberService)
	n.conversionPermits = make(chan struct{}, maxConcurrentConversions)
	n.HTTP, n.JSON = n.newHTTPMuxes()
	if config.FaultInjection {
		faultpb.RegisterFaultServiceServer(n.GRPC, n.Faults)
	}
	n.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	return n, nil
}

func (n *Node) checkSkippedMembers() error {
	for _, name := range n.UnsafeSkipMembers {
		if name == n.Name || n.GetOwnView().FindByName(name).ID == 0 {
			return fmt.Errorf("member to skip %q is not another member of the Raft groups of node %q", name, n.Name)
		}
	}
	return nil
}

func checkOptions(config *cluster.Config, spec *cluster.Node, options Options) error {
	if len(options.UnsafeSkipMembers) > 0 && !spec.Role.HasRaftGroups() {
		return fmt.Errorf("node %q has no Raft groups, so it has no member to skip", spec.Name)
	}
	if options.Insecure || config.Security.TLSDirectory != "" {
		return nil
	}
	grpcAddress, httpAddress := spec.GetListenAddresses()
	for _, address := range []string{grpcAddress, httpAddress} {
		if !cluster.IsLoopback(address) {
			return fmt.Errorf("node %q would listen on %s, which is not a loopback address, without TLS: "+
				"set security.tls_directory and security.token_file and run `genpin certificates`, or pass --insecure", spec.Name, address)
		}
	}
	return nil
}

func (n *Node) loadSecurity() (err error) {
	if n.Config.Security.TLSDirectory == "" {
		return nil
	}
	if n.credentials, err = security.LoadNodeCredentials(n.Config.Security.TLSDirectory, n.Name, n.Faults.GetWallTime); err != nil {
		return err
	}
	n.credentials.RegisterExpiry(n.Metrics)
	n.anonymousGRPC = newAnonymousConnections()
	n.anonymousHTTP = newAnonymousConnections()
	var tokens []security.Token
	if n.needsTokens() {
		if tokens, err = security.LoadTokens(n.Config.Security.TokenFile); err != nil {
			return err
		}
	}
	n.Authorizer = security.NewAuthorizer(tokens, n.Metrics)
	return nil
}

// needsTokens is true only for a node with public services, so that no other has the clients' secrets.
func (n *Node) needsTokens() bool {
	return n.credentials != nil && (n.Spec.Role == cluster.RoleGateway || n.Spec.Role == cluster.RoleOutbox)
}

// SetImpairment makes /healthz fail with cause, unless that is nil. gRPC health checks still pass, because
// other nodes use them to find out whether this one answers.
func (n *Node) SetImpairment(cause error) { n.impairment.Store(&cause) }

// IsServing returns what gRPC health checks report.
func (n *Node) IsServing() bool { return n.isServing.Load() }

// SetServing sets what gRPC health checks and /healthz report. A new node is not serving.
func (n *Node) SetServing(isServing bool) {
	if n.isServing.Swap(isServing) == isServing {
		return
	}
	status := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if isServing {
		status = grpc_health_v1.HealthCheckResponse_SERVING
	}
	n.health.SetServingStatus("", status)
}

// Run runs a role until ctx ends, which is not an error, and then closes the node.
func (n *Node) Run(ctx context.Context, run RunFunc) error {
	defer context.AfterFunc(ctx, n.Faults.Close)()
	err := run(ctx, n)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil
	}
	return errors.Join(err, n.Close())
}

// Close closes the connections to other nodes and unlocks the data directory. The role must have stopped.
func (n *Node) Close() error {
	n.Faults.Close()
	n.GRPC.Stop()
	errs := []error{n.Dialer.Close()}
	if faultFS, ok := n.FS.(*fault.FS); ok {
		errs = append(errs, faultFS.Flush())
	}
	if n.directoryLock != nil {
		errs = append(errs, n.directoryLock.Close())
		n.directoryLock = nil
	}
	return errors.Join(errs...)
}
