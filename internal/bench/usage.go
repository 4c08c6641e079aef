package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime/pprof"
	"strconv"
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
	// generatorName stands for this process among the profiled nodes.
	generatorName = "generator"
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

// usageMonitor accumulates the process metrics of every node, across restarts.
type usageMonitor struct {
	target *target

	mutex          wait.Mutex
	lastCPUSeconds map[string]float64
	usage          clusterUsage
}

func newUsageMonitor(t *target) *usageMonitor {
	return &usageMonitor{target: t, lastCPUSeconds: map[string]float64{}, usage: clusterUsage{Nodes: map[string]nodeUsage{}}}
}

// sampleNodes reads /metrics of nodes, and returns the resident bytes of those that answer. The requests start spacing apart.
func (m *usageMonitor) sampleNodes(ctx context.Context, nodes []*cluster.Node, spacing time.Duration) map[string]int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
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
	residentBytes := map[string]int64{}
	var sum int64
	for i, spec := range nodes {
		cpuSeconds, exists := findMetric(pages[i], "process_cpu_seconds_total")
		if !exists {
			continue
		}
		resident, _ := findMetric(pages[i], "process_resident_memory_bytes")
		m.addSample(spec.Name, cpuSeconds, int64(resident))
		residentBytes[spec.Name] = int64(resident)
		sum += int64(resident)
	}
	m.usage.PeakRSSBytes = max(m.usage.PeakRSSBytes, sum)
	return residentBytes
}

// addSample takes only a decrease of cpuSeconds as a restart. process_start_time_seconds cannot identify a process,
// because it follows every step of the wall clock.
func (m *usageMonitor) addSample(name string, cpuSeconds float64, residentBytes int64) {
	usage := m.usage.Nodes[name]
	last, hasLast := m.lastCPUSeconds[name]
	if cpuSeconds < last {
		last = 0
	}
	if hasLast {
		usage.CPUSeconds += cpuSeconds - last
	}
	usage.PeakRSSBytes = max(usage.PeakRSSBytes, residentBytes)
	m.usage.Nodes[name] = usage
	m.lastCPUSeconds[name] = cpuSeconds
}

func (m *usageMonitor) getUsage() clusterUsage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usage
}

// findMetric returns the value of a metric without labels.
func findMetric(page []byte, name string) (value float64, exists bool) {
	_, rest, _ := bytes.Cut(page, []byte("\n"+name+" "))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	value, err := strconv.ParseFloat(string(text), 64)
	return value, err == nil
}

func (t *target) fetchPage(ctx context.Context, spec *cluster.Node, path string) ([]byte, error) {
	request, err := t.NewHTTPRequest(ctx, spec, path, nil)
	if err != nil {
		return nil, err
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
	if name == generatorName {
		return saveOwnCPUProfile(ctx, path, duration)
	}
	ctx, cancel := context.WithTimeout(ctx, duration+time.Minute)
	defer cancel()
	content, err := t.fetchPage(ctx, t.Config.FindNode(name), fmt.Sprintf("/debug/pprof/profile?seconds=%d", duration/time.Second))
	if err != nil {
		return fmt.Errorf("profile node %s: %w", name, err)
	}
	return os.WriteFile(path, content, 0o600)
}

func saveOwnCPUProfile(ctx context.Context, path string, duration time.Duration) error {
	var content bytes.Buffer
	if err := pprof.StartCPUProfile(&content); err != nil {
		return err
	}
	_ = wait.Sleep(ctx, duration)
	pprof.StopCPUProfile()
	return os.WriteFile(path, content.Bytes(), 0o600)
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
