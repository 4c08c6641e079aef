package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/token"
)

func newRequestBatch(request *genpinv1.GetContextRequest, count int) *genpinv1.ContextRequestBatch {
	batch := &genpinv1.ContextRequestBatch{}
	for id := range uint64(count) {
		batch.Requests = append(batch.Requests, &genpinv1.ContextRequest{Id: id, Request: request, TimeoutMs: uint32(testTimeout.Milliseconds())})
	}
	return batch
}

// readBatch sends count copies of request on a stream, closes it, and returns the results by id.
func (f *fixture) readBatch(request *genpinv1.GetContextRequest, count int) (map[uint64]*genpinv1.ContextResult, error) {
	stream, err := f.client.StreamContexts(f.t.Context())
	if err != nil {
		return nil, err
	}
	if err := errors.Join(stream.Send(newRequestBatch(request, count)), stream.CloseSend()); err != nil {
		return nil, err
	}
	results := map[uint64]*genpinv1.ContextResult{}
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) && len(results) == count {
			return results, nil
		} else if err != nil {
			return nil, fmt.Errorf("after %d of %d results: %w", len(results), count, err)
		}
		for _, result := range batch.Results {
			results[result.Id] = result
		}
	}
}

// Every read must succeed, come from one generation, and not be older than a publication that preceded it.
func TestReadsStayCorrectThroughFaults(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		var published, readCount atomic.Uint64
		events := newRoundEvents(1)
		published.Store(f.publish(events...))
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
				generation := f.propose(events...)
				time.Sleep(time.Duration(generation%4) * 2 * time.Millisecond)
				f.update(func() { f.publication.PublishedGeneration = generation })
				published.Store(generation)
			}
		})
		for range 4 {
			workers.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					oldest := published.Load()
					results, err := f.readBatch(newFullRequest(), 8)
					assert.NoError(t, err)
					var newest uint64
					f.update(func() { newest = f.publication.PublishedGeneration })
					for _, result := range results {
						if assert.Nil(t, result.Error) {
							assert.NoError(t, checkFullResponse(result.Response))
							assert.True(t, oldest <= result.Response.Generation && result.Response.Generation <= newest)
						}
						readCount.Add(1)
					}
				}
			})
		}
		waitForReads := func() {
			target := readCount.Load() + 200
			require.Eventually(t, func() bool { return readCount.Load() > target || t.Failed() }, testTimeout, time.Millisecond)
		}
		for _, name := range []string{"graph-0-0", "document-1-1", "feature-0-0", "coordinator-1"} {
			f.setPaused(true, name)
			waitForReads()
			f.setPaused(false, name)
			f.instances[name].Stop()
			waitForReads()
			f.startFake(name)
		}
		f.update(func() { f.durable["graph-1-0"], f.durable["graph-2-1"] = 1, 1 })
		waitForReads()
		f.setPaused(true, "coordinator-0")
		time.Sleep(300 * time.Millisecond)
		f.update(func() { f.leader = 2 })
		waitForReads()
	})
}

func TestDefaultReadSeesPublicationThatWasNotAnnounced(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.update(func() { f.isWatchFrozen = true })
		for round := range 20 {
			generation := f.publish(newRoundEvents(round)...)
			response := f.requireRead(newFullRequest())
			require.Equal(t, generation, response.Generation)
			require.NoError(t, checkFullResponse(response))
		}
	})
}

func TestStalledCommitDoesNotStallOrLeak(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		generation := f.publish(newRoundEvents(1)...)
		proposed := f.propose(newRoundEvents(2)...)
		for hasSpeculated := false; !hasSpeculated; {
			require.Equal(t, generation, f.requireRead(newFullRequest()).Generation)
			f.update(func() { hasSpeculated = f.queryCounts[proposed] > 0 })
		}
	})
}

func TestSessionReadWaitsForItsGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		request := newFullRequest()
		generation := f.propose(newRoundEvents(1)...)
		request.SessionToken = f.tokens.Encode(token.Session, token.Content{Generation: generation})
		f.update(func() {
			f.publication.Blocker = &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Shard: 2, Cause: "history budget reached"}
		})
		err := f.readUntilTimeout(request)
		requireError(t, err, apierror.GenerationNotPublished, apierror.KeyStore, "graph", apierror.KeyShard, "2")
		time.AfterFunc(50*time.Millisecond, func() { f.update(func() { f.publication.PublishedGeneration = generation }) })
		response := f.requireRead(request)
		require.Equal(t, generation, response.Generation)
		require.Equal(t, "history budget reached", response.PublicationBlocker.Cause)
	})
}

func TestOnlyDefaultReadsNeedCoordinatorMajority(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		leased, bounded := newFullRequest(), newFullRequest()
		leased.LeaseToken, bounded.MaxStaleness = f.requireRead(leased).LeaseToken, durationpb.New(time.Minute)
		f.setPaused(true, "coordinator-1", "coordinator-2")
		err := f.readUntilTimeout(newFullRequest())
		requireError(t, err, apierror.CoordinatorUnavailable)
		require.NoError(t, checkFullResponse(f.requireRead(leased)))
		require.Greater(t, f.requireRead(bounded).Staleness.AsDuration(), 800*time.Millisecond)
		time.AfterFunc(100*time.Millisecond, func() { f.setPaused(false, "coordinator-2") })
		f.requireRead(newFullRequest())
	})
}

func TestExceededStalenessNamesBlockingShard(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.update(func() {
			f.staleness = time.Hour
			f.publication.Blocker = &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_DOCUMENT, Shard: 1, Cause: "slow"}
		})
		time.Sleep(300 * time.Millisecond)
		request := newFullRequest()
		request.MaxStaleness = durationpb.New(200 * time.Millisecond)
		_, err := f.read(request)
		requireError(t, err, apierror.StalenessExceeded, apierror.KeyStore, "document", apierror.KeyShard, "1")
	})
}

func TestLaggingShardFailsOrFallsBack(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		older := f.publish(newRoundEvents(1)...)
		f.requireRead(newFullRequest())
		newer := f.publish(newRoundEvents(2)...)
		sessionToken := f.requireRead(newFullRequest()).SessionToken
		shard, names := f.listReplicas(cluster.StoreGraph, "d3")
		f.update(func() { f.durable[names[0]], f.durable[names[1]] = 1, older })

		request := newFullRequest()
		_, err := f.read(request)
		requireError(t, err, apierror.StoreLagging, apierror.KeyStore, "graph", apierror.KeyShard, shard,
			apierror.KeyRequestedGeneration, fmt.Sprint(newer), apierror.KeyAvailableGeneration, fmt.Sprint(older))
		request.MaxStaleness = durationpb.New(time.Minute)
		response := f.requireRead(request)
		require.Equal(t, older, response.Generation)
		require.NoError(t, checkFullResponse(response))
		request.SessionToken = sessionToken
		_, err = f.read(request)
		requireError(t, err, apierror.StoreLagging, apierror.KeyShard, shard)
	})
}

func TestDeadShardFailsOnlyItsReads(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stopped", "paused"} {
		t.Run(fault, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				f := newFixture(t)
				f.publish(newRoundEvents(1)...)
				shard, names := f.listReplicas(cluster.StoreGraph, "d3")
				f.setPaused(fault == "paused", names...)
				for _, name := range names {
					if fault == "stopped" {
						f.instances[name].Stop()
					}
				}
				var others sync.WaitGroup
				others.Go(func() {
					for range 20 {
						_, err := f.read(parseRequest(`{"features": {"entity_id": "ann"}, "documents": {"vector": [1, 0]}}`))
						assert.NoError(t, err)
					}
				})
				// More reads than may execute at once.
				results, err := f.readBatch(newFullRequest(), 5*limits.MaxExecutingReads)
				others.Wait()
				require.NoError(t, err)
				for _, result := range results {
					requireError(t, apierror.FromProto(result.Error), apierror.StoreUnavailable, apierror.KeyStore, "graph", apierror.KeyShard, shard)
					require.NotContains(t, result.Error.Message, "deadline")
				}
				if f.setPaused(false, names[0]); fault == "stopped" {
					f.startFake(names[0])
				}
				require.Eventually(t, func() bool {
					_, err := f.read(newFullRequest())
					return err == nil
				}, testTimeout, 10*time.Millisecond)
			})
		})
	}
}

func TestDeadlineNamesSilentShard(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.setPaused(true, "document-1-0", "document-1-1")
		_, err := f.readWithin(time.Second, parseRequest(`{"documents": {"vector": [1, 0]}}`))
		requireError(t, err, apierror.StoreUnavailable, apierror.KeyStore, "document", apierror.KeyShard, "1")
	})
}

func TestReadOfAShardWithExcludedReplicasNamesTheirSilence(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		request := parseRequest(`{"documents": {"vector": [1, 0]}}`)
		f.requireRead(request)
		f.setPaused(true, "document-1-0", "document-1-1")
		// The first read meets the silence. The second begins after the gateway has excluded both replicas.
		for range 2 {
			_, err := f.read(request)
			requireError(t, err, apierror.StoreUnavailable, apierror.KeyStore, "document", apierror.KeyShard, "1")
			require.Regexp(t, `replica document-1-[01]: no answer for 2s`, err.Error())
			time.Sleep(500 * time.Millisecond)
		}
		f.setPaused(false, "document-1-0")
		time.Sleep(500 * time.Millisecond)
		f.requireRead(request)
	})
}

func TestPausedReplicaIsCoveredBySiblingThatCatchesUp(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		f.update(func() { f.isPaused["feature-0-0"], f.durable["feature-0-1"] = true, 1 })
		time.AfterFunc(100*time.Millisecond, func() { f.update(func() { clear(f.durable) }) })
		_, err := f.readWithin(1900*time.Millisecond, newFullRequest())
		require.NoError(t, err)
	})
}

func TestClientThatStopsReadingIsRefusedAlone(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(parseEvent(`{"put_document": {"id": "large", "text": %q, "vector": [1, 1]}}`, strings.Repeat("x", 200<<10)))
		request := parseRequest(`{"documents": {"vector": [1, 0]}}`)
		stream, err := f.client.StreamContexts(t.Context())
		require.NoError(t, err)
		const batchCount, batchSize = 100, 50
		go func() {
			for range batchCount {
				_ = stream.Send(newRequestBatch(request, batchSize)) // Recv reports a failure
				time.Sleep(15 * time.Millisecond)
			}
		}()
		for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
			f.requireRead(request)
		}
		// Each executed read looks up one body. The stores' counts would include hedged queries.
		executedCount := f.sumMetric(`document_cache_lookups_total\{.*\}`)
		require.Positive(t, executedCount)
		require.Less(t, executedCount, batchCount*batchSize/2, "reads must not execute while their results cannot be sent")
		countByReason := map[string]int{}
		for resultCount := 0; resultCount < batchCount*batchSize; {
			batch, err := stream.Recv()
			require.NoError(t, err)
			for _, result := range batch.Results {
				countByReason[result.Error.GetReason()]++
				resultCount++
			}
		}
		require.Equal(t, batchCount*batchSize, countByReason[""]+countByReason[string(apierror.Overloaded)], countByReason)
	})
}

func TestOtherHistoryIsRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.update(func() { f.publication.HistoryId++ })
		_, err := f.read(newFullRequest())
		requireError(t, err, apierror.HistoryMismatch)
	})
}

func TestSchemaFailureNamesAShardOfTheRead(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.update(func() {
			f.onGetSchema = func(string) (*genpinv1.Schema, error) {
				return nil, apierror.New(apierror.StoreUnavailable, "restoring")
			}
		})
		_, err := f.read(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "ann", Groups: []string{"usage"}}})
		requireError(t, err, apierror.StoreUnavailable, apierror.KeyStore, "feature", apierror.KeyShard, "0")
	})
}

func TestSchemaOfARolledBackReplicaIsNotUsed(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish()
		f.update(func() {
			// Only the replicas of the feature store have not returned to generation 1.
			for _, kind := range []cluster.StoreKind{cluster.StoreGraph, cluster.StoreDocument} {
				for _, spec := range f.config.GetStore(kind).Replicas {
					f.durable[spec.Name] = 1
				}
			}
		})
		f.requireRead(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "ann", Groups: []string{"usage"}}})
	})
}
