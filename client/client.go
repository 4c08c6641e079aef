// Package client is the Go client of genpin.
//
// A Client multiplexes reads over one stream per gateway and hedges and fails over between them. A Session
// keeps reads from going backwards, a Snapshot pins several reads to one generation, and a Producer
// pipelines the transactions of one stream. All of them are safe for concurrent use.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fence"
	"github.com/bilmora/genpin/internal/schema"
)

// Error is the type of every error that a server returns; get it with errors.As. Reason is one of
// the reasons in docs/api.md, and Metadata names the store, shard or field at fault.
type Error = apierror.Error

// ErrClosed is returned by calls on a closed Client or Producer.
var ErrClosed = errors.New("genpin: closed")

// Options configures a Client.
type Options struct {
	// Gateways holds gRPC addresses (host:port). List those of every site: reads are spread over the
	// nearest site's that answer in time. A client that has all gateways also learns of those that join later.
	Gateways []string
	// Outbox holds the outbox nodes' gRPC addresses. If it is empty, a gateway supplies them, and the client
	// fetches them again after a failed attempt.
	Outbox []string
	// TLS is nil for a cluster without TLS.
	TLS *tls.Config
	// Token is the bearer token, if the cluster requires one.
	Token string
	// ClusterID is the cluster's cluster_id. Servers of any other cluster refuse the client's calls. If it is empty,
	// the client adopts that of the first server that answers.
	ClusterID string
	// MaxStaleness, unless it is 0, is the max_staleness of every read that has none of its own, and no lease or page
	// token. Such reads need no round trip to another site. A read whose MaxStaleness is 0 gets the newest generation.
	MaxStaleness time.Duration
	// DocumentCache keeps the bodies of search results. If it is nil, the client shares DefaultDocumentCache, which
	// grows to 256 MiB.
	DocumentCache *DocumentCache
	// Dial, if set, opens every connection, for example through a tunnel. TLS is added on top of its result.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Client is a connection to one cluster.
type Client struct {
	options  Options
	identity *clusterIdentity
	lifetime context.Context
	cancel   context.CancelFunc

	gateways    *endpointPool
	reads       *readMultiplexer
	outbox      atomic.Pointer[endpointPool]
	chunkOrder  chunkOrder
	failedOpens failedOpens
	// schemaIndexes maps a schemaKey to a *schema.Index. schemaFetchCount counts the insertions.
	schemaIndexes    sync.Map
	schemaFetchCount atomic.Uint64
	// schemaFetches maps a schemaKey to its running *schemaFetch of the highest generation.
	schemaFetches sync.Map

	mutex     sync.Mutex
	endpoints map[string]*endpoint
}

// New returns a Client. It connects on first use.
func New(options Options) (*Client, error) {
	if len(options.Gateways) == 0 {
		return nil, errors.New("genpin: Options.Gateways is empty")
	}
	if options.Token != "" && options.TLS == nil {
		return nil, errors.New("genpin: Options.Token requires Options.TLS")
	}
	if options.MaxStaleness < 0 {
		return nil, fmt.Errorf("genpin: Options.MaxStaleness is %v: expected at least 0", options.MaxStaleness)
	}
	if options.DocumentCache == nil {
		options.DocumentCache = DefaultDocumentCache
	}
	c := &Client{options: options, identity: newClusterIdentity(options.ClusterID), endpoints: map[string]*endpoint{}}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	var err error
	if c.gateways, err = c.newPool(options.Gateways); err != nil {
		return nil, errors.Join(err, c.closeEndpoints())
	}
	c.reads = newReadMultiplexer(c.gateways.listEndpoints())
	c.gateways.onLocation = c.reads.updateDistances
	c.gateways.startDiscovery = sync.OnceFunc(func() { go c.followGateways() })
	return c, nil
}

// Close fails all calls in progress and closes the connections.
func (c *Client) Close() error {
	c.reads.close()
	return c.closeEndpoints()
}

func (c *Client) closeEndpoints() error {
	c.cancel()
	c.mutex.Lock()
	endpoints := c.endpoints
	c.endpoints = map[string]*endpoint{}
	c.mutex.Unlock()
	var err error
	for _, endpoint := range endpoints {
		err = errors.Join(err, endpoint.connection.Close())
	}
	return err
}

// GetSchema returns the schema of the newest published generation.
func (c *Client) GetSchema(ctx context.Context) (*genpinv1.Schema, error) {
	return c.fetchSchema(ctx, &genpinv1.GetSchemaRequest{})
}

func (c *Client) fetchSchema(ctx context.Context, request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	return callWithFailover(ctx, c.gateways, func(ctx context.Context, connection *grpc.ClientConn) (*genpinv1.Schema, error) {
		return genpinv1.NewReadServiceClient(connection).GetSchema(ctx, request)
	})
}

// GetOutboxSchema returns the schema that appends are validated against. It works during an initial load.
func (c *Client) GetOutboxSchema(ctx context.Context) (*genpinv1.Schema, error) {
	return callOutbox(ctx, c, genpinv1.AppendServiceClient.GetSchema, &genpinv1.GetSchemaRequest{})
}

// ExtendSchema adds what addition has and the cluster's schema lacks, and returns the result.
func (c *Client) ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	extended, err := fence.ExtendSchema(addition, func(addition *genpinv1.Schema) (*genpinv1.Schema, error) {
		return callAdmin(ctx, c, genpinv1.AdminServiceClient.ExtendSchema, addition)
	})
	if err != nil {
		return nil, err
	}
	if err := schema.CheckExtended(addition, extended); err != nil {
		return nil, err
	}
	return extended, nil
}

// DropFromSchema hides groups and columns from the reads of all later generations, and returns the resulting schema.
// Writes to them are refused, and their names cannot be used again.
func (c *Client) DropFromSchema(ctx context.Context, request *genpinv1.DropFromSchemaRequest) (*genpinv1.Schema, error) {
	return callAdmin(ctx, c, genpinv1.AdminServiceClient.DropFromSchema, request)
}

// OpenCluster ends an initial load.
func (c *Client) OpenCluster(ctx context.Context) (*genpinv1.OpenClusterResponse, error) {
	return callAdmin(ctx, c, genpinv1.AdminServiceClient.OpenCluster, &genpinv1.OpenClusterRequest{})
}

// GetStatus returns the state of the coordinators, the outbox and the store replicas.
func (c *Client) GetStatus(ctx context.Context) (*genpinv1.ClusterStatus, error) {
	return callAdmin(ctx, c, genpinv1.AdminServiceClient.GetStatus, &genpinv1.GetStatusRequest{})
}

// MoveShards records which hosts are to hold the shards of a store. GetStatus shows the progress of the moves.
func (c *Client) MoveShards(ctx context.Context, request *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
	return fence.MoveShards(ctx, request, func(request *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
		return callAdmin(ctx, c, genpinv1.AdminServiceClient.MoveShards, request)
	})
}

// SplitShards doubles the shards of a store. GetStatus shows the progress among the moves.
func (c *Client) SplitShards(ctx context.Context, request *genpinv1.SplitShardsRequest) (*genpinv1.SplitShardsResponse, error) {
	return callAdmin(ctx, c, genpinv1.AdminServiceClient.SplitShards, request)
}

// WatchGenerations calls onPublished with increasing published generations until ctx ends.
func (c *Client) WatchGenerations(ctx context.Context, onPublished func(generation uint64)) error {
	var newest uint64
	for {
		_, err := callWithFailover(ctx, c.gateways, func(ctx context.Context, connection *grpc.ClientConn) (any, error) {
			stream, err := genpinv1.NewReadServiceClient(connection).WatchGenerations(ctx, &genpinv1.WatchGenerationsRequest{})
			for err == nil {
				var update *genpinv1.WatchGenerationsResponse
				if update, err = stream.Recv(); update.GetGeneration() > newest {
					newest = update.Generation
					onPublished(newest)
				}
			}
			return nil, err
		})
		if ctx.Err() != nil || !c.gateways.canRetry(err) {
			return err
		}
	}
}

// unaryMethod is a method expression of a generated gRPC client.
type unaryMethod[Service, Request, Response any] func(Service, context.Context, Request, ...grpc.CallOption) (Response, error)

func callAdmin[Request, Response any](ctx context.Context, c *Client,
	method unaryMethod[genpinv1.AdminServiceClient, Request, Response], request Request) (Response, error) {
	return callWithFailover(ctx, c.gateways, func(ctx context.Context, connection *grpc.ClientConn) (Response, error) {
		return method(genpinv1.NewAdminServiceClient(connection), ctx, request)
	})
}

func callOutbox[Request, Response any](ctx context.Context, c *Client,
	method unaryMethod[genpinv1.AppendServiceClient, Request, Response], request Request) (response Response, err error) {
	pool, err := c.getOutboxPool(ctx)
	if err != nil {
		return response, err
	}
	return callWithFailover(ctx, pool, func(ctx context.Context, connection *grpc.ClientConn) (Response, error) {
		return method(genpinv1.NewAppendServiceClient(connection), ctx, request)
	})
}
