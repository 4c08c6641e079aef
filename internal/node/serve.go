package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/limits"
)

// shutdownGracePeriod lets unary calls finish. It is short because streams never finish by themselves.
const shutdownGracePeriod = 100 * time.Millisecond

// Serve answers gRPC and HTTP calls until ctx ends, cancels the calls in progress, waits for their gRPC handlers
// and returns nil. It returns an error if it cannot listen.
func (n *Node) Serve(ctx context.Context) error {
	grpcAddress, httpAddress := n.Spec.GetListenAddresses()
	grpcListener, err := n.network.Listen(grpcAddress)
	if err != nil {
		return fmt.Errorf("node %q cannot serve gRPC: %w", n.Name, err)
	}
	defer grpcListener.Close()
	httpListener, err := n.network.Listen(httpAddress)
	if err != nil {
		return fmt.Errorf("node %q cannot serve HTTP: %w", n.Name, err)
	}
	defer httpListener.Close()
	httpServer := &http.Server{
		Handler:           n.newHTTPHandler(),
		ConnContext:       addConnection,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    limits.MaxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(n.Logger.Handler(), slog.LevelWarn),
	}
	n.Logger.Info("listening", "role", n.Spec.Role, "address", grpcAddress, "http_address", httpAddress, "tls", n.credentials != nil)

	if n.Authorizer != nil {
		n.Authorizer.CheckNode = n.checkNodeCertificate
	}
	n.memberService.peerCalls.listenTime.Store(new(time.Now()))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { n.maintainViews(ctx); return nil })
	group.Go(func() error { n.Sites.run(ctx); return nil })
	if n.needsTokens() {
		group.Go(func() error { n.Authorizer.FollowFile(ctx, n.Config.Security.TokenFile, n.Logger); return nil })
	}
	group.Go(func() error { return n.GRPC.Serve(n.Faults.WrapListener(n.anonymousGRPC.wrapListener(grpcListener))) })
	group.Go(func() error {
		if n.credentials == nil {
			return httpServer.Serve(httpListener)
		}
		httpServer.TLSConfig = n.credentials.NewServerConfig()
		return httpServer.ServeTLS(n.anonymousHTTP.wrapListener(httpListener), "", "")
	})
	<-ctx.Done()
	n.shutDown(httpServer)
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

func (n *Node) shutDown(httpServer *http.Server) {
	n.SetServing(false)
	n.Faults.Close()
	graceContext, cancel := context.WithTimeout(context.Background(), shutdownGracePeriod)
	defer cancel()
	context.AfterFunc(graceContext, n.GRPC.Stop)
	n.GRPC.direct.Stop()
	n.GRPC.GracefulStop()
	if httpServer.Shutdown(graceContext) != nil {
		httpServer.Close()
	}
}
