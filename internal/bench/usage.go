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
	"github.com/bilmora/genpin/internal/fault"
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
	// LinkBytes is what the nodes' connections carried over emulated links, by receiving site.
	LinkBytes map[string]float64
	// LogBytes is the size of the mutations that the outbox's leaders have added to the log.
	LogBytes float64
	Nodes    map[string]nodeUsage
	// PeakRSSBytes is the highest sum over all nodes in one sample.
	PeakRSSBytes int64
	// Stores has the highest sum of each size in one sample.
	Stores StoreSizes
}

// StoreSizes are sums over all store hosts.
type StoreSizes struct {
	RSSBytes     int64 `json:"store_rss_bytes"`
	DiskBytes    int64 `json:"store_disk_bytes"`
	LiveBytes    int64 `json:"live_data_bytes"`
	HistoryBytes int64 `json:"history_bytes"`
}

// addHost adds the sizes on a store host's page of metrics.
func (s *StoreSizes) addHost(page []byte, residentBytes int64) {
	diskBytes, _ := findMetric(page, "genpin_store_disk_bytes")
	s.RSSBytes += residentBytes
	s.DiskBytes += int64(diskBytes)
	s.LiveBytes += int64(sumMetric(page, "genpin_store_live_bytes"))
	s.HistoryBytes += int64(sumMetric(page, "genpin_store_history_bytes"))
}

func (s *StoreSizes) raiseTo(sample StoreSizes) {
	s.RSSBytes = max(s.RSSBytes, sample.RSSBytes)
	s.DiskBytes = max(s.DiskBytes, sample.DiskBytes)
	s.LiveBytes = max(s.LiveBytes, sample.LiveBytes)
	s.HistoryBytes = max(s.HistoryBytes, sample.HistoryBytes)
}

// series is one metric of one node.
type series struct{ node, metric string }

// usageMonitor accumulates the process metrics of every node, across restarts.
type usageMonitor struct {
	target *target

	mutex      wait.Mutex
	lastValues map[series]float64
	usage      clusterUsage
}

func newUsageMonitor(t *target) *usageMonitor {
	usage := clusterUsage{Nodes: map[string]nodeUsage{}, LinkBytes: map[string]float64{}}
	return &usageMonitor{target: t, lastValues: map[series]float64{}, usage: usage}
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
	var stores StoreSizes
	for i, spec := range nodes {
		cpuSeconds, exists := findMetric(pages[i], "process_cpu_seconds_total")
		if !exists {
			continue
		}
		resident, _ := findMetric(pages[i], "process_resident_memory_bytes")
		m.addSample(spec.Name, cpuSeconds, int64(resident))
		m.addTrafficSample(spec.Name, pages[i])
		residentBytes[spec.Name] = int64(resident)
		sum += int64(resident)
		if spec.Role == cluster.RoleStore {
			stores.addHost(pages[i], int64(resident))
		}
	}
	m.usage.Stores.raiseTo(stores)
	m.usage.PeakRSSBytes = max(m.usage.PeakRSSBytes, sum)
	return residentBytes
}

// takeIncrease returns how much a counter has grown since its previous sample. It takes only a decrease as a restart.
// process_start_time_seconds cannot identify a process, because it follows every step of the wall clock.
func (m *usageMonitor) takeIncrease(counter series, value float64) float64 {
	last, hasLast := m.lastValues[counter]
	m.lastValues[counter] = value
	switch {
	case !hasLast:
		return 0
	case value < last:
		return value
	}
	return value - last
}

// addTrafficSample takes the bytes of the emulated links and of the outbox's logs from a node's page of metrics.
func (m *usageMonitor) addTrafficSample(name string, page []byte) {
	for _, site := range m.target.Config.ListSites() {
		metric := fmt.Sprintf("%s{to_site=%q}", fault.LinkBytesMetric, site)
		value, _ := findMetric(page, metric)
		m.usage.LinkBytes[site] += m.takeIncrease(series{name, metric}, value)
	}
	const logMetric = "genpin_outbox_proposed_bytes_total"
	value, _ := findMetric(page, logMetric)
	m.usage.LogBytes += m.takeIncrease(series{name, logMetric}, value)
}

func (m *usageMonitor) addSample(name string, cpuSeconds float64, residentBytes int64) {
	usage := m.usage.Nodes[name]
	usage.CPUSeconds += m.takeIncrease(series{name, "process_cpu_seconds_total"}, cpuSeconds)
	usage.PeakRSSBytes = max(usage.PeakRSSBytes, residentBytes)
	m.usage.Nodes[name] = usage
}

func (m *usageMonitor) getUsage() clusterUsage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usage
}

// findMetric returns the value of the series whose name, with any labels, is as on the page.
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

// sumMetric returns the sum of a metric over its labels.
func sumMetric(page []byte, name string) (sum float64) {
	for _, sample := range bytes.Split(page, []byte("\n"+name+"{"))[1:] {
		line, _, _ := bytes.Cut(sample, []byte("\n"))
		value, _ := strconv.ParseFloat(string(line[bytes.LastIndexByte(line, ' ')+1:]), 64)
		sum += value
	}
	return sum
}
