package replication_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

// The benchmarks run three hosts of six groups in one process, on the real disk and an in-memory
// network. Give -benchtime as a count, such as 10000x.
const benchmarkGroupCount = 6

type emptyState struct{}

func (emptyState) Apply(uint64, []byte) any     { return nil }
func (emptyState) Snapshot() ([]byte, error)    { return nil, nil }
func (emptyState) Restore(uint64, []byte) error { return nil }

type benchmarkCluster struct {
	*replicationtest.Cluster
	b      *testing.B
	groups [3][benchmarkGroupCount]*replication.Group
}

func newBenchmarkCluster(b *testing.B) *benchmarkCluster {
	c, directory := &benchmarkCluster{b: b}, b.TempDir()
	c.Cluster = replicationtest.NewCluster(b, replicationtest.Options{
		Size: 3,
		Configure: func(m *replicationtest.Member, config *replication.HostConfig) {
			config.FS, config.Directory = vfs.Default, directory+"/"+m.Name
		},
		Start: func(m *replicationtest.Member) {
			for i := range benchmarkGroupCount {
				var err error
				if c.groups[m.Index][i], err = m.Host.AddGroup(replication.GroupConfig{Name: fmt.Sprint(i), StateMachine: emptyState{}}); err != nil {
					b.Fatal(err)
				}
			}
		},
	})
	c.waitUntilCaughtUp()
	b.ResetTimer()
	return c
}

func (c *benchmarkCluster) waitUntilCaughtUp() {
	for _, groups := range c.groups {
		for _, group := range groups {
			if _, err := group.ReadBarrier(c.b.Context()); err != nil {
				c.b.Fatal(err)
			}
		}
	}
}

func (c *benchmarkCluster) propose(group int, data []byte) *replication.Proposal {
	for member := 0; ; member = (member + 1) % 3 {
		if !c.groups[member][group].GetTermState().IsLeader {
			continue
		}
		if proposal, err := c.groups[member][group].Propose(c.b.Context(), data); err == nil {
			return proposal
		}
	}
}

func (c *benchmarkCluster) waitForProposal(proposal *replication.Proposal) {
	if _, err := proposal.Wait(c.b.Context()); err != nil {
		c.b.Error(err)
	}
}

func makeRandomBytes(count int) []byte {
	data := make([]byte, count)
	rand.Read(data)
	return data
}

// measureUsage reports the process's CPU time and disk output per operation when its result is called.
// Linux counts a whole page-cache folio as output, so the figure is valid only for large entries.
func measureUsage(b *testing.B) (report func()) {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	return func() {
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
		b.ReportMetric(float64(cpuNanoseconds)/1e3/float64(b.N), "cpu-µs/op")
		b.ReportMetric(float64(after.Oublock-before.Oublock)/2/float64(b.N), "written-KiB/op")
	}
}

// BenchmarkCommitLatency is open loop: latency counts from the scheduled time.
func BenchmarkCommitLatency(b *testing.B) {
	for _, load := range []struct{ perSecond, entryBytes int }{{1000, 300}, {1000, 30_000}, {6000, 3000}} {
		b.Run(fmt.Sprintf("rate=%d/bytes=%d", load.perSecond, load.entryBytes), func(b *testing.B) {
			c, data := newBenchmarkCluster(b), makeRandomBytes(64<<20)
			reportUsage, latencies, start := measureUsage(b), make([]time.Duration, b.N), time.Now()
			var waiters sync.WaitGroup
			for i := range b.N {
				scheduled := start.Add(time.Duration(i) * time.Second / time.Duration(load.perSecond))
				time.Sleep(time.Until(scheduled))
				proposal := c.propose(i%benchmarkGroupCount, data[i*load.entryBytes%(len(data)-load.entryBytes):][:load.entryBytes])
				waiters.Go(func() {
					c.waitForProposal(proposal)
					latencies[i] = time.Since(scheduled)
				})
			}
			waiters.Wait()
			reportUsage()
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}

// BenchmarkBulkLoad writes b.N MiB to four groups, restarts a member, and reads its log back.
func BenchmarkBulkLoad(b *testing.B) {
	const loadedGroupCount = 4
	for _, entryMiB := range []int{1, 40} {
		b.Run(fmt.Sprintf("MiB=%d", entryMiB), func(b *testing.B) {
			c, data := newBenchmarkCluster(b), makeRandomBytes(entryMiB<<20)
			reportUsage, start := measureUsage(b), time.Now()
			var workers sync.WaitGroup
			for group := range loadedGroupCount {
				workers.Go(func() {
					for i := group * entryMiB; i < b.N; i += loadedGroupCount * entryMiB {
						proposal := c.propose(group, data)
						workers.Go(func() { c.waitForProposal(proposal) })
					}
				})
			}
			workers.Wait()
			c.waitUntilCaughtUp()
			b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "write-MiB/s")
			reportUsage()

			c.Stop(2)
			start = time.Now()
			c.Restart(2)
			c.waitUntilCaughtUp()
			b.ReportMetric(time.Since(start).Seconds()*1e3, "restart-ms")

			start = time.Now()
			for _, group := range c.groups[2] {
				for index, last := uint64(1), group.GetAppliedIndex(); index <= last; {
					entries, err := group.ReadEntries(index, last, 4<<20)
					if err != nil {
						b.Fatal(err)
					}
					index += uint64(len(entries))
				}
			}
			b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "read-MiB/s")
		})
	}
}

// BenchmarkIdle reports the CPU time of the three hosts per millisecond.
func BenchmarkIdle(b *testing.B) {
	newBenchmarkCluster(b)
	defer measureUsage(b)()
	time.Sleep(time.Duration(b.N) * time.Millisecond)
}

// BenchmarkFailover measures from stopping the leader to the next commit.
func BenchmarkFailover(b *testing.B) {
	c := newBenchmarkCluster(b)
	var durations []time.Duration
	for range b.N {
		leader := slices.IndexFunc(c.groups[:], func(groups [benchmarkGroupCount]*replication.Group) bool { return groups[0].GetTermState().IsLeader })
		start := time.Now()
		c.Stop(leader)
		c.waitForProposal(c.propose(0, []byte("x")))
		durations = append(durations, time.Since(start))
		c.Restart(leader)
		c.waitUntilCaughtUp()
	}
	slices.Sort(durations)
	b.ReportMetric(durations[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(durations[b.N-1].Seconds()*1e3, "max-ms")
}
