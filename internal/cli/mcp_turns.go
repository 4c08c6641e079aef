package cli

import (
	"sync"

	"github.com/bilmora/genpin/client"
)

// maxTurnCount bounds the memory of a turnTable.
const maxTurnCount = 10_000

// turnTable has one snapshot for each name of a turn. It is safe for concurrent use.
//
// A turn stays in the table after its lease has expired, so that a late call fails instead of reading another
// generation. Only maxTurnCount later turns remove it.
type turnTable struct {
	client *client.Client

	mutex          sync.Mutex
	snapshotByName map[string]*client.Snapshot
	// names has the keys of snapshotByName, the oldest first.
	names []string
}

func newTurnTable(genpinClient *client.Client) *turnTable {
	return &turnTable{client: genpinClient, snapshotByName: map[string]*client.Snapshot{}}
}

// getSnapshot returns the snapshot of the turn, which its first successful read pins.
func (t *turnTable) getSnapshot(name string) *client.Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.snapshotByName[name] == nil {
		t.snapshotByName[name] = t.client.NewSnapshot()
		t.names = append(t.names, name)
	}
	if len(t.names) > maxTurnCount {
		delete(t.snapshotByName, t.names[0])
		t.names = t.names[1:]
	}
	return t.snapshotByName[name]
}
