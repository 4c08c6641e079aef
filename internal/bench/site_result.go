package bench

import (
	"math"
	"time"

	"github.com/bilmora/genpin/internal/bench/stats"
)

// SiteResult describes one site of a cluster with emulated links.
type SiteResult struct {
	LocalReadP99Ms         float64 `json:"local_read_p99_ms"`
	DefaultReadP99Ms       float64 `json:"default_read_p99_ms"`
	ReceivedBytesPerSecond float64 `json:"received_bytes_per_second"`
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

// addSiteFigures sets the fields of result that are measured for each site.
func (s *Step) addSiteFigures(result *Result, shares []*workerResult) {
	seconds := shares[0].Duration.Seconds()
	logBytes := shares[0].Usage.LogBytes
	readsBySite := make([]stats.SiteReads, len(s.Sites))
	result.Sites = map[string]SiteResult{}
	for index, site := range s.Sites {
		reads := &readsBySite[index]
		receivedBytes := shares[0].Usage.LinkBytes[site.Name]
		for _, share := range shares {
			reads.Merge(&share.SiteReads[index])
			receivedBytes += share.ClientLinkBytes[site.Name]
		}
		figures := SiteResult{
			LocalReadP99Ms:         getQuantileMs(&reads.Local, 0.99),
			DefaultReadP99Ms:       getQuantileMs(&reads.Default, 0.99),
			ReceivedBytesPerSecond: math.Round(receivedBytes / seconds),
		}
		result.LocalReadP99Ms = max(result.LocalReadP99Ms, figures.LocalReadP99Ms)
		result.DefaultReadP99Ms = max(result.DefaultReadP99Ms, figures.DefaultReadP99Ms)
		if site.Network != nil {
			result.Sites[site.Name] = figures
			result.BytesBetweenSitesPerSecond += figures.ReceivedBytesPerSecond
			result.LogBytesPerSecond = math.Round(logBytes / seconds)
			result.LogCopiesPerSite = max(result.LogCopiesPerSite, round(receivedBytes/max(logBytes, 1)))
		}
	}
	s.addUnavailability(result, readsBySite, shares[0].FaultPeriods)
}

func (s *Step) addUnavailability(result *Result, readsBySite []stats.SiteReads, periods []FaultPeriod) {
	if len(periods) == 0 {
		periods = []FaultPeriod{{To: math.MaxInt64}}
	}
	for _, period := range periods {
		var counted stats.SiteReads
		for index, site := range s.Sites {
			if period.ExcludedSite == "" || site.Name != period.ExcludedSite {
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
