package document

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/wait"
)

// buildRetryDelay follows a failed build, such as one that found no memory.
const buildRetryDelay = time.Second

// definitionBuild is the index of one definition over all stores of a host. It exists while a readable manifest of one
// of them has the definition.
type definitionBuild struct {
	reference *genpinv1.DefinitionReference
	// space is nil for the statistics of the keyword index.
	space *vectorSpace
	// result or statistics is set when the build has ended. isBuilt is closed then.
	statistics atomic.Pointer[keyword.Statistics]
	result     atomic.Pointer[vector.ApproximateIndex]
	isBuilt    chan struct{}
	cancel     context.CancelFunc
	// holders has an element for each manifest version that has the definition. Index.mutex guards it.
	holders []*manifestVersion
}

// buildKey has the space, because stores of different histories can share a definition after a restore.
type buildKey struct {
	space        *vectorSpace
	definitionID uint64
}

// acquireBuild returns the build of reference in space, which the store of holder uses, and starts it if it is new.
func (x *Index) acquireBuild(space *vectorSpace, reference *genpinv1.DefinitionReference, holder *manifestVersion) *definitionBuild {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	key := buildKey{space, reference.Id}
	if build := x.builds[key]; build != nil {
		build.holders = append(build.holders, holder)
		return build
	}
	ctx, cancel := context.WithCancel(context.Background())
	build := &definitionBuild{
		reference: reference, space: space, isBuilt: make(chan struct{}), cancel: cancel, holders: []*manifestVersion{holder},
	}
	x.builds[key] = build
	if space != nil {
		space.userCount++
	}
	go x.runBuild(ctx, build)
	return build
}

// releaseBuild does not wait: the last release makes runBuild free the index.
func (x *Index) releaseBuild(build *definitionBuild, holder *manifestVersion) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	build.holders = slices.DeleteFunc(build.holders, func(other *manifestVersion) bool { return other == holder })
	if len(build.holders) == 0 {
		delete(x.builds, buildKey{build.space, build.reference.Id})
		build.cancel()
	}
}

// runBuild builds the index, and frees it when ctx ends.
func (x *Index) runBuild(ctx context.Context, build *definitionBuild) {
	logger := x.options.Logger.With("definition", fmt.Sprintf("%016x", build.reference.Id))
	if build.space != nil {
		defer x.releaseSpace(build.space)
		logger = logger.With("vector", build.space.name)
	}
	for {
		startTime := time.Now()
		err := x.tryBuild(ctx, build)
		if err == nil {
			logger.Info("built an index", "elapsed", time.Since(startTime).Round(time.Millisecond))
			close(build.isBuilt)
			<-ctx.Done()
			if result := build.result.Load(); result != nil {
				result.Close()
			}
			return
		}
		if wait.Sleep(ctx, buildRetryDelay) != nil {
			return
		}
		logger.Warn("cannot build an index; trying again", "error", err)
	}
}

func (x *Index) tryBuild(ctx context.Context, build *definitionBuild) error {
	x.mutex.Lock()
	holders := slices.Clone(build.holders)
	x.mutex.Unlock()
	if len(holders) == 0 {
		return context.Canceled
	}
	// The newest version is the last that the floor passes.
	encoded, err := holders[len(holders)-1].readDefinition(build.reference)
	if err != nil {
		return err
	}
	if build.space == nil {
		statistics, err := keyword.DecodeStatistics(encoded)
		build.statistics.Store(statistics)
		return err
	}
	result, err := build.space.searcher.BuildDefinition(ctx, encoded)
	if err == nil {
		build.result.Store(result)
	}
	return err
}

// readDefinition returns the encoding of a definition that the manifest has.
func (v *manifestVersion) readDefinition(reference *genpinv1.DefinitionReference) (encoded []byte, err error) {
	for number := range reference.ChunkCount {
		// The chunks precede the manifest, whose own generation may not be completely applied yet.
		generation := max(v.generation-1, v.store.floor.Load())
		var chunkGeneration uint64
		subkey := definition.BuildChunkSubkey(reference.Id, number)
		encoded, chunkGeneration, err = v.store.Engine.Get(v.key, subkey, generation, encoded)
		if err == nil && chunkGeneration == 0 {
			err = errors.New("the row is absent")
		}
		if err != nil {
			return nil, fmt.Errorf("read chunk %d at generation %d: %w", number, generation, err)
		}
	}
	return encoded, nil
}

// ListBuiltDefinitions returns the ids of the definitions that searches can use.
func (x *Index) ListBuiltDefinitions() (ids []uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for key, build := range x.builds {
		if build.result.Load() != nil || build.statistics.Load() != nil {
			ids = append(ids, key.definitionID)
		}
	}
	return ids
}
