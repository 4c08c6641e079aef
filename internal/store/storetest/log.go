package storetest

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
)

// Dimension is the dimension of the document vectors.
const Dimension = 8

// testedLabel is the label that predicates test.
const testedLabel = "tier"

// Generation is the content of one generation.
type Generation struct {
	// Live is divided among the outbox sets, in order.
	Live     []*genpinv1.Mutation
	Backfill []*genpinv1.Mutation
	// ChangeControl, if not nil, edits the control that follows the generation.
	ChangeControl func(control *genpinv1.StoreControl, generation uint64)
}

// loggedGeneration holds each set's slice, or nil if the generation has nothing for that set.
type loggedGeneration [setCount]*genpinv1.GenerationSlice

// NewSchema returns a schema of the given version.
func NewSchema(version uint64) *genpinv1.Schema {
	schema := &genpinv1.Schema{Version: version, Documents: &genpinv1.DocumentSchema{Dimension: Dimension, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT}}
	schema.Vectors = []*genpinv1.VectorSchema{{Name: vectorName, Dimension: namedDimension, Metric: schema.Documents.Metric}}
	for index := range version {
		schema.FeatureGroups = append(schema.FeatureGroups, &genpinv1.FeatureGroupSchema{Name: fmt.Sprint("group", index)})
	}
	return schema
}

// AppendGenesis appends generation 1, which opens the cluster if isOpen is set.
func (c *Cluster) AppendGenesis(isOpen bool) {
	c.AppendGeneration(Generation{ChangeControl: func(control *genpinv1.StoreControl, generation uint64) {
		if control.Schema = NewSchema(1); isOpen {
			control.OpenGeneration = generation
		}
	}})
}

// SetBackfillOpen appends a generation that begins or ends a backfill.
func (c *Cluster) SetBackfillOpen(isOpen bool) uint64 {
	return c.AppendGeneration(Generation{ChangeControl: func(control *genpinv1.StoreControl, generation uint64) {
		if control.BackfillGeneration = 0; isOpen {
			control.BackfillGeneration = generation
		}
	}})
}

// AppendLive appends a generation of live mutations.
func (c *Cluster) AppendLive(mutations ...*genpinv1.Mutation) uint64 {
	return c.AppendGeneration(Generation{Live: mutations})
}

// AppendGeneration appends a generation to the log and the model, and returns its number.
func (c *Cluster) AppendGeneration(content Generation) (generation uint64) {
	var logged loggedGeneration
	for set := range logged {
		live := content.Live[len(content.Live)*set/setCount : len(content.Live)*(set+1)/setCount]
		logged[set] = &genpinv1.GenerationSlice{LiveMutations: c.encodeMutations(live)}
	}
	logged[0].BackfillMutations = c.encodeMutations(content.Backfill)
	c.updateState(func() {
		generation = uint64(len(c.log) + 1)
		c.model.applyGeneration(generation, content, c.control.BackfillGeneration)
		if content.ChangeControl != nil {
			c.control = &genpinv1.StoreControl{Schema: c.control.Schema, OpenGeneration: c.control.OpenGeneration, BackfillGeneration: c.control.BackfillGeneration}
			content.ChangeControl(c.control, generation)
			logged[0].Control = c.control
		}
		for set, slice := range logged {
			if slice.SizeVT() == 0 {
				logged[set] = nil
			} else {
				slice.Generation = generation
			}
		}
		c.log = append(c.log, logged)
	})
	return generation
}

func (c *Cluster) encodeMutations(mutations []*genpinv1.Mutation) []byte {
	encoded, err := (&genpinv1.MutationList{Mutations: mutations}).MarshalVT()
	require.NoError(c.t, err)
	return encoded
}

// GetHead returns the newest generation.
func (c *Cluster) GetHead() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(len(c.log))
}

// NewDelete returns a delete. A document has no subkey, so for the document store subkey extends the key.
func (c *Cluster) NewDelete(key, subkey string) *genpinv1.Mutation {
	if c.Store == genpinv1.Store_STORE_DOCUMENT {
		key, subkey = key+subkey, ""
	}
	return &genpinv1.Mutation{Key: []byte(key), Subkey: []byte(subkey), Delete: true}
}

// NewPut returns a put of text or, for the document store, of a document with that text, a label and a vector.
// The vector has small integer components, so every score is exact and ties are common.
func (c *Cluster) NewPut(key, subkey, text string) *genpinv1.Mutation {
	mutation := c.NewDelete(key, subkey)
	mutation.Delete, mutation.Value = false, []byte(text)
	if c.Store == genpinv1.Store_STORE_DOCUMENT {
		document := &genpinv1.StoredDocument{Labels: []string{fmt.Sprint("label", c.random.IntN(3))}, Text: text, Vector: newVector(c.random)}
		if c.omitsVectors && c.random.IntN(3) == 0 {
			document.Vector = nil
		}
		if c.usesProperties {
			document.Labels = append(document.Labels, fmt.Sprint(testedLabel, "=", c.random.IntN(4)))
			document.Properties = predicatetest.DrawProperties(c.random)
		}
		var err error
		mutation.Value, err = encodeDocument(document)
		require.NoError(c.t, err)
	}
	return mutation
}

// encodeDocument returns equal bytes for equal documents, with the fields in the order that store.proto requires.
func encodeDocument(document *genpinv1.StoredDocument) ([]byte, error) {
	options := proto.MarshalOptions{Deterministic: true}
	encoded, err := options.Marshal(&genpinv1.StoredDocument{Labels: document.Labels, Properties: document.Properties})
	if err != nil {
		return nil, err
	}
	return options.MarshalAppend(encoded, &genpinv1.StoredDocument{Text: document.Text, Vector: document.Vector})
}

func newVector(random *rand.Rand) []float32 {
	vector := make([]float32, Dimension)
	for index := range vector {
		vector[index] = float32(random.IntN(7) - 3)
	}
	return vector
}

// NewRandomMutations returns puts and deletes of a few keys, from a fixed seed.
func (c *Cluster) NewRandomMutations(count int) []*genpinv1.Mutation {
	subkeys := []string{"", "a", "a\x00x", "a\x00y", "a\x00\xff", "ab", "b", "\xff"}
	mutations := make([]*genpinv1.Mutation, count)
	for index := range mutations {
		key, subkey := fmt.Sprint("key", c.random.IntN(8)), subkeys[c.random.IntN(len(subkeys))]
		if c.usesNamedVector || c.usesOwners {
			mutations[index] = c.newRandomDocumentRow()
		} else if c.random.IntN(4) == 0 {
			mutations[index] = c.NewDelete(key, subkey)
		} else if c.writesMarks && c.random.IntN(3) == 0 {
			mutations[index] = c.NewMark(key, subkey)
		} else {
			mutations[index] = c.NewPut(key, subkey, strings.Repeat(fmt.Sprint(c.random.IntN(1000), "."), c.random.IntN(20)))
		}
	}
	return mutations
}

// AppendRandom appends count random generations, some of them empty, and returns the last. While a backfill is
// open they include backfill mutations.
func (c *Cluster) AppendRandom(count int) (generation uint64) {
	for range count {
		content := Generation{Live: c.NewRandomMutations(c.random.IntN(8))}
		if c.control.BackfillGeneration != 0 {
			content.Backfill = c.NewRandomMutations(c.random.IntN(8))
		}
		generation = c.AppendGeneration(content)
	}
	return generation
}
