package cli

import (
	"fmt"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const siteTableHeader = "SITE\tFROM LEADER\tLAG\tREPLICAS\tITS LOSS IS SURVIVED"

func formatSites(sites []*genpinv1.SiteStatus) (rows []string) {
	for _, site := range sites {
		survival := "yes"
		if !site.IsLossSurvivable {
			survival = "no: " + strings.Join(site.LossEffects, "; ")
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s", site.Name, formatSiteProgress(site.Progress), survival))
	}
	return rows
}

// formatSiteProgress returns the three middle columns of siteTableHeader.
func formatSiteProgress(progress *genpinv1.SiteProgress) string {
	if progress == nil {
		return "-\t-\t-"
	}
	roundTrip := "-"
	if progress.RoundTrip != nil {
		roundTrip = formatDuration(progress.RoundTrip)
	}
	state := "not awaited"
	if progress.IsAwaited {
		state = "awaited"
	} else if progress.DurableGeneration == 0 {
		state = "none serves"
	}
	return roundTrip + "\t" + formatDuration(progress.Lag) + "\t" + state
}
