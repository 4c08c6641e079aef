package check

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/bench/source"
)

func TestMalformedAnswerIsAViolation(t *testing.T) {
	f := newFixture(t)
	query := f.drawQuery(0)
	encoded := f.encode(f.answerAt(query, openGeneration))
	read := &Read{Query: query}
	f.RecordRequest(read)
	f.RecordAnswer(read, encoded[:len(encoded)-1])
	f.requireViolations("P2")
}

func TestHistoryEqualsLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	h, expected := newVersionStore(), map[source.Key][]version{}
	generation, floor := uint64(1), uint64(0)
	for i := range 5 * versionChunkSize {
		generation += random.Uint64N(2)
		key, added := source.NewKey(source.KindCustomer, uint32(random.IntN(1+random.IntN(20))), 0, 0), version{generation, source.Stamp(i)}
		h.add(key, added)
		expected[key] = append(expected[key], added)
		if i%versionChunkSize == 0 {
			floor = generation * 2 / 3
			h.discardBelow(floor)
		}
		if i%20 == 0 {
			queried := floor + random.Uint64N(generation-floor+1)
			count, _ := slices.BinarySearchFunc(expected[key], queried+1, func(v version, g uint64) int { return int(v.generation) - int(g) })
			found, exists := h.find(key, queried)
			require.Equal(t, count > 0, exists)
			if exists {
				require.Equal(t, expected[key][count-1], found)
			}
		}
	}
	require.Positive(t, h.discardedCount)
}

func TestEntryTableEqualsMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := newEntryTable()
	expected := map[source.Key]newestEntry{}
	for i := range 4 * stripeCount * stripeCount {
		key := source.NewKey(source.KindDevice, random.Uint32N(12_000), random.IntN(2), random.IntN(8))
		require.Equal(t, expected[key], table.get(key))
		expected[key] = newestEntry{previous: uint32(i + 1)}
		table.put(key, expected[key])
	}
	require.Len(t, expected, table.count)
	require.Len(t, slices.Collect(table.iterateKeys(7)), table.count)
	slotCount := 0
	for index := range table.stripes {
		slotCount += len(table.stripes[index].slots)
	}
	require.Less(t, slotCount*int(unsafe.Sizeof(entrySlot{}))/table.count, 64, "bytes for each key")
}

func TestCountsAnswerOlderThanVersionWindowAsUnchecked(t *testing.T) {
	f := newFixture(t)
	for range 5 {
		f.commit()
		f.RecordPublication(f.generation)
		f.Advance()
		f.now += leaseTTL + time.Second
	}
	query := f.drawQuery(0)
	f.record(Read{Query: query, Lease: Lease{openGeneration, leaseTTL}}, f.answerAt(query, openGeneration))
	report := f.TakeReport()
	require.Equal(t, Report{UncheckedCount: 1}, report)
}

func TestChecksEveryPage(t *testing.T) {
	f := newFixture(t, "large_account_count=1", "large_account_rank_step=1")
	for range 50 {
		f.commit()
	}
	query := f.drawQuery(f.dataset.GetRankedCustomer(1))
	query.HasFilter = true
	pageCount := 0
	for hasNextPage := true; hasNextPage; pageCount++ {
		response := f.answerAt(query, f.generation)
		f.record(Read{Query: query}, response)
		query = query.GetNextPage(len(response.Walk.Steps))
		hasNextPage = response.Walk.NextPageToken != ""
	}
	require.Greater(t, pageCount, 1)
	f.requireViolations()

	query.SkippedStepCount = source.PageSize + 1
	afterSkippedStep := f.answerAt(query, f.generation)
	query.SkippedStepCount = source.PageSize
	f.record(Read{Query: query}, afterSkippedStep)
	f.requireViolations("P2")
}

// recordAllCustomers reads every customer at the newest generation from state.
func (f *fixture) recordAllCustomers(state snapshot) {
	for customer := range uint32(f.dataset.Profile.CustomerCount) {
		query := f.drawQuery(customer)
		f.record(Read{Query: query}, f.answer(query, f.generation, state))
	}
}

func TestAcceptsEitherOutcomeOfUnknownTransaction(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		f := newFixture(t, "min_transaction_events=100", "max_transaction_events=100")
		writes := f.submit(1)
		f.RecordReceipt(Receipt{Stream: 1, Generation: UnknownGeneration, IsUpperBound: true})
		f.commit()
		if isApplied {
			f.cut(writes)
		}
		f.commit()
		f.recordAllCustomers(f.snapshots[f.generation])
		f.requireViolations()

		query := f.drawQuery(writes[0].Key.Index())
		response := f.answerAt(query, f.generation)
		for _, group := range response.Features {
			group.PackedRow[1] ^= 1
		}
		f.record(Read{Query: query}, response)
		require.NotEmpty(t, f.TakeReport().ViolationCounts)
	}
}

func TestRequiresTransactionAtUpperBound(t *testing.T) {
	f := newFixture(t, "min_transaction_events=100", "max_transaction_events=100")
	f.cut(f.submit(1))
	f.cut(nil)
	f.RecordReceipt(Receipt{Stream: 1, Generation: f.generation, IsUpperBound: true})
	f.recordAllCustomers(f.snapshots[f.generation])
	f.requireViolations()

	f.recordAllCustomers(f.snapshots[openGeneration])
	require.NotEmpty(t, f.TakeReport().ViolationCounts)
}

func TestWorkersShareModel(t *testing.T) {
	f := newFixture(t)
	writer, reader := f.newChecker(1), f.newChecker(1)
	f.Checker = writer
	query := f.drawQuery(f.commitUntil(isFeaturePut).Key.Index())
	writer.RecordPublication(f.generation)

	f.Checker = reader
	f.record(Read{Query: query}, f.answerAt(query, f.generation))
	require.Equal(t, 1, reader.Advance(), "the answer must wait for the other worker's receipts")
	reader.ImportUpdate(0, writer.ExportUpdate())
	require.Equal(t, 1, f.requireViolations().CheckedCount)

	f.Checker = writer
	f.commit()
	writer.RecordPublication(f.generation)
	reader.ImportUpdate(0, writer.ExportUpdate())
	f.Checker = reader
	f.record(Read{Query: query}, f.answerAt(query, f.generation-1))
	f.requireViolations("P3")
}

func TestCountsMixedAnswers(t *testing.T) {
	f := newFixture(t)
	customer := f.commitUntil(isCustomerPut).Key.Index()
	oldest := f.generation - 1
	f.commitUntil(func(w source.Write) bool { return isFeaturePut(w) && w.Key.Index() == customer })
	query := f.drawQuery(customer)
	f.RecordUnpinnedAnswer(query, f.encode(f.answer(query, f.generation, f.snapshots[oldest])), oldest)
	require.Zero(t, f.requireViolations().MixedCount, "an answer that equals one of its generations is not mixed")

	mixed := f.answerAt(query, f.generation)
	mixed.Walk = f.answerAt(query, oldest).Walk
	f.RecordUnpinnedAnswer(query, f.encode(mixed), oldest)
	require.Equal(t, 1, f.requireViolations().MixedCount)
}

// beginBackfill returns a fixture after the beginning of a one-chunk backfill and later live writes. It splits
// the chunk's writes into the ones that apply and the ones to skip.
func beginBackfill(t *testing.T) (f *fixture, backfill source.Backfill, applied, skipped []source.Write) {
	f = newFixture(t, "customer_count=200")
	f.cut(nil)
	backfill = source.Backfill{BeginGeneration: f.generation, ChunkCount: 1}
	f.RecordBackfill(backfill)
	isWritten := map[source.Key]bool{}
	for range 100 {
		for _, write := range f.commit() {
			isWritten[write.Key] = true
		}
	}
	for _, write := range f.dataset.GenerateChunk(backfill, 1) {
		if isWritten[write.Key] {
			skipped = append(skipped, write)
		} else {
			applied = append(applied, write)
		}
	}
	return f, backfill, applied, skipped
}

func TestChecksBackfill(t *testing.T) {
	t.Run("correct", func(t *testing.T) {
		f, backfill, applied, _ := beginBackfill(t)
		f.recordAllCustomers(f.snapshots[f.generation])
		f.cut(applied)
		f.recordAllCustomers(f.snapshots[f.generation])
		f.Advance()
		backfill.EndGeneration = f.generation
		f.RecordBackfill(backfill)
		f.recordAllCustomers(f.snapshots[f.generation])
		f.requireViolations()
	})
	t.Run("overwrites live writes", func(t *testing.T) {
		f, _, applied, skipped := beginBackfill(t)
		f.cut(append(applied, skipped...))
		f.recordAllCustomers(f.snapshots[f.generation])
		require.NotEmpty(t, f.TakeReport().ViolationCounts)
	})
	t.Run("half a chunk", func(t *testing.T) {
		f, _, applied, _ := beginBackfill(t)
		f.cut(applied[:len(applied)/2])
		f.recordAllCustomers(f.snapshots[f.generation])
		f.requireViolations("P6")
	})
	t.Run("missing at its end", func(t *testing.T) {
		f, backfill, _, _ := beginBackfill(t)
		backfill.EndGeneration = f.generation
		f.RecordBackfill(backfill)
		f.recordAllCustomers(f.snapshots[f.generation])
		require.NotEmpty(t, f.TakeReport().ViolationCounts)
	})
}
