package mvcctest

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

// script is a history that is generated before the test starts, so that
// concurrent readers can consult its model without a lock.
type script struct {
	model *model
	keys  []string
	// mutations is indexed by generation.
	mutations [][]mvcc.Mutation
}

func generateScript(generationCount int) *script {
	random := rand.New(rand.NewPCG(1, 0))
	s := &script{model: newModel(), mutations: make([][]mvcc.Mutation, generationCount+1)}
	for index := range 300 {
		s.keys = append(s.keys, fmt.Sprint("key", index))
	}
	for generation := 1; generation <= generationCount; generation++ {
		for range 30 {
			// Key 0 is hot, key 1 is wide, and the others appear and disappear.
			keyIndex := []int{0, 1, random.IntN(len(s.keys))}[random.IntN(3)]
			subkeyCount := 2
			if keyIndex == 1 {
				subkeyCount = 700
			}
			value := strings.Repeat(fmt.Sprint(generation, ","), random.IntN(40))
			mutation := newPut(s.keys[keyIndex], fmt.Sprint(random.IntN(subkeyCount)), value)
			mutation.Delete = random.IntN(3) == 0
			s.model.apply(uint64(generation), mutation)
			s.mutations[generation] = append(s.mutations[generation], mutation)
		}
	}
	return s
}

// checkRead reads one key. It returns the engine's error, if any, and records
// a test failure for a wrong answer.
func (s *script) checkRead(h *harness, key string, generation uint64) error {
	rows, _, err := scanRows(h, key, generation, mvcc.ScanOptions{})
	if err != nil {
		return err
	}
	expected, _ := s.model.scan(key, generation, mvcc.ScanOptions{})
	assert.Equal(h.t, expected, rows, "key %q at generation %d", key, generation)
	value, versionGeneration, err := h.Get([]byte(key), []byte("1"), generation, nil)
	if err == nil {
		assert.Equal(h.t, s.model.get(key, "1", generation), row{"1", string(value), versionGeneration}, "key %q at generation %d", key, generation)
	}
	return err
}

// testConcurrentReadsAndExports reads around a moving floor:
// each read is right or fails with ErrBelowFloor, and only if the floor passed it.
func testConcurrentReadsAndExports(h *harness) {
	const generationCount, retainedCount = 1200, 20
	s := generateScript(generationCount)
	var applied, floor atomic.Uint64
	var stopped atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()

	// Every generation waits for one read, so reads overlap the whole history.
	readCompleted := make(chan struct{}, 1)
	for readerIndex := range uint64(3) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(readerIndex, 1))
			for !stopped.Load() {
				newest := applied.Load()
				generation := newest - min(newest, random.Uint64N(retainedCount+3))
				err := s.checkRead(h, s.keys[[]int{0, 1, random.IntN(len(s.keys))}[random.IntN(3)]], generation)
				if err != nil {
					assert.ErrorIs(h.t, err, mvcc.ErrBelowFloor)
					assert.Less(h.t, generation, floor.Load())
				}
				select {
				case readCompleted <- struct{}{}:
				default:
				}
				runtime.Gosched()
			}
		})
	}
	type export struct {
		exporter          mvcc.Exporter
		floor, generation uint64
	}
	exports := make(chan export, generationCount)
	group.Go(func() {
		defer close(exports)
		defer stopped.Store(true)
		for generation := uint64(1); generation <= generationCount; generation++ {
			<-readCompleted
			for _, mutation := range s.mutations[generation] {
				_, err := h.Apply(generation, mutation)
				assert.NoError(h.t, err)
			}
			applied.Store(generation)
			floor.Store(generation - min(generation, retainedCount))
			_, err := h.Collect(floor.Load(), 100)
			assert.NoError(h.t, err)
			if generation%300 == 0 {
				exporter, err := h.Export(floor.Load(), generation)
				if assert.NoError(h.t, err) {
					exports <- export{exporter, floor.Load(), generation}
				}
			}
		}
	})
	for x := range exports {
		imported := h.importAll(x.exporter, 500, x.floor, 0, nil)
		for _, key := range s.keys {
			assert.NoError(h.t, s.checkRead(imported, key, x.floor))
			assert.NoError(h.t, s.checkRead(imported, key, x.generation))
		}
	}
	group.Wait()
	h.collectAll(generationCount)
	assert.Equal(h.t, s.model.getCollectedStatistics(), h.getContentStatistics())
}

func testCloseDuringReads(h *harness) {
	const generationCount, readerCount = 50, 3
	s := generateScript(generationCount)
	for generation, mutations := range s.mutations {
		for _, mutation := range mutations {
			h.apply(uint64(generation), mutation)
		}
	}
	exporter := h.beginExport(1, generationCount)
	defer exporter.Close()
	var started, finished sync.WaitGroup
	started.Add(readerCount)
	for _, key := range s.keys[:readerCount] {
		finished.Go(func() {
			err := s.checkRead(h, key, generationCount)
			started.Done()
			for err == nil {
				err = s.checkRead(h, key, generationCount)
			}
			assert.ErrorIs(h.t, err, mvcc.ErrClosed)
		})
	}
	started.Wait()
	require.NoError(h.t, h.Close())
	finished.Wait()

	_, applyError := h.Apply(generationCount, newPut("key", "", ""))
	_, collectError := h.Collect(1, 1)
	_, _, exportError := exporter.Next(nil, 100)
	for _, err := range []error{applyError, collectError, exportError, h.Import(nil)} {
		assert.ErrorIs(h.t, err, mvcc.ErrClosed)
	}
}
