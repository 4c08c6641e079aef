package loop

import "time"

// enableSites applies Options.Site.
func (l *Loop) enableSites() {
	if l.options.Site != "" {
		l.router.SetSite(l.options.Site)
		l.tracker.EnableSites(l.options.Timing)
	}
}

// isLeaseAnnounced reports whether t has a lease on the proposed generation. A gateway at a site nearer to the leader has
// then seen that published, and asking the coordinators would make the read cross sites.
func (l *Loop) isLeaseAnnounced(t *task) bool {
	return l.options.Site != "" && t.pin.Lease > l.tracker.GetPublished() && t.pin.Lease == l.tracker.GetProposed()
}

// isSessionAhead reports whether t needs no more than the announcement of its session's generation, which takes one way
// between sites, where a confirmation takes two.
func (l *Loop) isSessionAhead(t *task) bool {
	return l.options.Site != "" && t.pin.IsBounded && t.pin.Session > l.tracker.GetPublished()
}

// getSpeculationTimeout returns about how long executing a read again takes. Between sites that is far less than a
// confirmation.
func (l *Loop) getSpeculationTimeout() time.Duration {
	if l.options.Site != "" {
		return l.speculator.executionTime.Mean
	}
	return speculationRoundCount * l.confirmer.GetRoundTrip()
}
