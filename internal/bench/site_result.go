package bench

import (
	"math"
	"time"

	"github.com/bilmora/genpin/internal/bench/stats"
)

// SiteResult describes the clients of one site. ReceivedBytesPerSecond needs emulated links.
type SiteResult struct {
	LocalReadP99Ms         float64 `json:"local_read_p99_ms"`
	DefaultReadP99Ms       float64 `json:"default_read_p99_ms"`
	UnavailableSeconds     float64 `json:"unavailable_seconds"`
	ReceivedBytesPerSecond float64 `json:"received_bytes_per_second,omitempty"`
}

// FaultPeriod is the time from the start of one fault to the end of its recovery, on the clock of Step.GetElapsed.
type FaultPeriod struct {
	// FigureName is that of the period's unavailable seconds.
	FigureName string
	From, To   time.Duration
	// ExcludedSite, unless it is "", is the site whose clients the fault cuts off or slows. Their reads do not count.
	ExcludedSite string
}

// AddFaultPeriod makes unavailable_seconds that of the worst period, instead of the whole step's.
func (s *Step) AddFaultPeriod(period FaultPeriod) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.FaultPeriods = append(s.share.FaultPeriods, period)
}

// addSiteFigures sets the fields of result and of its timeline that are measured for each site.
func (s *Step) addSiteFigures(result *Result, shares []*workerResult) {
	seconds := shares[0].Duration.Seconds()
	logBytes := shares[0].Usage.LogBytes
	readsBySite := make([]stats.SiteReads, len(s.siteNames))
	result.Sites = map[string]SiteResult{}
	var allReads stats.SiteReads
	for index, name := range s.siteNames {
		reads := &readsBySite[index]
		receivedBytes := shares[0].Usage.LinkBytes[name]
		for _, share := range shares {
			reads.Merge(&share.SiteReads[index])
			receivedBytes += share.ClientLinkBytes[name]
		}
		allReads.Merge(reads)
		figures := SiteResult{
			LocalReadP99Ms:         getQuantileMs(&reads.Local, 0.99),
			DefaultReadP99Ms:       getQuantileMs(&reads.Default, 0.99),
			UnavailableSeconds:     round(reads.SumUnavailableSeconds(0, math.MaxInt64)),
			ReceivedBytesPerSecond: math.Round(receivedBytes / seconds),
		}
		result.LocalReadP99Ms = max(result.LocalReadP99Ms, figures.LocalReadP99Ms)
		result.DefaultReadP99Ms = max(result.DefaultReadP99Ms, figures.DefaultReadP99Ms)
		if name != "" {
			result.Sites[name] = figures
		}
		if len(s.Config.EmulatedLinks) > 0 {
			result.BytesBetweenSitesPerSecond += figures.ReceivedBytesPerSecond
			result.LogBytesPerSecond = math.Round(logBytes / seconds)
			result.LogCopiesPerSite = max(result.LogCopiesPerSite, round(receivedBytes/max(logBytes, 1)))
		}
	}
	for index := range result.Timeline {
		start := time.Duration(index) * time.Second
		result.Timeline[index].UnavailableSeconds = round(allReads.SumUnavailableSeconds(start, start+time.Second))
	}
	s.addUnavailability(result, readsBySite, shares[0].FaultPeriods)
}

func (s *Step) addUnavailability(result *Result, readsBySite []stats.SiteReads, periods []FaultPeriod) {
	if len(periods) == 0 {
		periods = []FaultPeriod{{To: math.MaxInt64}}
	}
	for _, period := range periods {
		var counted stats.SiteReads
		for index, name := range s.siteNames {
			if period.ExcludedSite == "" || name != period.ExcludedSite {
				counted.Merge(&readsBySite[index])
			}
		}
		seconds := round(counted.SumUnavailableSeconds(period.From, period.To))
		result.UnavailableSeconds = max(result.UnavailableSeconds, seconds)
		if period.FigureName != "" && seconds > result.Figures[period.FigureName] {
			result.Figures[period.FigureName] = seconds
		}
	}
}
