// Package feed delivers the generations of one outbox node to the stores that subscribe to it.
//
// Invariant: a subscriber gets a generation only after every entry of it was read and counted.
package feed

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// HeartbeatInterval separates the responses of an idle subscription.
const HeartbeatInterval = 100 * time.Millisecond

// CutLog is a node's access to the committed cuts.
type CutLog interface {
	// GetHead returns the newest cut that the node knows, with its schema.
	GetHead() *cutlog.Head
	// GetHeadCut returns the newest cut that the node knows, or nil.
	GetHeadCut() *outboxpb.Cut
	// GetLineage returns the lineage of the head, which covers every head that was loaded earlier.
	GetLineage() lineage.Lineage
	// WatchHead returns a channel that is closed when the head may have changed.
	WatchHead() <-chan struct{}
	// SyncHeadCut returns a head that includes every cut committed before the call, once the head check has passed.
	SyncHeadCut(ctx context.Context) (*outboxpb.Cut, error)
	// ReadCuts returns 1 to maxCount successive cuts from first, which must be committed.
	ReadCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error)
}

// Partition is a node's member of one partition.
type Partition struct {
	// Index is the partition's index in a cut.
	Index  int
	Name   string
	IsBulk bool
	Log    *replication.Group
}

// Config is what a Feed needs from its node.
type Config struct {
	NodeName   string
	Logger     *slog.Logger
	Layout     *entry.Layout
	Cuts       CutLog
	Partitions []Partition
	// SendsControl is set on the nodes of set 0.
	SendsControl bool
	// CacheBytes bounds the mutations that stay in memory.
	CacheBytes int
	// CacheMisses counts the reads of the logs for subscribers that were behind.
	CacheMisses prometheus.Counter
	// IsCurrent reports whether the node keeps up with the sequencer.
	IsCurrent func() bool
	// IsLeaderWithFollowers reports whether the node leads a partition whose followers can take its subscribers.
	IsLeaderWithFollowers func() bool
	// Archive has the generations that the logs no longer have.
	Archive *archive.Archive
}

// Feed tracks which generations its node can deliver, and implements SubscriptionService.
type Feed struct {
	genpinv1.UnimplementedSubscriptionServiceServer

	config *Config
	cache  *sliceCache
	// available is the newest generation whose entries this node has applied.
	available atomic.Uint64
	// changed is notified when available advances, and by WakeSubscribers.
	changed         wait.Broadcast
	subscriberCount atomic.Int64
	subscriberRegistry
}

// New returns a Feed that delivers nothing until Run is called.
func New(config *Config) *Feed { return &Feed{config: config, cache: newSliceCache(config)} }

// GetAvailableGeneration returns the newest generation that the node can deliver.
func (f *Feed) GetAvailableGeneration() uint64 { return f.available.Load() }

// GetSubscriberCount returns the number of open subscriptions.
func (f *Feed) GetSubscriberCount() uint64 { return uint64(f.subscriberCount.Load()) }

// WakeSubscribers sends each subscriber a response. An idle node calls it every HeartbeatInterval.
func (f *Feed) WakeSubscribers() { f.changed.Notify() }

// Run follows the head until ctx ends. It loads new generations before it wakes the subscribers, so that each wakes once.
func (f *Feed) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		cutAdded := f.config.Cuts.WatchHead()
		head := f.config.Cuts.GetHeadCut()
		previous := f.available.Load()
		if head.GetGeneration() == previous {
			_ = wait.Receive(ctx, cutAdded)
			continue
		}
		if err := f.WaitForEntries(ctx, head); err != nil {
			_ = wait.Sleep(ctx, HeartbeatInterval)
			continue
		}
		if f.subscriberCount.Load() > 0 && previous > 0 {
			// A subscriber that needs these generations gets the same error.
			_, _ = f.cache.loadGenerations(ctx, previous+1, head.Generation)
		}
		f.available.Store(head.Generation)
		f.changed.Notify()
	}
	return nil
}

// WaitForEntries waits until the node has applied every entry of cut.
func (f *Feed) WaitForEntries(ctx context.Context, cut *outboxpb.Cut) error {
	for _, partition := range f.config.Partitions {
		if err := partition.Log.WaitApplied(ctx, cut.Offsets[partition.Index]); err != nil {
			return err
		}
	}
	return nil
}
