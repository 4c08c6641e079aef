package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
)

// A manifest is manifestPrefix and a sequence of uvarints: the writer's state, and then the segments. No chunk of an
// export begins with the prefix's first byte.
const manifestPrefix = "\xffmanifest\x01"

// IsManifest reports whether data is the result of Flush.Run, and not the chunk of an export.
func IsManifest(data []byte) bool { return bytes.HasPrefix(data, []byte(manifestPrefix)) }

// manifestCodec appends the fields that it is given to data, or sets them from it. So each list of fields is written once.
type manifestCodec struct {
	data                    []byte
	isDecoding, isTruncated bool
}

func codeInteger[T ~int | ~int64 | ~uint32 | ~uint64](c *manifestCodec, fields ...*T) {
	for _, field := range fields {
		if !c.isDecoding {
			c.data = binary.AppendUvarint(c.data, uint64(*field))
			continue
		}
		value, width := binary.Uvarint(c.data)
		*field = T(value)
		c.data = c.data[max(width, 0):]
		c.isTruncated = c.isTruncated || width <= 0
	}
}

func codeAtomic[T int64 | uint64](c *manifestCodec, field interface {
	Load() T
	Store(T)
},
) {
	value := field.Load()
	codeInteger(c, &value)
	if c.isDecoding {
		field.Store(value)
	}
}

// codeList codes the length of list, and then each element with codeElement.
func codeList[T any](c *manifestCodec, list *[]T, codeElement func(element *T)) {
	length := len(*list)
	codeInteger(c, &length)
	if c.isDecoding {
		*list = make([]T, min(uint(length), uint(len(c.data))))
	}
	for index := range *list {
		codeElement(&(*list)[index])
	}
}

func (e *DiskEngine) codeWriterState(c *manifestCodec) {
	codeInteger(c, &e.lastGeneration)
	for _, counter := range []*atomic.Int64{&e.versionCount, &e.markCount, &e.liveBytes, &e.supersededBytes, &e.tombstoneBytes} {
		codeAtomic(c, counter)
	}
	codeAtomic(c, &e.collectedTombstones)
	for _, ledger := range []*garbageLedger{&e.superseded, &e.tombstones} {
		codeList(c, &ledger.entries, func(entry *ledgerEntry) {
			codeInteger(c, &entry.generation)
			codeInteger(c, &entry.versionCount, &entry.byteCount)
		})
	}
}

func (e *DiskEngine) codeFiles(c *manifestCodec, bucketCount *int, segments *[]*segment) {
	codeInteger(c, &e.seed)
	codeInteger(c, &e.lastSegmentNumber)
	codeAtomic(c, &e.forgottenGeneration)
	codeAtomic(c, &e.rememberedGeneration)
	codeAtomic(c, &e.erasure.filteredBytes)
	codeAtomic(c, &e.erasure.filteredCount)
	codeInteger(c, bucketCount)
	codeList(c, segments, func(element **segment) {
		if c.isDecoding {
			*element = &segment{}
		}
		s := *element
		kind := 0
		if s.isHistory {
			kind = 1
		}
		codeInteger(c, &kind)
		codeInteger(c, &s.number, &s.lastRootSegment)
		codeInteger(c, &s.generation, &s.tombstoneGeneration, &s.oldestTombstone, &s.oldestReplacement, &s.filterGeneration)
		codeInteger(c, &s.byteCount, &s.footerOffset, &s.tombstoneBytes, &s.wideTombstoneCount, &s.garbageBytes, &s.removalBytes)
		if c.isDecoding {
			s.isHistory = kind == 1
		}
	})
}

func (e *DiskEngine) encodeWriterState() []byte {
	c := manifestCodec{data: []byte(manifestPrefix)}
	e.codeWriterState(&c)
	return c.data
}

// encodeManifest lists the segments of the view that are not obsolete, in ascending order.
func (e *DiskEngine) encodeManifest(writerState []byte, obsolete []*segment) []byte {
	listed := maps.Clone(e.view.Load().segments)
	for _, s := range obsolete {
		delete(listed, s.number)
	}
	var segments []*segment
	for _, number := range slices.Sorted(maps.Keys(listed)) {
		segments = append(segments, listed[number])
	}
	c := manifestCodec{data: writerState}
	e.codeFiles(&c, new(e.index.Len()), &segments)
	return c.data
}

// LoadManifest gives a new engine the state of the Flush that returned manifest. It takes the place of Import, and so
// must be followed by FinishImport. It returns ErrDamaged if a segment is missing or damaged.
func (e *DiskEngine) LoadManifest(manifest []byte) error {
	c := manifestCodec{data: bytes.TrimPrefix(manifest, []byte(manifestPrefix)), isDecoding: true}
	var bucketCount int
	var segments []*segment
	e.codeWriterState(&c)
	e.codeFiles(&c, &bucketCount, &segments)
	if !IsManifest(manifest) || c.isTruncated || len(c.data) > 0 {
		return fmt.Errorf("%w: the manifest of %d bytes is malformed", ErrCorruptChunk, len(manifest))
	}
	e.imported.hasManifest = true
	var err error
	e.changeView(func(next *diskView) {
		for _, s := range segments {
			if err = e.openSegment(s); err != nil {
				return
			}
			next.segments[s.number] = s
		}
	})
	if err != nil {
		return err
	}
	e.index.Reserve(bucketCount)
	return e.loadIndex(slices.DeleteFunc(segments, func(s *segment) bool { return s.isHistory }))
}

// openSegment checks that the file of s exists.
func (e *DiskEngine) openSegment(s *segment) error {
	s.cacheID = lastCacheID.Add(1)
	file, err := e.acquireFile(s)
	if err == nil {
		file.release()
	}
	return err
}

// loadIndex replays the footers of segments, which must be ascending, and sets their dictionaries.
func (e *DiskEngine) loadIndex(segments []*segment) (err error) {
	session := DiskSession{purpose: ReadForRestart}
	var footer []byte
	var items []footerItem
	for len(segments) > 0 {
		session.Reset()
		count := 0
		for ; count < len(segments) && session.hasRoom(); count++ {
			session.prefetchBlock(e.describeFooter(segments[count]))
		}
		for _, s := range segments[:count] {
			footer, err = session.appendBlock(footer[:0], e.describeFooter(s))
			if err != nil {
				return err
			}
			dictionary, _ := splitFooter(footer)
			s.dictionary = bytes.Clone(dictionary)
			items = appendFooterItems(items[:0], footer, s.number)
			e.updateIndex(slices.DeleteFunc(items, func(item footerItem) bool { return item.kind == childItem }))
		}
		segments = segments[count:]
	}
	return nil
}
