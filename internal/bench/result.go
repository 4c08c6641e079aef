package bench

import (
	"cmp"
	"maps"
	"math"
	"net"
	"time"

	"github.com/bilmora/genpin/internal/bench/check"
	"github.com/bilmora/genpin/internal/bench/stats"
)

const (
	maxReportedViolations = 20
	// maxScheduleLag is the p99 of the generator's lag above which a run is invalid.
	maxScheduleLag = 5 * time.Millisecond
)

// workerResult is one worker's share of a Result.
type workerResult struct {
	StartTime         time.Time
	Duration          time.Duration
	Timeline          stats.Timeline
	Errors            map[string]ErrorSummary
	Report            check.Report
	ReadBackCount     int
	RoundTrips        stats.Histogram
	ReceivedBytes     int64
	RepeatedReadCount int64
	GeneratorCPU      time.Duration
	StealTime         time.Duration
	Failures          []string
	// SiteReads is by index in target.siteNames, and ClientLinkBytes by receiving site.
	SiteReads       []stats.SiteReads
	ClientLinkBytes map[string]float64
	// Only worker 0 sets these.
	FaultPeriods []FaultPeriod
	Usage        clusterUsage
	Figures      map[string]float64
}

// Usage is the mean CPU use and the summed peak resident memory of some processes.
type Usage struct {
	Cores        float64 `json:"cores"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
}

// Second describes the operations that were scheduled in one second.
type Second struct {
	UnixTime            float64 `json:"unix_time"`
	ReadCount           int     `json:"read_count"`
	EventCount          int     `json:"event_count"`
	ErrorCount          int     `json:"error_count"`
	ReadP99Ms           float64 `json:"read_p99_ms"`
	SlowestReadMs       float64 `json:"slowest_read_ms"`
	SlowestAppendMs     float64 `json:"slowest_append_ms"`
	SlowestVisibilityMs float64 `json:"slowest_visibility_ms"`
	UnavailableSeconds  float64 `json:"unavailable_seconds"`
	ScheduleLagP99Ms    float64 `json:"schedule_lag_p99_ms"`
	// LocalReadP99Ms has a value for each site, in the order of their names.
	LocalReadP99Ms []float64 `json:"local_read_p99_ms,omitempty"`
}

// Result is the outcome of one step. The long fields come first, so that the end of a line has the main figures. An
// error is an infinite latency, which is printed as 1000000000. Quantiles are at most 1.6% too high. By their JSON
// names, the fields are:
//
//   - reads_per_second, events_per_second: Answered reads and acknowledged events. Further pages of a walk are checked
//     but not counted.
//   - read_p50_ms, read_p99_ms, read_p999_ms, slowest_read_ms: Read latency; the last is that of the slowest answered
//     read.
//   - local_read_p99_ms, default_read_p99_ms: Of the leased and max_staleness reads, and of the others, at the worst
//     site. sites has each site's.
//   - append_p99_ms, slowest_append_ms: From a transaction's scheduled time until its receipt.
//   - visibility_p50_ms, visibility_p99_ms: From a transaction's scheduled time until its worker sees its generation
//     published, at every site.
//   - unavailable_seconds: For each 100 ms, the share of the reads that failed, took over 250 ms, or had no lease and
//     were over 1 s stale, times 0.1 s. The sum over the worst scenario, or over the run.
//   - bytes_between_sites_per_second, log_bytes_per_second, log_copies_per_site: What nodes and clients sent over
//     emulated_links; the growth of the outbox's log; the most that one site received, as a multiple of that.
//   - error_count, warm_up_error_count, errors: Failed reads, pages and transactions; errors groups both counts by
//     reason.
//   - unexpected_error_count, figures: Errors that no fault schedule expected, and the schedule's own measurements.
//   - longest_read_gap_ms: The longest time in which one worker got no answer.
//   - cpu_us_per_read, server_cores: CPU time of all server processes, writes included, from their /metrics.
//   - steal_cores: CPU time that the machine's host withheld; with several workers, the highest of their machines.
//     Report it with every latency.
//   - peak_rss_bytes: The highest sum of their resident memory, sampled every 5 s.
//   - store_rss_bytes, store_disk_bytes, live_data_bytes, history_bytes: The highest sums over the store hosts of their
//     resident memory, their files, and their newest and superseded versions.
//   - usage_by_role, usage_by_host, usage_by_node: Mean cores, and the sum of each process's peak resident memory. The
//     last two need --details.
//   - answer_bytes_per_read, repeated_read_count: The bytes of responses that the clients received, further pages
//     included, and the reads that they repeated for a missing body.
//   - generator_cores, schedule_lag_p99_ms, is_valid: CPU of genpin-bench, and how late it sent reads. Above 5 ms the
//     generator lacks CPU, and the run is invalid. With CAP_SYS_NICE, its sending thread has priority over the servers.
//   - round_trip_p99_ms: With --config: TCP handshakes from the workers to random nodes during the measurement.
//   - load_seconds: The initial load, until every replica has applied it.
//   - checked_read_count: Answers compared with the model, including warm-up, pages and the read-back.
//   - unchecked_read_count: Answers that could not be compared, because receipts were missing, or their generation had
//     left the retention window over 45 s earlier.
//   - brute_force_read_count, read_back_count: The answers that were compared with a search of all documents, and the
//     items read back after the load.
//   - recall, recall_p05: With recall in the profile: the mean and the 5th percentile of the share of the exact top 20,
//     in the answers that were compared by brute force.
//   - violation_count, violations_by_promise, violations: Broken promises; the last describes up to 20.
//   - timeline: With --details, for each second, by scheduled time: unix_time, counts, p99, slowest read, slowest
//     visibility, the generator's lag and each site's local p99.
type Result struct {
	Timeline    []Second                `json:"timeline,omitempty"`
	UsageByNode map[string]Usage        `json:"usage_by_node,omitempty"`
	UsageByHost map[string]Usage        `json:"usage_by_host,omitempty"`
	Violations  []string                `json:"violations,omitempty"`
	Failures    []string                `json:"failures,omitempty"`
	Errors      map[string]ErrorSummary `json:"errors,omitempty"`
	Figures     map[string]float64      `json:"figures,omitempty"`
	UsageByRole map[string]Usage        `json:"usage_by_role"`
	Sites       map[string]SiteResult   `json:"sites,omitempty"`

	BytesBetweenSitesPerSecond float64 `json:"bytes_between_sites_per_second,omitempty"`
	LogBytesPerSecond          float64 `json:"log_bytes_per_second,omitempty"`
	LogCopiesPerSite           float64 `json:"log_copies_per_site,omitempty"`

	Profile              string  `json:"profile"`
	Seed                 uint64  `json:"seed"`
	WorkerCount          int     `json:"worker_count"`
	LoadSeconds          float64 `json:"load_seconds"`
	DurationSeconds      float64 `json:"duration_seconds"`
	TargetReadsPerSecond float64 `json:"target_reads_per_second"`
	GeneratorCores       float64 `json:"generator_cores"`
	ScheduleLagP99Ms     float64 `json:"schedule_lag_p99_ms"`
	IsValid              bool    `json:"is_valid"`
	RoundTripP99Ms       float64 `json:"round_trip_p99_ms,omitempty"`

	ReadsPerSecond       float64 `json:"reads_per_second"`
	EventsPerSecond      float64 `json:"events_per_second"`
	ReadP50Ms            float64 `json:"read_p50_ms"`
	ReadP99Ms            float64 `json:"read_p99_ms"`
	ReadP999Ms           float64 `json:"read_p999_ms"`
	SlowestReadMs        float64 `json:"slowest_read_ms"`
	LocalReadP99Ms       float64 `json:"local_read_p99_ms"`
	DefaultReadP99Ms     float64 `json:"default_read_p99_ms"`
	UnavailableSeconds   float64 `json:"unavailable_seconds"`
	AppendP99Ms          float64 `json:"append_p99_ms"`
	SlowestAppendMs      float64 `json:"slowest_append_ms"`
	VisibilityP50Ms      float64 `json:"visibility_p50_ms"`
	VisibilityP99Ms      float64 `json:"visibility_p99_ms"`
	ErrorCount           int     `json:"error_count"`
	UnexpectedErrorCount int     `json:"unexpected_error_count"`
	WarmUpErrorCount     int     `json:"warm_up_error_count"`
	LongestReadGapMs     float64 `json:"longest_read_gap_ms"`
	AnswerBytesPerRead   int64   `json:"answer_bytes_per_read"`
	RepeatedReadCount    int64   `json:"repeated_read_count"`
	ServerCores          float64 `json:"server_cores"`
	StealCores           float64 `json:"steal_cores"`
	CPUMicrosPerRead     float64 `json:"cpu_us_per_read"`
	PeakRSSBytes         int64   `json:"peak_rss_bytes"`
	StoreSizes

	CheckedReadCount    int            `json:"checked_read_count"`
	UncheckedReadCount  int            `json:"unchecked_read_count"`
	BruteForceReadCount int            `json:"brute_force_read_count"`
	Recall              *float64       `json:"recall,omitempty"`
	RecallP05           *float64       `json:"recall_p05,omitempty"`
	ReadBackCount       int            `json:"read_back_count"`
	MixedAnswerCount    *int           `json:"mixed_answer_count,omitempty"`
	ViolationsByPromise map[string]int `json:"violations_by_promise,omitempty"`
	ViolationCount      int            `json:"violation_count"`
}

func round(value float64) float64 { return math.Round(value*100) / 100 }

func getQuantileMs(histogram *stats.Histogram, quantile float64) float64 {
	return stats.ToMilliseconds(histogram.GetQuantile(quantile))
}

// buildResult merges the shares of all workers.
func (s *Step) buildResult(shares []*workerResult) *Result {
	options, first := s.run.options, shares[0]
	seconds := first.Duration.Seconds()
	result := &Result{
		Profile: options.Profile.Name, Seed: options.Seed, WorkerCount: len(shares), TargetReadsPerSecond: s.rate,
		LoadSeconds: round(s.run.loadDuration.Seconds()), DurationSeconds: round(seconds), PeakRSSBytes: first.Usage.PeakRSSBytes,
		Figures: map[string]float64{}, Errors: map[string]ErrorSummary{}, ViolationsByPromise: map[string]int{},
	}
	result.StoreSizes = first.Usage.Stores
	maps.Copy(result.Figures, first.Figures)
	var (
		timeline      stats.Timeline
		roundTrips    stats.Histogram
		generatorCPU  time.Duration
		mixedCount    int
		receivedBytes int64
	)
	for _, share := range shares {
		timeline.Merge(&share.Timeline)
		roundTrips.Merge(&share.RoundTrips)
		generatorCPU += share.GeneratorCPU
		receivedBytes += share.ReceivedBytes
		result.RepeatedReadCount += share.RepeatedReadCount
		result.StealCores = max(result.StealCores, round(share.StealTime.Seconds()/seconds))
		mixedCount += share.Report.MixedCount
		result.addFindings(share)
	}
	if options.IsControl {
		result.MixedAnswerCount = &mixedCount
	}
	total := timeline.Summarize(0, math.MaxInt64)
	result.ReadsPerSecond, result.EventsPerSecond = round(float64(total.Reads.GetFiniteCount())/seconds), round(float64(total.EventCount)/seconds)
	result.ReadP50Ms, result.ReadP99Ms, result.ReadP999Ms = getQuantileMs(&total.Reads, 0.5), getQuantileMs(&total.Reads, 0.99), getQuantileMs(&total.Reads, 0.999)
	result.VisibilityP50Ms, result.VisibilityP99Ms = getQuantileMs(&total.Visibility, 0.5), getQuantileMs(&total.Visibility, 0.99)
	result.AppendP99Ms, result.SlowestAppendMs = getQuantileMs(&total.Appends, 0.99), stats.ToMilliseconds(total.Appends.Max)
	result.SlowestReadMs, result.LongestReadGapMs = stats.ToMilliseconds(total.Reads.Max), stats.ToMilliseconds(total.LongestReadGap)
	result.ErrorCount, result.UnexpectedErrorCount, result.WarmUpErrorCount = total.ErrorCount, total.UnexpectedErrorCount, timeline.WarmUp.ErrorCount
	result.ScheduleLagP99Ms, result.RoundTripP99Ms = getQuantileMs(&total.ScheduleLag, 0.99), getQuantileMs(&roundTrips, 0.99)
	result.AnswerBytesPerRead = receivedBytes / max(int64(total.Reads.GetFiniteCount()), 1)
	result.GeneratorCores = round(generatorCPU.Seconds() / seconds)
	result.IsValid = total.ScheduleLag.GetQuantile(0.99) <= maxScheduleLag
	result.addRecall(shares)
	if options.HasDetails {
		result.Timeline = describeSeconds(&timeline, first.StartTime)
	}
	s.addSiteFigures(result, shares)
	s.addUsage(result, first, total.Reads.GetFiniteCount())
	return result
}

func (r *Result) addFindings(share *workerResult) {
	r.CheckedReadCount += share.Report.CheckedCount
	r.UncheckedReadCount += share.Report.UncheckedCount
	r.BruteForceReadCount += share.Report.BruteForceCount
	r.ReadBackCount += share.ReadBackCount
	r.Failures = append(r.Failures, share.Failures...)
	r.Violations = append(r.Violations, share.Report.Violations...)
	r.Violations = r.Violations[:min(len(r.Violations), maxReportedViolations)]
	for promise, count := range share.Report.ViolationCounts {
		r.ViolationsByPromise[promise] += count
		r.ViolationCount += count
	}
	for kind, summary := range share.Errors {
		r.Errors[kind] = ErrorSummary{r.Errors[kind].Count + summary.Count, summary.Example}
	}
}

func (s *Step) addUsage(result *Result, share *workerResult, readCount int) {
	byRole, byHost, byNode := map[string]Usage{}, map[string]Usage{}, map[string]Usage{}
	var cpuSeconds float64
	for _, spec := range s.listAllNodes() {
		used := share.Usage.Nodes[spec.Name]
		cpuSeconds += used.CPUSeconds
		add := func(sums map[string]Usage, name string) {
			sums[name] = Usage{sums[name].Cores + used.CPUSeconds/share.Duration.Seconds(), sums[name].PeakRSSBytes + used.PeakRSSBytes}
		}
		host, _, _ := net.SplitHostPort(spec.Address)
		add(byRole, cmp.Or(string(spec.Store), string(spec.Role)))
		add(byHost, host)
		add(byNode, spec.Name)
	}
	for _, sums := range []map[string]Usage{byRole, byHost, byNode} {
		for name, usage := range sums {
			sums[name] = Usage{round(usage.Cores), usage.PeakRSSBytes}
		}
	}
	result.ServerCores, result.CPUMicrosPerRead = round(cpuSeconds/share.Duration.Seconds()), round(cpuSeconds*1e6/float64(max(readCount, 1)))
	if result.UsageByRole = byRole; s.run.options.HasDetails {
		result.UsageByHost, result.UsageByNode = byHost, byNode
	}
}

func describeSeconds(timeline *stats.Timeline, startTime time.Time) (seconds []Second) {
	for i, interval := range timeline.Seconds {
		var localReadP99Ms []float64
		for site := range interval.LocalReads {
			localReadP99Ms = append(localReadP99Ms, getQuantileMs(&interval.LocalReads[site], 0.99))
		}
		seconds = append(seconds, Second{
			ScheduleLagP99Ms: getQuantileMs(&interval.ScheduleLag, 0.99), LocalReadP99Ms: localReadP99Ms,
			UnixTime:  round(float64(startTime.UnixMilli())/1000 + float64(i)),
			ReadCount: interval.Reads.GetFiniteCount(), EventCount: interval.EventCount, ErrorCount: interval.ErrorCount,
			ReadP99Ms: getQuantileMs(&interval.Reads, 0.99), SlowestReadMs: stats.ToMilliseconds(interval.Reads.Max),
			SlowestAppendMs: stats.ToMilliseconds(interval.Appends.Max), SlowestVisibilityMs: getQuantileMs(&interval.Visibility, 1),
		})
	}
	return seconds
}
