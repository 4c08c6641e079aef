package source

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/bench/profile"
)

func newTestDataset(t *testing.T, seed uint64) *Dataset {
	p, err := profile.Load("smoke")
	require.NoError(t, err)
	return NewDataset(p, seed)
}

func TestParseIDInvertsFormatID(t *testing.T) {
	for id, key := range map[string]Key{
		"c00000007": NewKey(KindCustomer, 7, 0, 0), "k99999999-1": NewKey(KindContract, 99_999_999, 1, 0),
		"v00000120-0-8999": NewKey(KindDevice, 120, 0, 8999), "d00000000": NewKey(KindDocument, 0, 0, 0),
		"cA0000000": NewKey(KindCustomer, 100_000_000, 0, 0), "kZ9999999-0": NewKey(KindContract, 359_999_999, 0, 0),
	} {
		require.Equal(t, id, key.FormatID())
		parsed, isValid := ParseID(key.Kind(), id)
		require.True(t, isValid)
		require.Equal(t, key, parsed)
		for _, damaged := range []string{"", id[1:], id + "0", "x" + id[1:], id[:3] + "a" + id[4:]} {
			_, isValid := ParseID(key.Kind(), damaged)
			require.False(t, isValid, damaged)
		}
	}
}

func TestTransactionsDependOnlyOnSeedStreamAndSequence(t *testing.T) {
	expected := newTestDataset(t, 1).GenerateTransaction(nil, 3, 9)
	require.Equal(t, expected, newTestDataset(t, 1).GenerateTransaction(nil, 3, 9))
	require.NotEqual(t, expected, newTestDataset(t, 2).GenerateTransaction(nil, 3, 9))
}

func TestEventsHaveTheSpecifiedMix(t *testing.T) {
	d := newTestDataset(t, 1)
	var counts [3]float64
	var eventCount, threeStoreCount float64
	for sequence := range uint64(50_000) {
		writes := d.GenerateTransaction(nil, 0, sequence+1)
		require.True(t, len(writes) >= 1 && len(writes) <= 10)
		stores := map[int]bool{}
		for _, write := range writes {
			store := map[Kind]int{KindFeatures: 1, KindDocument: 2}[write.Key.Kind()]
			counts[store], eventCount, stores[store] = counts[store]+1, eventCount+1, true
		}
		if len(stores) == 3 {
			threeStoreCount++
		}
	}
	require.InDeltaSlice(t, []float64{0.18, 0.80, 0.02}, []float64{counts[0] / eventCount, counts[1] / eventCount, counts[2] / eventCount}, 0.005)
	require.Positive(t, threeStoreCount)
}

func TestWalkSizeIsStationary(t *testing.T) {
	p, err := profile.Load("smoke", "write_skew=0", "large_account_count=0", "customer_count=3000")
	require.NoError(t, err)
	d, stamps := NewDataset(p, 1), map[Key]Stamp{}
	isVisible := func(node Key) bool {
		for _, key := range []Key{node, node.GetEdge()} {
			if stamp, isWritten := stamps[key]; isWritten && stamp.IsDelete() || !isWritten && d.GetInitialStamp(key).IsDelete() {
				return false
			}
		}
		return true
	}
	for round := range uint64(2) {
		var contractCount, deviceCount float64
		for i := range p.CustomerCount * MaxContractCount {
			customer, contract := uint32(i/MaxContractCount), i%MaxContractCount
			if isVisible(NewKey(KindContract, customer, contract, 0)) {
				contractCount, deviceCount = contractCount+1, deviceCount+1
				if isVisible(NewKey(KindDevice, customer, contract, 1)) {
					deviceCount++
				}
			}
		}
		require.InDelta(t, 1.5, contractCount/float64(p.CustomerCount), 0.04)
		require.InDelta(t, 1.2, deviceCount/contractCount, 0.03)
		for sequence := range uint64(100_000) {
			for _, write := range d.GenerateTransaction(nil, int(round), sequence+1) {
				stamps[write.Key] = write.Stamp
			}
		}
	}
}

func TestZipfFollowsItsDistribution(t *testing.T) {
	const rankCount, drawCount = 20_000, 200_000
	for _, skew := range []float64{0, 0.99} {
		z, random := newZipf(rankCount, skew), Random(1)
		counts := make([]float64, rankCount)
		for range drawCount {
			counts[z.drawRank(&random)]++
		}
		var total, expected, observed float64
		for rank := range rankCount {
			total += math.Pow(float64(rank+1), -skew)
		}
		for rank, count := range counts {
			expected, observed = expected+math.Pow(float64(rank+1), -skew)/total, observed+count/drawCount
			require.InDelta(t, expected, observed, 0.025, "skew %v, ranks up to %d", skew, rank)
		}
	}
}

func TestFindChunkInvertsGenerateChunk(t *testing.T) {
	d, backfill := newTestDataset(t, 1), Backfill{BeginGeneration: 5, ChunkCount: 45}
	for sequence := 1; sequence <= backfill.ChunkCount+1; sequence++ {
		for _, write := range d.GenerateChunk(backfill, uint64(sequence)) {
			require.Equal(t, sequence%(backfill.ChunkCount+1), d.FindChunk(backfill, write.Key))
		}
	}
}

func TestComputeDotUsesEveryComponent(t *testing.T) {
	for _, dimension := range []int{2, 8, 13, 128, 300} {
		p, err := profile.Load("smoke", fmt.Sprintf("dimension=%d", dimension))
		require.NoError(t, err)
		dataset := NewDataset(p, 1)
		id := VectorID{Topic: 3, Noise: 7}
		other := make([]float64, dimension)
		var expected float64
		for i, component := range dataset.buildVector(id) {
			other[i] = float64(i + 1)
			expected += other[i] * float64(component)
		}
		require.InDelta(t, expected, dataset.ComputeDot(other, id), 1e-10)
	}
}
