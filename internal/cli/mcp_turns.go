package cli

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
)

// retainedTurnCount is the number of turns above which those without a current lease are ended.
const retainedTurnCount = 10_000

// turnTable has one snapshot for each name of a turn. It is safe for concurrent use.
//
// Invariant: a name never gets a second snapshot, which would read another generation.
type turnTable struct {
	client *client.Client

	mutex          sync.Mutex
	snapshotByName map[string]*client.Snapshot
	// names has the keys of snapshotByName, the oldest first.
	names []string
	// endedNameHashes has the hash of each name that has left snapshotByName.
	endedNameHashes map[uint64]struct{}
	seed            maphash.Seed
}

func newTurnTable(genpinClient *client.Client) *turnTable {
	return &turnTable{
		client: genpinClient, snapshotByName: map[string]*client.Snapshot{},
		endedNameHashes: map[uint64]struct{}{}, seed: maphash.MakeSeed(),
	}
}

// getSnapshot returns the snapshot of the turn, which its first successful read pins, or LEASE_EXPIRED.
func (t *turnTable) getSnapshot(name string) (*client.Snapshot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if snapshot := t.snapshotByName[name]; snapshot != nil {
		return snapshot, nil
	}
	if _, hasEnded := t.endedNameHashes[maphash.String(t.seed, name)]; hasEnded {
		return nil, apierror.New(apierror.LeaseExpired, "turn %q has ended", name)
	}
	for len(t.names) >= retainedTurnCount && t.snapshotByName[t.names[0]].GetExpiry().Before(time.Now()) {
		t.endedNameHashes[maphash.String(t.seed, t.names[0])] = struct{}{}
		delete(t.snapshotByName, t.names[0])
		t.names = t.names[1:]
	}
	t.snapshotByName[name] = t.client.NewSnapshot()
	t.names = append(t.names, name)
	return t.snapshotByName[name], nil
}
