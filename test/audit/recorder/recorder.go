// Package recorder drives a cluster through its public API and records every attempt of every call.
//
// It uses the generated gRPC stubs, HTTP/JSON and both clients, and judges nothing. It keeps a history decidable: every write
// has a marker, every write that competes with others for a key is repeated until it has a receipt or is known to be
// fenced, and a final scan reads every key that was ever sent.
package recorder

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	genpin "github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	producerCount   = 4
	oneOffCount     = 2
	scanConcurrency = 16
	// initialLoadDuration is how long the clients run before they open a closed cluster.
	initialLoadDuration = 5 * time.Second
)

// Options configures a Recorder. The cluster must be empty.
type Options struct {
	Header                history.Header
	Gateways, OutboxNodes []Endpoint
	// Dial opens every connection except those of the Python client.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS is nil for a cluster without TLS. Token needs every scope.
	TLS   *tls.Config
	Token string
	// CAFile has the authority of TLS.
	CAFile string
	// Python, if set, is an interpreter that can import the Python client.
	Python string
	// Upgraded, unless it is nil, is closed once the cluster supports staged transactions and sources.
	Upgraded <-chan struct{}
	// UsesReverseHops adds a client that declares reversible edge types during the load, and reads their reverse edges.
	UsesReverseHops bool
	// SpanInterval is the mean time between staged transactions that are too large for one generation.
	SpanInterval time.Duration
	// BurstInterval is the mean pause between two bursts of reads. A short one overloads the gateways continuously.
	BurstInterval time.Duration
	// Dimension is that of the vectors, at least MinDimension.
	Dimension int
	// CustomerCount and DocumentCount size the key space that the streams and backfills share.
	CustomerCount, DocumentCount int
	// ReaderCount is the number of readers for each of the four read modes.
	ReaderCount int
	// Interval is the mean pause of each client between two operations.
	Interval time.Duration
}

// Recorder holds what its clients share.
type Recorder struct {
	Options
	writer                *history.Writer
	gateways, outboxNodes []connection
	httpClient            *http.Client
	goClient              *genpin.Client
	prototypes            [][]float32

	clientCount, markerCount atomic.Uint64
	// addedColumnCount is the number of columns that ExtendSchema has acknowledged.
	addedColumnCount atomic.Int64
	// capturedSequence is the last acknowledged sequence number of capturedStream.
	capturedSequence atomic.Uint64
	// isCapturedStreamOpen is set once a chunk may name capturedStream.
	isCapturedStreamOpen atomic.Bool

	mutex sync.Mutex
	// keyScans and markerScans hold the requests that read every key sent so far.
	keyScans, markerScans map[string]*genpinv1.GetContextRequest
	newestReceipt         *genpinv1.AppendResponse
	newestOneOffSpace     keySpace
	leases                []lease
}

// client is the state of one goroutine.
type client struct {
	*Recorder
	random *rand.Rand
	// predicateRandom draws predicates, the properties that they test, and notes, so that those do not shift the other choices.
	predicateRandom *rand.Rand
	// entityRandom draws unique keys and entity references.
	entityRandom *rand.Rand
}

// New connects to a cluster. The caller must call Close.
func New(options Options, writer *history.Writer) (*Recorder, error) {
	if options.Dimension < MinDimension {
		return nil, fmt.Errorf("dimension is %d, expected at least %d", options.Dimension, MinDimension)
	}
	r := &Recorder{
		Options: options, writer: writer,
		httpClient: &http.Client{Transport: &http.Transport{
			DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return options.Dial(ctx, address) },
			MaxIdleConnsPerHost: scanConcurrency,
			TLSClientConfig:     options.TLS,
		}},
		keyScans: map[string]*genpinv1.GetContextRequest{}, markerScans: map[string]*genpinv1.GetContextRequest{},
	}
	r.newestOneOffSpace = r.getSharedSpace()
	r.prototypes = generatePrototypes(r.newClient().random, options.Dimension)
	var err error
	if r.goClient, err = newGoClient(options); err != nil {
		return nil, err
	}
	var gatewayError, outboxError error
	r.gateways, gatewayError = r.dialEndpoints(options.Gateways)
	r.outboxNodes, outboxError = r.dialEndpoints(options.OutboxNodes)
	if err := errors.Join(gatewayError, outboxError); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close closes the connections.
func (r *Recorder) Close() {
	for _, target := range slices.Concat(r.gateways, r.outboxNodes) {
		_ = target.Close()
	}
	r.httpClient.CloseIdleConnections()
	_ = r.goClient.Close()
}

func (r *Recorder) newClient() *client {
	number := r.clientCount.Add(1)
	return &client{r, rand.New(rand.NewPCG(r.Header.Seed, number)), rand.New(rand.NewPCG(^r.Header.Seed, number)),
		rand.New(rand.NewPCG(r.Header.Seed, ^number))}
}

// CreateSchema must succeed before Run. It lets every gateway that answers confirm the schema's publication, because a
// max_staleness read at a distant one may otherwise get the generation before, and rightly be refused.
func (r *Recorder) CreateSchema(ctx context.Context) error {
	if err := r.newClient().callUntilSuccess(ctx, history.ExtendSchema, r.buildSchema(0), &genpinv1.Schema{}); err != nil {
		return err
	}
	for _, gateway := range r.gateways {
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = genpinv1.NewReadServiceClient(gateway).GetSchema(callContext, &genpinv1.GetSchemaRequest{})
		cancel()
	}
	return nil
}

// Run runs the clients until load ends, and then until their unfinished writes are resolved or ctx ends.
func (r *Recorder) Run(ctx, load context.Context) error {
	// A backfill chunk waits for capturedStream, so the producers outlast the backfills.
	producerLoad, stopProducers := context.WithCancel(ctx)
	defer stopProducers()
	var producers, others errgroup.Group
	startClient := func(group *errgroup.Group, run func(*client) error) {
		c := r.newClient()
		group.Go(func() error { return run(c) })
	}
	for index := range producerCount {
		startClient(&producers, func(c *client) error { return c.runProducer(ctx, producerLoad, fmt.Sprint("stream-", index)) })
	}
	startClient(&others, func(c *client) error { return c.runChain(ctx, load) })
	startClient(&others, func(c *client) error {
		return c.runGoProducer(ctx, load, goProducerStream, 4, (*goProducer).submitTransaction)
	})
	startClient(&others, func(c *client) error { return c.runStagingProducer(ctx, load, smallStagingStream, 20*c.Interval, 0) })
	startClient(&others, func(c *client) error {
		return c.runStagingProducer(ctx, load, largeStagingStream, c.SpanInterval, spanPaddingCount)
	})
	startClient(&others, func(c *client) error { return c.runSources(ctx, load) })
	startClient(&others, func(c *client) error { c.runReadBursts(load, float64(c.BurstInterval)/float64(c.Interval)); return nil })
	startClient(&others, func(c *client) error { return c.runSchemaGrowth(ctx, load) })
	for _, store := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT} {
		startClient(&others, func(c *client) error { return c.runBackfills(ctx, load, store) })
	}
	if r.Header.IsInitialLoad {
		startClient(&others, func(c *client) error {
			_ = wait.Sleep(load, initialLoadDuration)
			return c.callUntilSuccess(ctx, history.OpenCluster, &genpinv1.OpenClusterRequest{}, &genpinv1.OpenClusterResponse{})
		})
	}
	if r.Python != "" {
		startClient(&others, func(c *client) error { return c.runPythonReader(ctx, load) })
	}
	for range oneOffCount {
		startClient(&others, func(c *client) error { c.runOneOffAppends(load); return nil })
	}
	for index := range r.ReaderCount * readModeCount {
		startClient(&others, func(c *client) error { c.runReader(load, index%readModeCount); return nil })
	}
	for _, gateway := range r.gateways {
		others.Go(func() error { r.runWatcher(load, gateway); return nil })
	}
	startClient(&others, func(c *client) error {
		if !c.waitForUpgrade(load) {
			return nil
		}
		return c.runGoProducer(ctx, load, goStagingStream, 20, (*goProducer).submitStagedTransaction)
	})
	if r.Python != "" {
		startClient(&others, func(c *client) error { return c.runPythonProducer(ctx, load) })
	}
	startClient(&others, func(c *client) error { return c.runStagingProducer(ctx, load, resumedStagingStream, 20*c.Interval, 0) })
	if r.UsesReverseHops {
		startClient(&others, func(c *client) error { return c.runReverseHops(ctx, load) })
	}
	err := others.Wait()
	stopProducers()
	return errors.Join(err, producers.Wait())
}

// ScanKeys reads every key that was ever sent, the markers last, at generations that hold every receipt.
func (r *Recorder) ScanKeys(ctx context.Context) error {
	c := r.newClient()
	var receipt genpinv1.AppendResponse
	barrier := &genpinv1.AppendRequest{}
	for barrier.Transactions == nil {
		barrier.Transactions = []*genpinv1.Transaction{{Events: c.buildMarker(c.allocateMarker())}}
		if failure := c.callOnce(history.Append, barrier, &receipt, callTimeout); failure != nil {
			if barrier.Transactions = nil; wait.Sleep(ctx, retryDelay) != nil {
				return fmt.Errorf("append before the scan: %w", failure)
			}
		}
	}
	return r.runScans(ctx, receipt.SessionToken)
}

func (r *Recorder) runScans(ctx context.Context, sessionToken string) error {
	for _, scans := range []map[string]*genpinv1.GetContextRequest{r.keyScans, r.markerScans} {
		var group errgroup.Group
		group.SetLimit(scanConcurrency)
		for _, key := range slices.Sorted(maps.Keys(scans)) {
			c := r.newClient()
			scans[key].SessionToken = sessionToken
			group.Go(func() error {
				return c.callUntilSuccess(ctx, history.GetContext, scans[key], &genpinv1.GetContextResponse{})
			})
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("scan: %w", err)
		}
	}
	return nil
}

// waitForUpgrade reports whether load continues after the upgrade.
func (r *Recorder) waitForUpgrade(load context.Context) bool {
	return r.Upgraded == nil || wait.Receive(load, r.Upgraded) == nil
}

// pause waits for a random time with a mean of intervalCount intervals, and reports whether load continues.
func (c *client) pause(load context.Context, intervalCount float64) bool {
	return wait.Sleep(load, time.Duration(c.random.Float64()*2*intervalCount*float64(c.Interval))) == nil
}

func (c *client) drawChance(probability float64) bool {
	return c.random.Float64() < probability
}

// drawWriteTimeout sometimes returns a timeout that ends while the write commits, so that its outcome is unknown.
func (c *client) drawWriteTimeout() time.Duration {
	if c.drawChance(0.04) {
		return time.Duration(c.random.Int64N(int64(10 * time.Millisecond)))
	}
	return callTimeout
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
