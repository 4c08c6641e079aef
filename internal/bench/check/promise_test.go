package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

func isFeaturePut(write source.Write) bool {
	return write.Key.Kind() == source.KindFeatures && !write.Stamp.IsDelete()
}

func isCustomerPut(write source.Write) bool { return write.Key.Kind() == source.KindCustomer }

func TestAcceptsCorrectHistory(t *testing.T) {
	f := newFixture(t)
	const readCount = 300
	for i := range readCount {
		// Two streams share a generation. Partition 0 is applied first, though its receipt arrives last, after the answer.
		second, first := f.submit(1), f.submit(0)
		f.cut(append(first, second...))
		f.RecordReceipt(f.getReceipt(1))
		query := f.dataset.DrawQuery(&f.random)
		query.HasFilter, query.OmitText = i%3 == 0, i%5 == 0
		query.HasPredicates = i%4 == 0
		f.record(Read{Query: query}, f.answerAt(query, f.generation))
		require.Equal(t, 1, f.Advance(), "the answer must wait for the receipt of stream 0")
		f.RecordReceipt(f.getReceipt(0))

		old := openGeneration + uint64(f.random.IntN(i+1))
		f.record(Read{Query: query, Lease: Lease{old, leaseTTL}}, f.answerAt(query, old))
		require.Zero(t, f.Advance())
	}
	report := f.requireViolations()
	require.Equal(t, 2*readCount, report.CheckedCount)
	require.Equal(t, 2*readCount, report.BruteForceCount)
}

// recordWithPredicates records a read with predicates for each customer, with the answer that plantError leaves.
func (f *fixture) recordWithPredicates(plantError func(response, unfiltered *genpinv1.GetContextResponse)) {
	for customer := range uint32(f.dataset.Profile.CustomerCount) {
		query := f.drawQuery(customer)
		unfiltered := f.answerAt(query, openGeneration)
		query.HasPredicates = true
		response := f.answerAt(query, openGeneration)
		plantError(response, unfiltered)
		f.record(Read{Query: query}, response)
	}
}

// Each history breaks the promise that starts its name.
var brokenHistories = map[string]func(f *fixture){
	"P2 a unique key names another customer": func(f *fixture) {
		query := f.drawQuery(1)
		query.HasKey = true
		response := f.answerAt(query, openGeneration)
		response.Keys = []*genpinv1.ResolvedKey{{EntityId: source.NewKey(source.KindCustomer, 2, 0, 0).FormatID()}}
		f.record(Read{Query: query}, response)
	},
	"P1 an acknowledged write is lost": func(f *fixture) {
		query := f.drawQuery(f.commitUntil(isFeaturePut).Key.Index())
		f.record(Read{Query: query, IsReadBack: true}, f.answer(query, f.generation, f.snapshots[openGeneration]))
	},
	"P1 a later generation has an earlier offset": func(f *fixture) {
		f.commit()
		f.cut(f.submit(4))
		f.RecordReceipt(Receipt{Stream: 4, Generation: f.generation, Partition: 0, Offset: 1})
	},
	"P2 the features are from a later generation": func(f *fixture) {
		query := f.drawQuery(f.commitUntil(isFeaturePut).Key.Index())
		response := f.answerAt(query, f.generation-1)
		response.Features = f.answerAt(query, f.generation).Features
		f.record(Read{Query: query}, response)
	},
	"P2 the whole answer is from an earlier generation": func(f *fixture) {
		query := f.drawQuery(f.commitUntil(isCustomerPut).Key.Index())
		f.record(Read{Query: query}, f.answer(query, f.generation, f.snapshots[openGeneration]))
	},
	"P2 a feature value has a flipped bit": corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Features[1].PackedRow[7] ^= 1 }),
	"P2 a feature group is missing":        corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Features = r.Features[1:] }),
	"P2 a feature group is repeated":       corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Features = append(r.Features, r.Features[0]) }),
	"P2 the start node is missing":         corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Walk.Start = nil }),
	"P2 the walk is cut silently":          corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Walk.Steps = r.Walk.Steps[:1] }),
	"P2 the steps are out of order":        corruptAnswer(func(r *genpinv1.GetContextResponse) { slices.Reverse(r.Walk.Steps) }),
	"P2 a step has another source":         corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Walk.Steps[1].SourceId = r.Walk.Start.Id }),
	"P2 a node has another type":           corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Walk.Steps[0].Target.Type = "device" }),
	"P2 an edge has no properties":         corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Walk.Steps[0].EdgeProperties = nil }),
	"P2 a document has other text":         corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Documents[3].Text += "." }),
	"P3 a default read is behind another client's": func(f *fixture) {
		f.commit()
		query := f.drawQuery(0)
		f.record(Read{Query: query}, f.answerAt(query, f.generation))
		f.record(Read{Query: query}, f.answerAt(query, f.generation-1))
	},
	"P3 a session goes backwards": func(f *fixture) {
		f.commit()
		query := f.drawQuery(0)
		f.record(Read{Query: query, SessionGeneration: f.generation}, f.answerAt(query, f.generation-1))
	},
	"P4 an error names no store": func(f *fixture) {
		f.RecordError(&Read{}, "STORE_UNAVAILABLE", map[string]string{"shard": "3"})
	},
	"P4 the staleness exceeds the bound":            func(f *fixture) { recordStaleRead(f, time.Second, durationpb.New(5*time.Second)) },
	"P4 the staleness of a bounded read is unknown": func(f *fixture) { recordStaleRead(f, time.Minute, nil) },
	"P4 the staleness is understated":               func(f *fixture) { recordStaleRead(f, time.Minute, durationpb.New(4*time.Second)) },
	"P5 a lease expires early": func(f *fixture) {
		query := f.drawQuery(0)
		lease := f.record(Read{Query: query}, f.answerAt(query, openGeneration))
		f.now += leaseTTL - time.Second
		f.RecordError(&Read{Lease: lease}, "LEASE_EXPIRED", nil)
	},
	"P5 a leased read returns another generation": func(f *fixture) {
		f.commit()
		query := f.drawQuery(0)
		f.record(Read{Query: query, Lease: Lease{openGeneration, leaseTTL}}, f.answerAt(query, f.generation))
	},
	"P5 a default read gets a short lease": corruptAnswer(func(r *genpinv1.GetContextResponse) { r.LeaseDuration.Seconds-- }),
	"P6 a transaction is visible in one store only": func(f *fixture) {
		for {
			writes := f.commit()
			if i := slices.IndexFunc(writes, isCustomerPut); i > 0 && isFeaturePut(writes[0]) && writes[0].Key.Index() == writes[i].Key.Index() {
				query := f.drawQuery(writes[i].Key.Index())
				response := f.answerAt(query, f.generation)
				response.Walk = f.answerAt(query, f.generation-1).Walk
				f.record(Read{Query: query}, response)
				return
			}
		}
	},
	"P6 a retried transaction is applied twice": func(f *fixture) {
		write := f.commitUntil(isFeaturePut)
		f.cut(f.dataset.GenerateTransaction(nil, 0, write.Stamp.Sequence()))
		query := f.drawQuery(write.Key.Index())
		f.record(Read{Query: query}, f.answerAt(query, f.generation))
	},
	"P7 a transaction is ordered before one that was acknowledged earlier": func(f *fixture) {
		f.commit()
		f.commit()
		f.submit(1)
		f.RecordReceipt(Receipt{Stream: 1, Generation: f.generation - 1, Partition: 1, Offset: 1})
	},
	"P7 a pipelined transaction passes its predecessor": func(f *fixture) {
		f.submit(0)
		f.submit(0)
		f.RecordReceipt(Receipt{Generation: openGeneration + 2, Offset: 2})
		f.RecordReceipt(Receipt{Generation: openGeneration + 1, Partition: 1, Offset: 1})
	},
	"P7 an answer shows a transaction without its predecessor": func(f *fixture) {
		customer := f.commitUntil(isCustomerPut).Key.Index()
		f.commitUntil(func(w source.Write) bool { return isFeaturePut(w) && w.Key.Index() == customer })
		query := f.drawQuery(customer)
		query.HasDocuments = false
		response := f.answerAt(query, f.generation)
		state, skipped := maps.Clone(f.snapshots[openGeneration]), response.Walk.Start.WrittenGeneration
		for generation := uint64(openGeneration + 1); generation <= f.generation; generation++ {
			if generation != skipped {
				state.apply(f.dataset.BuildEvents(f.dataset.GenerateTransaction(nil, 0, generation-openGeneration)), generation)
			}
		}
		f.record(Read{Query: query}, f.answer(query, f.generation, state))
	},
	"P8 a better document is missing": func(f *fixture) {
		query := f.drawQuery(0)
		response := f.answerAt(query, openGeneration)
		response.Documents = slices.Delete(f.snapshots[openGeneration].search(f.dataset.BuildRequest(query).Documents, nil), 5, 6)[:source.K]
		f.record(Read{Query: query}, response)
	},
	"P8 a retracted document is returned": func(f *fixture) {
		write := f.commitUntil(func(w source.Write) bool {
			return w.Key.Kind() == source.KindDocument && w.Stamp.IsDelete() && w.Key.Index() < 200
		})
		query := f.drawQuery(0)
		query.Vector = f.dataset.GetDocument(write.Key, 0).Vector
		state := maps.Clone(f.snapshots[f.generation])
		state.apply(f.dataset.BuildEvents([]source.Write{{Key: write.Key}}), 1)
		f.record(Read{Query: query}, f.answer(query, f.generation, state))
	},
	"P8 the filter is ignored": func(f *fixture) {
		query := f.drawQuery(0)
		response := f.answerAt(query, openGeneration)
		query.HasFilter = true
		f.record(Read{Query: query}, response)
	},
	"P2 a hop filter is ignored": func(f *fixture) {
		f.recordWithPredicates(func(response, unfiltered *genpinv1.GetContextResponse) { response.Walk = unfiltered.Walk })
	},
	"P8 the predicate on documents is ignored": func(f *fixture) {
		f.recordWithPredicates(func(response, unfiltered *genpinv1.GetContextResponse) { response.Documents = unfiltered.Documents })
	},
	"P8 a search with a predicate returns nothing": func(f *fixture) {
		f.recordWithPredicates(func(response, _ *genpinv1.GetContextResponse) { response.Documents = nil })
	},
	"P8 a filtered search returns nothing": func(f *fixture) {
		query := f.drawQuery(0)
		query.HasFilter = true
		response := f.answerAt(query, openGeneration)
		response.Documents = nil
		f.record(Read{Query: query}, response)
	},
	"P8 a tie is not broken by id": func(f *fixture) {
		query := f.drawQuery(0)
		for topic := range 2 {
			query.Vector = source.VectorID{Topic: topic}
			if response := f.answerAt(query, openGeneration); response.Documents[0].Score == response.Documents[1].Score {
				slices.Reverse(response.Documents[:2])
				f.record(Read{Query: query}, response)
			}
		}
	},
	"P8 there are too few documents": corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Documents = r.Documents[:source.K-1] }),
	"P8 a document is repeated":      corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Documents[1] = r.Documents[0] }),
	"P8 a score is wrong":            corruptAnswer(func(r *genpinv1.GetContextResponse) { r.Documents[0].Score += 1e-4 }),
}

func corruptAnswer(damage func(*genpinv1.GetContextResponse)) func(*fixture) {
	return func(f *fixture) {
		query := f.drawQuery(0)
		response := f.answerAt(query, openGeneration)
		damage(response)
		f.record(Read{Query: query}, response)
	}
}

// recordStaleRead reads a generation that was superseded 5 s earlier.
func recordStaleRead(f *fixture, maxStaleness time.Duration, reported *durationpb.Duration) {
	f.commit()
	f.now += 5 * time.Second
	query := f.drawQuery(0)
	response := f.answerAt(query, openGeneration)
	response.Staleness = reported
	f.record(Read{Query: query, MaxStaleness: maxStaleness}, response)
}

func TestRejectsBrokenHistory(t *testing.T) {
	for name, breakPromise := range brokenHistories {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			breakPromise(f)
			f.requireViolations(name[:2])
		})
	}
}

func TestAcceptsPermittedErrorsAndStaleness(t *testing.T) {
	f := newFixture(t)
	recordStaleRead(f, 6*time.Second, durationpb.New(5*time.Second))
	f.RecordError(&Read{}, "STORE_LAGGING", map[string]string{"store": "graph", "shard": "3"})
	f.RecordError(&Read{Lease: Lease{openGeneration, f.now}}, "LEASE_EXPIRED", nil)
	f.requireViolations()
}
