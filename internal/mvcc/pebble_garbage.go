package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// pebbleQueue is a range of Pebble keys that name versions in the order of the
// generation at which each becomes garbage.
type pebbleQueue struct {
	kind byte
	// head is at or before the first item. Seeking to it skips the deleted
	// items that Pebble has not compacted yet.
	head    []byte
	scratch []byte
}

const queuePrefixBytes = 1 + generationBytes

func newPebbleQueue(kind byte) pebbleQueue { return pebbleQueue{kind: kind, head: []byte{kind}} }

// push adds, at generation, the version of versionKey's key and subkey that
// version describes.
func (q *pebbleQueue) push(batch *pebble.Batch, generation uint64, versionKey []byte, version versionInfo) error {
	q.scratch = binary.BigEndian.AppendUint64(append(q.scratch[:0], q.kind), generation)
	q.scratch = appendWithGeneration(q.scratch, versionKey, version.generation)
	if bytes.Compare(q.scratch, q.head) < 0 {
		q.head = append(q.head[:0], q.scratch...)
	}
	keyLength := len(q.scratch)
	q.scratch = binary.BigEndian.AppendUint32(q.scratch, uint32(version.size))
	return batch.Set(q.scratch[:keyLength], q.scratch[keyLength:], nil)
}

// Collect implements Engine. A tombstone is removed only after the garbage
// queue is drained, and with it the versions that the tombstone hides.
func (e *pebbleEngine) Collect(requestedFloor uint64, versionLimit int) (bool, error) {
	floor, tombstoneFloor := e.raiseFloor(requestedFloor)
	if e.database == nil {
		return false, ErrClosed
	}
	// The garbage stays queued while the disk is full. Apply reports that.
	if isDiskFull(e.waitForBacklog()) {
		return false, nil
	}
	remainingCount := max(versionLimit, 1)
	more, err := e.drainQueue(&e.garbage, floor, &remainingCount, e.removeSuperseded)
	if more || err != nil {
		return more, err
	}
	return e.drainQueue(&e.tombstones, tombstoneFloor, &remainingCount, e.removeTombstone)
}

// drainQueue calls remove for up to *remainingCount items at or below floor,
// and deletes those items.
func (e *pebbleEngine) drainQueue(
	queue *pebbleQueue, floor uint64, remainingCount *int, remove func(versionKey []byte, size int) error,
) (more bool, err error) {
	type item struct {
		key  []byte
		size int
	}
	var items []item
	err = e.withIterator(func(iterator *pebble.Iterator) error {
		iterator.SetBounds(queue.head, []byte{queue.kind + 1})
		for valid := iterator.First(); valid && binary.BigEndian.Uint64(iterator.Key()[1:]) <= floor; valid = iterator.Next() {
			if more = len(items) == *remainingCount; more {
				break
			}
			size, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			items = append(items, item{bytes.Clone(iterator.Key()), int(binary.BigEndian.Uint32(size))})
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	*remainingCount -= len(items)
	for _, item := range items {
		if err := errors.Join(remove(item.key[queuePrefixBytes:], item.size), e.database.Delete(item.key, pebble.NoSync)); err != nil {
			return false, err
		}
		queue.head = item.key
		e.uncheckedBytes += 2 * len(item.key)
	}
	return more, nil
}

func (e *pebbleEngine) removeSuperseded(versionKey []byte, size int) error {
	e.recordRemoval(size, true)
	return e.database.Delete(versionKey, pebble.NoSync)
}

// removeTombstone does nothing if the tombstone was replaced or superseded; in
// the second case the garbage queue names it.
func (e *pebbleEngine) removeTombstone(versionKey []byte, size int) error {
	isNewest := false
	e.encodedKey = appendWithGeneration(e.encodedKey[:0], versionKey, maxGeneration)
	err := e.withIterator(func(iterator *pebble.Iterator) error {
		stored, err := seekVersion(iterator, e.encodedKey)
		isNewest = stored != nil && stored[0]&flagDelete != 0 && bytes.Equal(iterator.Key(), versionKey)
		return err
	})
	if err != nil || !isNewest {
		return err
	}
	if err := e.database.Delete(versionKey, pebble.NoSync); err != nil {
		return err
	}
	e.recordRemoval(size, false)
	return nil
}
