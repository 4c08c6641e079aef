package node

import (
	"context"
	"crypto/tls"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/security"
)

// MaxMessageSize is the size limit of a message between nodes.
const MaxMessageSize = 256 << 20

const (
	// Fixed windows spare the pings with which gRPC would otherwise estimate bandwidth, a wake-up for each.
	streamWindowSize     = 8 << 20
	connectionWindowSize = 64 << 20
	socketBufferSize     = 128 << 10
	keepaliveInterval    = 10 * time.Second
	keepaliveTimeout     = 5 * time.Second
)

// Nodes send these headers with every call.
const (
	clusterIDHeader = "genpin-cluster-id"
	callerHeader    = "genpin-caller"
	targetHeader    = "genpin-target"
	layoutHeader    = "genpin-layout"
)

// GRPCServer serves every registered streaming method both over HTTP/2 and as a direct stream.
type GRPCServer struct {
	*grpc.Server
	direct *direct.Server
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *GRPCServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	s.Server.RegisterService(service, implementation)
	s.direct.RegisterService(service, implementation)
}

// Stop ends all calls and waits for their handlers.
func (s *GRPCServer) Stop() {
	s.Server.Stop()
	s.direct.Stop()
}

func (n *Node) newGRPCServer() *GRPCServer {
	maxReceiveSize := MaxMessageSize
	if n.Spec.Role == cluster.RoleGateway {
		// The slack admits a batch around a read of the largest size, and lets the gateway name a small excess.
		maxReceiveSize = limits.MaxReadBatchBytes
	}
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(direct.BufferPool),
		grpc.MaxRecvMsgSize(maxReceiveSize),
		grpc.MaxHeaderListSize(limits.MaxHeaderBytes),
		grpc.MaxConcurrentStreams(limits.MaxCallsPerConnection),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.WriteBufferSize(socketBufferSize),
		grpc.ReadBufferSize(socketBufferSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		// Stop waits for connections that are still in their handshake.
		grpc.ConnectionTimeout(keepaliveTimeout),
		grpc.WaitForHandlers(true),
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			return n.admitCall(ctx, info.FullMethodName, info.Header)
		}),
	}
	transportCredentials := insecure.NewCredentials()
	if n.credentials != nil {
		transportCredentials = credentials.NewTLS(n.credentials.NewServerConfig())
	}
	encoding := direct.Encoding{Codec: codec{}, MaxMessageBytes: maxReceiveSize}
	directServer := direct.NewServer(transportCredentials, encoding, func(ctx context.Context, method string) (context.Context, error) {
		if err := n.identifyCaller(ctx); err != nil {
			return ctx, err
		}
		headers, _ := metadata.FromIncomingContext(ctx)
		return n.admitCall(ctx, method, headers)
	})
	options = append(options, grpc.Creds(directServer))
	if n.Faults != nil {
		options = append(options, n.getPartitionInterceptors()...)
	}
	server := grpc.NewServer(options...)
	server.RegisterService(n.newHealthServiceDescription(), n.health)
	reflection.Register(server)
	return &GRPCServer{server, directServer}
}

// admitCall runs on a call's headers, so a refused caller cannot make the node buffer or decode a message.
func (n *Node) admitCall(ctx context.Context, method string, headers metadata.MD) (context.Context, error) {
	if err := n.checkClusterID(getHeader(headers, clusterIDHeader)); err != nil {
		return ctx, err
	}
	if target := getHeader(headers, targetHeader); target != "" && target != n.Name {
		return ctx, apierror.New(apierror.IdentityMismatch, "the node at %s is %q, not %q", n.Spec.Address, n.Name, target)
	}
	scope := getMethodScope(method)
	if method == membershippb.MembershipService_ExchangeViews_FullMethodName && n.hasRemovedCertificate(ctx) {
		scope = security.ScopeNone
	}
	admission, err := n.Authorizer.Authorize(scope, getTLSState(ctx), getHeader(headers, "authorization"))
	if err == nil {
		err = n.checkCallingNode(ctx, method, headers)
	}
	if err != nil {
		return ctx, err
	}
	if caller, exists := peer.FromContext(ctx); exists && n.anonymousGRPC != nil && scope != security.ScopeNone {
		n.anonymousGRPC.markAuthenticated(caller.Addr.String())
	}
	return admission.BindCall(ctx, func() { direct.GetConnection(ctx).Close() }), nil
}

// checkCallingNode refuses a node with another layout or an earlier format, or one that is no member.
func (n *Node) checkCallingNode(ctx context.Context, method string, headers metadata.MD) error {
	n.recordPeerCall(method, getHeader(headers, callerHeader))
	// A caller that is wrong about the members must be able to learn them.
	isMembershipCall := strings.HasPrefix(method, "/genpin.v1.MembershipService/")
	if err := n.checkLayout(getHeader(headers, callerHeader), getHeader(headers, layoutHeader), !isMembershipCall); err != nil {
		return err
	}
	if err := n.checkCallerIsMember(getHeader(headers, callerHeader)); err != nil && !isMembershipCall {
		return err
	}
	err := n.formatGuard.admitCall(ctx, method, headers)
	if err != nil {
		// The refused release may log nothing.
		n.layoutRefusalLog.Do(func() { n.Logger.Error("refused a call", "error", err) })
	}
	return err
}

// checkClusterID accepts a caller that names no cluster.
func (n *Node) checkClusterID(clusterID string) error {
	if clusterID != "" && clusterID != n.Config.ClusterID {
		return apierror.New(apierror.IdentityMismatch, "node %q at %s belongs to cluster %q, not %.80q", n.Name, n.Spec.Address, n.Config.ClusterID, clusterID)
	}
	return nil
}

// getTLSState returns nil for a call without TLS.
func getTLSState(ctx context.Context) *tls.ConnectionState {
	if caller, ok := peer.FromContext(ctx); ok {
		if tlsInfo, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
			return &tlsInfo.State
		}
	}
	return nil
}

// getMethodScope returns what a gRPC method requires. A service that is not listed is internal.
func getMethodScope(fullMethod string) security.Scope {
	service, method, _ := strings.Cut(strings.TrimPrefix(fullMethod, "/"), "/")
	switch service {
	case "grpc.health.v1.Health":
		return security.ScopeNone
	case "grpc.reflection.v1.ServerReflection", "grpc.reflection.v1alpha.ServerReflection":
		return security.ScopeAny
	case "genpin.v1.ReadService":
		if method == "GetSchema" || method == "GetEndpoints" {
			return security.ScopeAny
		}
		return security.ScopeRead
	case "genpin.v1.AppendService":
		if method == "GetSchema" {
			return security.ScopeAny
		}
		if method == "ExportShard" {
			return security.ScopeAdmin
		}
		return security.ScopeAppend
	case "genpin.v1.AdminService":
		if method == "ListSnapshots" {
			return security.ScopeAny
		}
		return security.ScopeAdmin
	}
	return security.ScopeInternal
}

// identifyCaller tells the fault injector which node is at the other end of an accepted connection.
func (n *Node) identifyCaller(ctx context.Context) error {
	names := metadata.ValueFromIncomingContext(ctx, callerHeader)
	caller, ok := peer.FromContext(ctx)
	if n.Faults == nil || !ok || len(names) == 0 {
		return nil
	}
	return n.Faults.IdentifyPeer(ctx, caller.Addr, names[0])
}

func (n *Node) getPartitionInterceptors() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := n.identifyCaller(ctx); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := n.identifyCaller(stream.Context()); err != nil {
				return err
			}
			return handler(server, stream)
		}),
	}
}

func getHeader(headers metadata.MD, key string) string {
	if values := headers[key]; len(values) > 0 {
		return values[0]
	}
	return ""
}
