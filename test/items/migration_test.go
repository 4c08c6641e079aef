package items_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	articleCount = 1500
	chunkSize    = 100
	// stepReadCount reads complete between two steps of the migration.
	stepReadCount = 100
)

// embeddingModel is a vector of the schema. The default vector has no name.
type embeddingModel struct {
	name      string
	dimension uint32
}

var newModel = embeddingModel{"large", 768}

// embedText returns small integers that depend only on text, so every inner product is exact.
func (m embeddingModel) embedText(text string) []float32 {
	random := rand.New(rand.NewChaCha8(sha256.Sum256([]byte(m.name + text))))
	vector := make([]float32, m.dimension)
	for index := range vector {
		vector[index] = float32(random.IntN(7) - 3)
	}
	return vector
}

func (m embeddingModel) buildPut(id, text string) *genpinv1.Event {
	put := &genpinv1.PutVector{Id: id, Name: m.name, Vector: m.embedText(text), ComputedFrom: &genpinv1.PutVector_Text{Text: text}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutVector{PutVector: put}}
}

func buildArticle(index int, text string, models []embeddingModel) []*genpinv1.Event {
	id := fmt.Sprint("article-", index)
	document := &genpinv1.PutDocument{Id: id, Text: text}
	events := []*genpinv1.Event{{Change: &genpinv1.Event_PutDocument{PutDocument: document}}}
	for _, model := range models {
		if model.name == "" {
			document.Vector = model.embedText(text)
		} else {
			events = append(events, model.buildPut(id, text))
		}
	}
	return events
}

// migration is the application of a cluster: an editor of articles, and readers.
type migration struct {
	*testCluster
	// mutex is held for reading during each call, so that a change of the next two fields affects all later calls.
	mutex         sync.RWMutex
	searchedModel embeddingModel
	writtenModels []embeddingModel
	readCount     atomic.Int64
}

func (m *migration) setModels(searched embeddingModel, written ...embeddingModel) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.searchedModel = searched
	m.writtenModels = written
}

func (m *migration) addModel(model embeddingModel) {
	const metric = genpinv1.Metric_METRIC_INNER_PRODUCT
	addition := &genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: model.dimension, Metric: metric}}
	if model.name != "" {
		addition = &genpinv1.Schema{Vectors: []*genpinv1.VectorSchema{{Name: model.name, Dimension: model.dimension, Metric: metric}}}
	}
	_, err := m.client.ExtendSchema(m.ctx, addition)
	require.NoError(m.t, err)
}

func (m *migration) editArticle() error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	_, err := m.client.Append(m.ctx, buildArticle(rand.IntN(articleCount), fmt.Sprint("revision ", rand.Uint64()), m.writtenModels)...)
	return err
}

// searchModel fails unless the score of every hit belongs to the text that the hit has.
func (m *migration) searchModel(model embeddingModel) (*genpinv1.GetContextResponse, error) {
	query := &genpinv1.DocumentQuery{VectorName: model.name, Vector: model.embedText(fmt.Sprint(rand.Uint64())), K: 10}
	response, err := m.client.GetContext(m.ctx, &genpinv1.GetContextRequest{Documents: query})
	for _, document := range response.GetDocuments() {
		var expectedScore float32
		for index, component := range model.embedText(document.Text) {
			expectedScore += component * query.Vector[index]
		}
		if document.Score != expectedScore {
			return nil, fmt.Errorf("generation %d: {%v} has another score than its text, %v", response.Generation, document, expectedScore)
		}
	}
	return response, err
}

func (m *migration) readArticles() error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	response, err := m.searchModel(m.searchedModel)
	if err == nil && (response.MissingVectorCount != 0 || len(response.Documents) != 10) {
		err = fmt.Errorf("generation %d: %d hits and %d missing vectors, expected 10 and 0",
			response.Generation, len(response.Documents), response.MissingVectorCount)
	}
	m.readCount.Add(1)
	return err
}

// backfillNewModel embeds the texts that fetches return, which the editor may have replaced when their chunk applies.
func (m *migration) backfillNewModel() {
	const store = genpinv1.Store_STORE_DOCUMENT
	state, err := m.client.BeginBackfill(m.ctx, store, newModel.name)
	require.NoError(m.t, err)
	// The backfill wins over edits up to its begin_generation, so the fetches must include them.
	m.waitForPublication()
	for first := 0; first < articleCount; first += chunkSize {
		query := &genpinv1.DocumentQuery{}
		for index := range chunkSize {
			query.Ids = append(query.Ids, fmt.Sprint("article-", first+index))
		}
		response, err := m.client.GetContext(m.ctx, &genpinv1.GetContextRequest{Documents: query})
		require.NoError(m.t, err)
		require.GreaterOrEqual(m.t, response.Generation, state.BeginGeneration)
		chunk := &genpinv1.BackfillChunk{Store: store, BeginGeneration: state.BeginGeneration, Sequence: state.NextSequence}
		for _, document := range response.Documents {
			chunk.Events = append(chunk.Events, newModel.buildPut(document.Id, document.Text))
		}
		state, err = m.client.StageBackfillChunk(m.ctx, chunk)
		require.NoError(m.t, err)
	}
	_, err = m.client.EndBackfill(m.ctx, &genpinv1.EndBackfillRequest{Store: store, BeginGeneration: state.BeginGeneration})
	require.NoError(m.t, err)
}

// waitForPublication returns once default reads see every change that has been saved.
func (m *migration) waitForPublication() {
	m.appendEvents(`"delete_node": {"id": "absent"}`)
	m.read(`"walk": {"start_node_id": "absent"}`)
}

func (m *migration) countMissingVectors() uint64 {
	m.waitForPublication()
	response, err := m.searchModel(newModel)
	require.NoError(m.t, err)
	return response.MissingVectorCount
}

func TestModelIsReplacedUnderLoad(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		for _, oldName := range []string{"", "small"} {
			t.Run(fmt.Sprintf("%s from %q", engine, oldName), func(t *testing.T) {
				t.Parallel()
				shape := cluster.Shape{DocumentShardCount: 2, DocumentShardsPerHost: 2}
				m := &migration{testCluster: startClusterWithoutSchema(t, shape, useEngine(engine))}
				runMigration(m, embeddingModel{oldName, 384})
			})
		}
	}
}

func runMigration(m *migration, oldModel embeddingModel) {
	t := m.t
	m.addModel(oldModel)
	m.setModels(oldModel, oldModel)
	var events []*genpinv1.Event
	for index := range articleCount {
		events = append(events, buildArticle(index, fmt.Sprint("first revision of ", index), m.writtenModels)...)
	}
	_, err := m.client.Append(m.ctx, events...)
	require.NoError(t, err)
	m.waitForPublication()

	loadContext, stopLoad := context.WithCancel(m.ctx)
	load, loadContext := errgroup.WithContext(loadContext)
	for _, call := range []func() error{m.editArticle, m.readArticles, m.readArticles} {
		load.Go(func() (err error) {
			for err == nil && loadContext.Err() == nil {
				err = call()
			}
			return err
		})
	}
	defer func() {
		stopLoad()
		assert.NoError(t, load.Wait())
	}()
	waitForReads := func() {
		for target := m.readCount.Load() + stepReadCount; m.readCount.Load() < target; {
			require.NoError(t, wait.Sleep(loadContext, time.Millisecond))
		}
	}

	waitForReads()
	m.addModel(newModel)
	assert.EqualValues(t, articleCount, m.countMissingVectors())
	m.setModels(oldModel, oldModel, newModel)
	m.waitForPublication()
	m.backfillNewModel()
	require.Zero(t, m.countMissingVectors())
	m.setModels(newModel, oldModel, newModel)
	waitForReads()
	m.setModels(newModel, newModel)
	drop := &genpinv1.DropFromSchemaRequest{DefaultVector: true}
	if oldModel.name != "" {
		drop = &genpinv1.DropFromSchemaRequest{Vectors: []string{oldModel.name}}
	}
	_, err = m.client.DropFromSchema(m.ctx, drop)
	require.NoError(t, err)
	require.Zero(t, m.countMissingVectors())
	waitForReads()
	_, err = m.searchModel(oldModel)
	assert.ErrorContains(t, err, "dropped at generation")
}
