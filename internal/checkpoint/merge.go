package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

// Layer opens one of the checkpoints that Merge combines.
type Layer func() (io.ReadCloser, error)

// Merge writes the checkpoint that layers stand for. They are newest first, and each but the last has all versions of
// at least the keys that have changed since the next. Merge needs about 40 bytes of memory for each of those keys.
func Merge(ctx context.Context, output io.Writer, shard *genpinv1.ShardIdentity, layers []Layer) error {
	m := &merger{shard: shard, layers: layers, replacedKeys: map[keyDigest]struct{}{}}
	m.seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	defer m.Close()
	if err := m.mergeStates(); err != nil {
		return err
	}
	return Write(ctx, output, shard, m, nil)
}

// keyDigest stands for a key. Two keys have the same with a probability of 2^-128.
type keyDigest [2]uint64

// merger is the storekit.Snapshot of Merge.
type merger struct {
	shard *genpinv1.ShardIdentity
	state *genpinv1.ReplicaState
	// layers are unread, except that the first is being read if input is not nil.
	layers []Layer
	input  io.ReadCloser
	reader *Reader

	seeds        [2]maphash.Seed
	replacedKeys map[keyDigest]struct{}
	// The previous version of the layer had key, subkey and generation. isReplaced says that a newer layer has that key.
	key, subkey []byte
	generation  uint64
	isReplaced  bool
}

func (m *merger) openLayer(open Layer) (err error) {
	if m.input, err = open(); err != nil {
		m.input = nil
		return err
	}
	m.generation = 0
	m.reader, err = NewReader(m.input, m.shard)
	return err
}

// mergeStates takes the newest state, with the highest floor: another replica may have written an older layer at a higher one.
func (m *merger) mergeStates() error {
	var previous *genpinv1.ReplicaState
	for _, layer := range m.layers {
		if err := m.openLayer(layer); err != nil {
			return err
		}
		state := m.reader.State
		m.Close()
		if previous == nil {
			m.state = state
		} else if state.HistoryId != previous.HistoryId || state.Generation > previous.Generation {
			return fmt.Errorf("%w: generation %d of history %016x cannot follow generation %d of history %016x",
				storekit.ErrCorrupt, previous.Generation, previous.HistoryId, state.Generation, state.HistoryId)
		}
		m.state.Floor = max(m.state.Floor, state.Floor)
		previous = state
	}
	return nil
}

func (m *merger) GetState() *genpinv1.ReplicaState { return m.state }

func (m *merger) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	if m.input == nil {
		if err := m.openLayer(m.layers[0]); err != nil {
			return buffer, false, err
		}
	}
	chunk, err := m.reader.ReadChunk()
	if errors.Is(err, io.EOF) {
		m.Close()
		m.layers = m.layers[1:]
		return buffer, len(m.layers) == 0, nil
	} else if err != nil {
		return buffer, false, err
	}
	err = storekit.VisitVersions(chunk, func(version storekit.Version) error {
		if m.admitVersion(&version) {
			buffer = storekit.AppendVersion(buffer, version)
		}
		return nil
	})
	if err != nil {
		err = fmt.Errorf("%w: %w", storekit.ErrCorrupt, err)
	}
	return buffer, false, err
}

// admitVersion reports whether the layer's next version belongs to the result.
func (m *merger) admitVersion(version *storekit.Version) bool {
	isSameKey := m.generation != 0 && bytes.Equal(version.Key, m.key)
	if !isSameKey {
		m.key = append(m.key[:0], version.Key...)
		digest := keyDigest{maphash.Bytes(m.seeds[0], m.key), maphash.Bytes(m.seeds[1], m.key)}
		_, m.isReplaced = m.replacedKeys[digest]
		if len(m.layers) > 1 {
			m.replacedKeys[digest] = struct{}{}
		}
	}
	isBelowFloor := isSameKey && bytes.Equal(version.Subkey, m.subkey) && m.generation <= m.state.Floor
	m.subkey = append(m.subkey[:0], version.Subkey...)
	m.generation = version.Generation
	return !m.isReplaced && !isBelowFloor
}

// Close closes the layer that is open.
func (m *merger) Close() {
	if m.input != nil {
		_ = m.input.Close() // It was only read.
		m.input = nil
	}
}
