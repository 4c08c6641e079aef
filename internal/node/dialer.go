package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wait"
)

const healthPollInterval = 20 * time.Millisecond

// Dialer holds one lazily established, self-reconnecting gRPC connection for each node that was asked for.
type Dialer struct {
	// memberRegistry provides GetMembers and WatchMembers.
	*memberRegistry

	network     Network
	config      *cluster.Config
	callerName  string
	credentials *security.Credentials
	faults      *fault.Injector
	// encodedLayout is the value of layoutHeader.
	encodedLayout string
	// isServing is Node.IsServing, and false for a tool.
	isServing atomic.Bool

	mutex sync.Mutex
	// connections is nil after Close.
	connections   map[dialTarget]*grpc.ClientConn
	directClients []*direct.Client
	// addedNodes are those of AddNode.
	addedNodes []*cluster.Node
}

type dialTarget struct{ name, address string }

// NewDialer returns a Dialer for a tool that is not a node. With TLS it presents the operator certificate.
func NewDialer(config *cluster.Config) (*Dialer, error) { return NewDialerOn(SystemNetwork{}, config) }

// NewDialerOn is NewDialer for another network.
func NewDialerOn(network Network, config *cluster.Config) (*Dialer, error) {
	members, err := config.NewMembership()
	if err != nil {
		return nil, err
	}
	if config.Security.TLSDirectory == "" {
		return newDialer(network, config, members, "", nil, nil), nil
	}
	operatorCredentials, err := security.LoadOperatorCredentials(config.Security.TLSDirectory)
	if err != nil {
		return nil, err
	}
	return newDialer(network, config, members, "", operatorCredentials, nil), nil
}

func newDialer(network Network, config *cluster.Config, members membership.Cluster, callerName string,
	credentials *security.Credentials, faults *fault.Injector,
) *Dialer {
	return &Dialer{
		memberRegistry: newMemberRegistry(members),
		network:        network, config: config, callerName: callerName, credentials: credentials, faults: faults,
		encodedLayout: getLayout(config).Encode(),
		connections:   map[dialTarget]*grpc.ClientConn{},
	}
}

// Dial returns the shared connection to a node, given by its name or by its address.
// It does not block, and the caller must not close the connection.
func (d *Dialer) Dial(nameOrAddress string) (*grpc.ClientConn, error) {
	for _, member := range d.GetMembers().ListNodes() {
		if member.Name == nameOrAddress || member.Address == nameOrAddress && member.State != membership.StateLeaving {
			return d.DialNode(member.Name, member.Address)
		}
	}
	d.mutex.Lock()
	nodes := append(d.config.ListNodes(), d.addedNodes...)
	d.mutex.Unlock()
	for _, spec := range nodes {
		if spec.Name == nameOrAddress || spec.Address == nameOrAddress {
			return d.DialNode(spec.Name, spec.Address)
		}
	}
	return d.DialNode("", nameOrAddress)
}

// AddNode lets Dial find a node that neither the cluster file nor the members have.
func (d *Dialer) AddNode(spec *cluster.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addedNodes = append(d.addedNodes, spec)
}

// DialNode is Dial for a route that was learned at run time. Calls fail if another node has taken over the address.
func (d *Dialer) DialNode(name, address string) (*grpc.ClientConn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("%q is neither the name of a node nor a host:port address", address)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.connections == nil {
		return nil, fmt.Errorf("dial %s: %w", address, net.ErrClosed)
	}
	target := dialTarget{name: name, address: address}
	if connection := d.connections[target]; connection != nil {
		return connection, nil
	}
	// The passthrough resolver leaves DNS to each connection attempt; gRPC's own re-resolves at most every 30 s.
	connection, err := grpc.NewClient("passthrough:///"+address, d.prepareDialOptions(target)...)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	d.connections[target] = connection
	return connection, nil
}

// prepareDialOptions registers a client for the target's direct streams. The caller holds the mutex.
func (d *Dialer) prepareDialOptions(target dialTarget) []grpc.DialOption {
	directClient := &direct.Client{
		Encoding: direct.Encoding{Codec: codec{}, MaxMessageBytes: MaxMessageSize},
		Headers: map[string]string{
			clusterIDHeader: d.config.ClusterID, callerHeader: d.callerName, targetHeader: target.name, layoutHeader: d.encodedLayout,
			formatHeader: strconv.Itoa(int(format.Current)),
		},
		IsDirect: isDirectMethod,
		Dial: func(ctx context.Context) (net.Conn, error) {
			return d.faults.Dial(ctx, cmp.Or(target.name, target.address), d.findSite(target.name), func() (net.Conn, error) {
				return d.network.Dial(ctx, target.address)
			})
		},
	}
	d.directClients = append(d.directClients, directClient)
	transportCredentials := insecure.NewCredentials()
	if d.credentials != nil {
		directClient.TLS = d.credentials.NewClientConfig()
		transportCredentials = credentials.NewTLS(directClient.TLS)
	}
	var socket atomic.Pointer[net.Conn]
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := directClient.Dial(ctx)
		if err == nil {
			socket.Store(&conn)
		}
		return conn, err
	}
	// gRPC would keep a working connection to the wrong node for ever. The next one resolves the address again.
	closeMisdirectedSocket := func(err error) {
		if err != nil && apierror.GetReason(err) == apierror.IdentityMismatch {
			if conn := socket.Swap(nil); conn != nil {
				(*conn).Close()
			}
		}
	}
	return []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithPerRPCCredentials(callHeaders(directClient.Headers)),
		grpc.WithContextDialer(dialSocket),
		grpc.WithStreamInterceptor(directClient.InterceptStream),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
		// gRPC pings at most every 10 s, so protocols that must notice a dead peer sooner have their own heartbeats.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithWriteBufferSize(socketBufferSize),
		grpc.WithReadBufferSize(socketBufferSize),
		experimental.WithBufferPool(direct.BufferPool),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.OnFinish(closeMisdirectedSocket)),
	}
}

// findSite returns the site of the node with the given name, or "" if it has none or is unknown.
func (d *Dialer) findSite(name string) string {
	if spec := d.config.FindNode(name); spec != nil {
		return spec.Site
	}
	return d.GetMembers().FindNode(name).Site
}

// isDirectMethod selects the long-lived streams that carry a message for every generation or batch of reads.
// Calls with the option direct.Bulk are direct too.
func isDirectMethod(method string) bool {
	switch method {
	case genpinv1.StoreService_Read_FullMethodName, genpinv1.HostService_ReportHostProgress_FullMethodName,
		genpinv1.CoordinatorService_Confirm_FullMethodName, genpinv1.CoordinatorService_ReportProgress_FullMethodName,
		genpinv1.CoordinatorService_WatchPublications_FullMethodName, "/genpin.v1.OutboxPeerService/SyncCuts":
		return true
	}
	return false
}

// WaitUntilServing polls the health of the named node until it reports that it is serving or ctx ends.
func (d *Dialer) WaitUntilServing(ctx context.Context, name string) error {
	connection, err := d.Dial(name)
	if err != nil {
		return err
	}
	for {
		response, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING {
			return nil
		}
		if wait.Sleep(ctx, healthPollInterval) != nil {
			return fmt.Errorf("node %q is not serving: %w", name, cmp.Or(err, ctx.Err()))
		}
	}
}

// Close closes every connection.
func (d *Dialer) Close() error {
	d.mutex.Lock()
	connections, directClients := d.connections, d.directClients
	d.connections = nil
	d.directClients = nil
	d.mutex.Unlock()
	var errs []error
	for _, connection := range connections {
		errs = append(errs, connection.Close())
	}
	for _, client := range directClients {
		client.Close()
	}
	return errors.Join(errs...)
}

// callHeaders adds fixed metadata to every call.
type callHeaders map[string]string

func (h callHeaders) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return h, nil
}

func (callHeaders) RequireTransportSecurity() bool { return false }
