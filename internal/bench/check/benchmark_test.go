package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
)

// BenchmarkApply measures what each worker spends on every event of every worker.
func BenchmarkApply(b *testing.B) {
	p, err := profile.Load("full")
	require.NoError(b, err)
	c := New(source.NewDataset(p, 1), Options{PeerCount: 1, Now: func() time.Duration { return 0 }})
	const transactionsPerGeneration = 500
	generation := uint64(0)
	for b.Loop() {
		receipt := Receipt{Sequence: generation*transactionsPerGeneration + 1, Count: transactionsPerGeneration, Generation: generation + 1, Offset: generation}
		generation++
		c.ImportUpdate(0, Update{Receipts: []Receipt{receipt}, Frontier: generation})
		c.Advance()
	}
	eventCount := float64(generation) * transactionsPerGeneration * float64(p.MinTransactionEvents+p.MaxTransactionEvents) / 2
	b.ReportMetric(float64(b.Elapsed())/eventCount, "ns/event")
	b.ReportMetric(float64(c.model.rows.newest.count), "keys")
}

// BenchmarkCheckAnswer measures reducing and comparing one answer with 20 documents of 128 dimensions.
func BenchmarkCheckAnswer(b *testing.B) {
	f := newFixture(b, "dimension=128")
	query := f.drawQuery(0)
	response := f.encode(f.answerAt(query, openGeneration))
	for i := 0; b.Loop(); i++ {
		read := &Read{Query: query}
		f.RecordRequest(read)
		f.RecordAnswer(read, response)
		if i%100 == 0 {
			f.Advance()
		}
	}
	f.requireViolations()
}
