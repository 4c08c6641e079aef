package document

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// maxSampledTextBytes bounds the texts that one shard contributes to the statistics.
const maxSampledTextBytes = 64 << 20

var errBuildingKeywords = apierror.New(apierror.StoreUnavailable, "the replica is building the keyword index, which the schema has just added")

// keywordIndex has a row for each valid version of a Store's shared documents that is visible at firstGeneration or later.
//
// A store that has documents when the schema adds keywords indexes those in the background, so that publication goes on.
// It queues the changes meanwhile.
type keywordIndex struct {
	keyword.Index
	firstGeneration uint64
	// isBuilt is closed when the build has ended.
	isBuilt chan struct{}
	// parser belongs to the build until that has ended, and then to the writer.
	parser valueParser

	mutex sync.Mutex
	// refusal is nil once the index is complete.
	refusal error
	queued  []mvcc.Version
}

// setKeywordsLocked begins the keyword index that newest asks for. Only the writer calls it.
func (s *Store) setKeywordsLocked(newest *genpinv1.Schema) error {
	if newest.Keywords == nil || s.keywords.Load() != nil {
		return nil
	}
	k := &keywordIndex{firstGeneration: newest.Keywords.FirstGeneration, isBuilt: make(chan struct{})}
	k.SetFormat5Generation(s.format5Generation)
	if s.lastDocumentGeneration == 0 {
		close(k.isBuilt)
		s.keywords.Store(k)
		return nil
	}
	generation := max(s.lastDocumentGeneration, s.floor.Load())
	export := s.exportLocked
	if engine := s.GetDiskEngine(); engine != nil {
		export = engine.ExportSharedKeys
	}
	existing, err := export(generation, generation)
	if err != nil {
		return err
	}
	k.refusal = errBuildingKeywords
	s.keywords.Store(k)
	go k.build(existing)
	return nil
}

func (k *keywordIndex) build(existing mvcc.Exporter) {
	defer close(k.isBuilt)
	err := mvcc.VisitChunks(existing, func(chunk []byte) error {
		return mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
			if !isSharedDocument(version.Key, version.Subkey) {
				return nil
			}
			return k.insertVersion(&version.Mutation, lifetime{version.Generation, noEnd})
		})
	})
	existing.Close()
	for queued := k.takeQueued(err); len(queued) > 0; queued = k.takeQueued(err) {
		for index := 0; index < len(queued) && err == nil; index++ {
			err = k.replaceDocument(queued[index].Generation, &queued[index].Mutation)
		}
	}
}

// takeQueued ends the build if that has failed with err, or if no change is queued.
func (k *keywordIndex) takeQueued(err error) (queued []mvcc.Version) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	queued = k.queued
	k.queued = nil
	if err != nil {
		k.refusal = fmt.Errorf("document: build the keyword index: %w", err)
		return nil
	}
	if len(queued) == 0 {
		k.refusal = nil
	}
	return queued
}

func (k *keywordIndex) getRefusal() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.refusal
}

// applyMutation takes an applied mutation of a shared document, with its whole value. After a failed build it returns
// that error, so that the shard is loaded again.
func (k *keywordIndex) applyMutation(generation uint64, mutation mvcc.Mutation) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case k.refusal == nil:
		return k.replaceDocument(generation, &mutation)
	case errors.Is(k.refusal, errBuildingKeywords):
		mutation.Key = bytes.Clone(mutation.Key)
		mutation.Value = bytes.Clone(removeVector(mutation.Value))
		k.queued = append(k.queued, mvcc.Version{Mutation: mutation, Generation: generation})
		return nil
	}
	return k.refusal
}

func (k *keywordIndex) replaceDocument(generation uint64, mutation *mvcc.Mutation) error {
	k.Delete(mutation.Key, generation)
	return k.insertVersion(mutation, lifetime{generation, noEnd})
}

// insertVersion does nothing for a delete or a mark.
func (k *keywordIndex) insertVersion(mutation *mvcc.Mutation, visible lifetime) error {
	if mutation.Delete || storewire.IsMark(mutation.Value) {
		return nil
	}
	if err := k.parser.parse(removeVector(mutation.Value)); err != nil {
		return err
	}
	row := keyword.Row{
		ID: mutation.Key, Text: k.parser.text, Labels: k.parser.labels, Properties: k.parser.properties, Created: visible.first,
	}
	if visible.end != noEnd {
		row.Deleted = visible.end
	}
	k.Insert(row)
	return nil
}

// countKeywordRows returns the number of valid shared documents, or 0 unless the keyword index is complete.
func (s *Store) countKeywordRows() int {
	if k := s.keywords.Load(); k != nil && k.getRefusal() == nil {
		return k.CountLiveRows()
	}
	return 0
}

// sampleTexts is SampleRows for the keyword index.
func (s *Store) sampleTexts(limit int, generation uint64, visit func(*genpinv1.SampledRow) error) error {
	k := s.keywords.Load()
	if k == nil {
		return nil
	}
	if err := k.getRefusal(); err != nil {
		return err
	}
	var parser valueParser
	remainingBytes := maxSampledTextBytes
	for _, id := range k.SampleIDs(limit) {
		body, bodyGeneration, err := s.getBody(id, max(generation, s.floor.Load()), nil)
		if err == nil && bodyGeneration != 0 && !storewire.IsMark(body) {
			if err = parser.parse(body); err == nil {
				document := &genpinv1.StoredDocument{Text: string(parser.text)}
				err = visit(&genpinv1.SampledRow{Id: id, WrittenGeneration: bodyGeneration, Document: document})
			}
		}
		if remainingBytes -= len(body); err != nil || remainingBytes < 0 {
			return err
		}
	}
	return nil
}
