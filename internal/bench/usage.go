package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// usageInterval is long, because serving /metrics costs the measured processes CPU time.
	usageInterval = 5 * time.Second
	// scrapeSpacing keeps the nodes of one machine from taking all of its CPUs at the same moment.
	scrapeSpacing     = 5 * time.Millisecond
	scrapeTimeout     = 2 * time.Second
	roundTripInterval = 50 * time.Millisecond
)

// nodeUsage is what one node used between the first and the last sample of a step.
type nodeUsage struct {
	CPUSeconds   float64
	PeakRSSBytes int64
}

type clusterUsage struct {
	Nodes map[string]nodeUsage
	// PeakRSSBytes is the highest sum over all nodes in one sample.
	PeakRSSBytes int64
}

type processSample struct {
	startTime, cpuSeconds float64
}

// usageMonitor accumulates the process metrics of every node, across restarts.
type usageMonitor struct {
	target *target

	mutex       sync.Mutex
	lastSamples map[string]processSample
	usage       clusterUsage
}

func newUsageMonitor(t *target) *usageMonitor {
	return &usageMonitor{target: t, lastSamples: map[string]processSample{}, usage: clusterUsage{Nodes: map[string]nodeUsage{}}}
}

// sampleNodes reads /metrics of every node, and returns the resident bytes of those that answer. The requests start spacing apart.
func (m *usageMonitor) sampleNodes(ctx context.Context, spacing time.Duration) map[string]int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	nodes := m.target.Config.ListNodes()
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout+time.Duration(len(nodes))*spacing)
	defer cancel()
	pages := make([][]byte, len(nodes))
	var group sync.WaitGroup
	for i, spec := range nodes {
		// A node that is down has no sample.
		group.Go(func() { pages[i], _ = m.target.fetchPage(ctx, spec, "/metrics") })
		time.Sleep(spacing)
	}
	group.Wait()
	residentBytes, sum := map[string]int64{}, int64(0)
	for i, spec := range nodes {
		if pages[i] == nil {
			continue
		}
		page, usage := string(pages[i]), m.usage.Nodes[spec.Name]
		sample := processSample{findMetric(page, "process_start_time_seconds"), findMetric(page, "process_cpu_seconds_total")}
		if last, exists := m.lastSamples[spec.Name]; exists {
			// The start time is derived from the wall clock, so only a change of over a second is a restart.
			if sample.startTime > last.startTime+1 || sample.cpuSeconds < last.cpuSeconds {
				last.cpuSeconds = 0
			}
			usage.CPUSeconds += sample.cpuSeconds - last.cpuSeconds
		}
		resident := int64(findMetric(page, "process_resident_memory_bytes"))
		usage.PeakRSSBytes = max(usage.PeakRSSBytes, resident)
		m.lastSamples[spec.Name], m.usage.Nodes[spec.Name], residentBytes[spec.Name], sum = sample, usage, resident, sum+resident
	}
	m.usage.PeakRSSBytes = max(m.usage.PeakRSSBytes, sum)
	return residentBytes
}

func (m *usageMonitor) getUsage() clusterUsage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usage
}

// findMetric returns the value of a metric without labels, or 0 if page has none.
func findMetric(page, name string) float64 {
	_, rest, _ := strings.Cut(page, "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (t *target) fetchPage(ctx context.Context, spec *cluster.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.httpScheme+"://"+spec.HTTPAddress+path, nil)
	if err != nil {
		return nil, err
	}
	if t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	response, err := t.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return body, nil
}

func (t *target) saveCPUProfile(ctx context.Context, name, path string, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration+time.Minute)
	defer cancel()
	content, err := t.fetchPage(ctx, t.Config.FindNode(name), fmt.Sprintf("/debug/pprof/profile?seconds=%d", duration/time.Second))
	if err != nil {
		return fmt.Errorf("profile node %s: %w", name, err)
	}
	return os.WriteFile(path, content, 0o600)
}

// measureRoundTrips times TCP handshakes with random nodes until ctx ends. The node's kernel answers
// them, so they measure the network and not the node's load.
func (t *target) measureRoundTrips(ctx context.Context) (roundTrips stats.Histogram) {
	nodes, dialer := t.Config.ListNodes(), net.Dialer{Timeout: 500 * time.Millisecond}
	for wait.Sleep(ctx, roundTripInterval) == nil {
		address, err := net.ResolveTCPAddr("tcp", nodes[rand.IntN(len(nodes))].Address)
		if err != nil {
			continue
		}
		startTime := time.Now()
		if connection, err := dialer.DialContext(ctx, "tcp", address.String()); err == nil {
			roundTrips.Add(getHandshakeTime(connection.(*net.TCPConn), time.Since(startTime)))
			connection.Close()
		}
	}
	return roundTrips
}

func getProcessCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
