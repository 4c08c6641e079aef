// Package simbucket is an object store in memory, with the consistency of S3, for the clock of a testing/synctest
// bubble. It is a driver of gocloud.dev/blob, so nodes reach it through backup_url alone.
package simbucket

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	scheme = "simulated"
	// latency passes before a request takes effect, and again before its response arrives.
	latency = 2 * time.Millisecond
)

var (
	errNotFound    = errors.New("the object does not exist")
	errExists      = errors.New("the object exists")
	errUnavailable = errors.New("the bucket is unavailable")
)

// Objects maps keys to contents, which are never modified.
type Objects map[string][]byte

// Bucket is safe for concurrent use.
type Bucket struct {
	mutex         sync.Mutex
	objects       Objects
	isUnavailable bool
	// writeTimes has the time of each key's last upload.
	writeTimes map[string]time.Time
}

// New returns an empty bucket.
func New() *Bucket { return &Bucket{objects: Objects{}, writeTimes: map[string]time.Time{}} }

// GetObjects returns a snapshot.
func (b *Bucket) GetObjects() Objects {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.objects)
}

// SetObjects replaces the contents. nil empties the bucket.
func (b *Bucket) SetObjects(objects Objects) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	clear(b.objects)
	maps.Copy(b.objects, objects)
}

// SetAvailable sets whether requests succeed. One that has just taken effect can still fail.
func (b *Bucket) SetAvailable(isAvailable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isUnavailable = !isAvailable
}

var (
	// connections maps the host of each URL to its *connection.
	connections     sync.Map
	connectionCount atomic.Int64
)

func init() { blob.DefaultURLMux().RegisterBucket(scheme, opener{}) }

// NewURL returns a backup_url for one process. Each request first calls admit, which may delay or refuse it.
func (b *Bucket) NewURL(admit func() error) string {
	host := fmt.Sprint("connection-", connectionCount.Add(1))
	connections.Store(host, &connection{bucket: b, admit: admit})
	return scheme + "://" + host
}

type opener struct{}

func (opener) OpenBucketURL(_ context.Context, location *url.URL) (*blob.Bucket, error) {
	found, exists := connections.Load(location.Host)
	if !exists {
		return nil, fmt.Errorf("%s is not a result of NewURL", location)
	}
	return blob.NewBucket(found.(*connection)), nil
}

// runRequest calls operate under the bucket's mutex, between the two latencies of a request.
func (c *connection) runRequest(ctx context.Context, operate func(Objects) error) error {
	if err := c.transfer(ctx); err != nil {
		return err
	}
	c.bucket.mutex.Lock()
	result := operate(c.bucket.objects)
	c.bucket.mutex.Unlock()
	if err := c.transfer(ctx); err != nil {
		return err
	}
	return result
}

func (c *connection) transfer(ctx context.Context) error {
	if err := errors.Join(wait.Sleep(ctx, latency), c.admit()); err != nil {
		return err
	}
	c.bucket.mutex.Lock()
	defer c.bucket.mutex.Unlock()
	if c.bucket.isUnavailable {
		return errUnavailable
	}
	return nil
}
