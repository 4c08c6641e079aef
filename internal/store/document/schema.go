package document

import (
	"fmt"
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/vector"
)

// SetSchema creates the indexes of the vectors of newest, and notes its drops. It must precede the first put of a
// vector, applied or imported. A nil or repeated schema changes nothing; another dimension or metric is an error.
func (s *Store) SetSchema(newest *genpinv1.Schema) error {
	if newest == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return mvcc.ErrClosed
	}
	vectorEnds := map[string]uint64{}
	vectors := schema.ListVectors(newest)
	s.vectorSchemas.Store(&vectors)
	for _, described := range vectors {
		if err := s.setVectorLocked(described); err != nil {
			return fmt.Errorf("document schema: vector %q: %w", described.Name, err)
		}
		if rows := s.getRows(described.Name); rows != nil {
			rows.space.samples.isEnabled.Store(schema.IsApproximate(described))
		}
		s.announceRecall(described)
		if described.EndGeneration != 0 {
			vectorEnds[described.Name] = described.EndGeneration
		}
	}
	s.vectorEnds = vectorEnds
	return s.setKeywordsLocked(newest)
}

// SetFormat5Generation takes the result of StoreControl.FindFormat5Generation. It must precede the first put if a search
// can have is_before_format_5.
func (s *Store) SetFormat5Generation(generation uint64) {
	s.format5Generation = generation
	if k := s.keywords.Load(); k != nil {
		k.SetFormat5Generation(generation)
	}
}

// findRecall returns the recall that the schema of generation has for the vector called name, or 0.
func (s *Store) findRecall(name string, generation uint64) (recall float64) {
	vectors := s.vectorSchemas.Load()
	if vectors == nil {
		return 0
	}
	for _, described := range *vectors {
		if described.Name != name {
			continue
		}
		for _, change := range slices.Backward(described.RecallChanges) {
			if change.FirstGeneration <= generation {
				return change.Recall
			}
		}
	}
	return 0
}

// announceRecall tells the index of a vector, if it has one, whether the schema asks for approximate searches.
func (s *Store) announceRecall(described *schema.Vector) {
	if rows, _, _ := s.findRows(described.Name, s.floor.Load()); rows != nil {
		rows.space.searcher.ExpectApproximateSearches(described.Recall > 0 && described.Recall < 1)
	}
}

func (s *Store) setVectorLocked(described *schema.Vector) error {
	options, err := vector.NewOptions(described)
	if err != nil {
		return err
	}
	key := spaceKey{described.Name, options}
	if described.Name == "" {
		rows, err := s.index.ensureRows(s.rows.Load(), key)
		if err == nil {
			s.rows.Store(rows)
		}
		return err
	}
	if described.EndGeneration != 0 && described.EndGeneration <= s.floor.Load() {
		return nil
	}
	named := (*s.namedVectors.Load())[described.Name]
	if named != nil {
		named.setEnd(described.EndGeneration)
		_, err := s.index.ensureRows(&named.storeRows, key)
		return err
	}
	rows, err := s.index.ensureRows(nil, key)
	if err != nil {
		return err
	}
	namedVectors := maps.Clone(*s.namedVectors.Load())
	namedVectors[described.Name] = newNamedVector(rows, described.EndGeneration)
	s.namedVectors.Store(&namedVectors)
	return nil
}

// ensureRows returns current, which must then belong to key, or else new rows in the space of key.
func (x *Index) ensureRows(current *storeRows, key spaceKey) (*storeRows, error) {
	if current != nil && current.space.spaceKey != key {
		return nil, fmt.Errorf("dimension %d and metric %d differ from the earlier schema", key.options.Dimension, key.options.Metric)
	}
	if current != nil {
		return current, nil
	}
	space, err := x.acquireSpace(key)
	if err != nil {
		return nil, err
	}
	return &storeRows{space.records.NewShard(), space}, nil
}
