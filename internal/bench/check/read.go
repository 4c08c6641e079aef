package check

import (
	"time"

	"github.com/bilmora/genpin/internal/bench/source"
)

// clockRateTolerance is how much slower another machine's monotonic clock may run.
const clockRateTolerance = 0.001

// Lease is a granted lease as its holder sees it.
type Lease struct {
	Generation uint64
	// ExpiresAt is on the clock of Options.Now.
	ExpiresAt time.Duration
}

// Read describes a request. At most one of Lease and MaxStaleness is set.
type Read struct {
	Query source.Query
	// SessionGeneration is the generation of the session token, or 0.
	SessionGeneration uint64
	Lease             Lease
	MaxStaleness      time.Duration
	// IsReadBack marks a read that looks for acknowledged writes. Its search is always checked by brute force.
	IsReadBack bool
	// DocumentDigest, unless 0, is that of an earlier answer to Query at the generation of Lease.
	DocumentDigest uint64

	sentAt          time.Duration
	publishedBefore uint64
}

// RecordRequest must precede the sending of read.
func (c *Checker) RecordRequest(read *Read) {
	read.publishedBefore, read.sentAt = c.receiptLog.published.Load(), c.options.Now()
}

// RecordAnswer checks the generation and staleness of a response at once, and its content as soon as the
// model has reached its generation. It does not retain encodedResponse. It returns the lease that the read holds.
func (c *Checker) RecordAnswer(read *Read, encodedResponse []byte) (Answer, Lease) {
	answer := c.observeAnswer(read, encodedResponse, 0)
	generation := answer.Generation
	lease := read.Lease
	if lease.Generation == 0 {
		lease = Lease{generation, read.sentAt + answer.LeaseDuration}
	}
	switch isDefault := read.Lease.Generation == 0 && read.MaxStaleness == 0; {
	case generation != lease.Generation:
		c.ReportViolation("P5", "a read on a lease of generation %d returned generation %d", lease.Generation, generation)
	case generation < c.options.OpenGeneration:
		c.ReportViolation("P2", "a read returned generation %d: the first published one is %d", generation, c.options.OpenGeneration)
	case generation < read.SessionGeneration:
		c.ReportViolation("P3", "a read in a session at generation %d returned generation %d", read.SessionGeneration, generation)
	case isDefault && generation < read.publishedBefore:
		c.ReportViolation("P3", "a default read returned generation %d, but %d was published before it was sent", generation, read.publishedBefore)
	case isDefault && (answer.LeaseDuration < c.options.LeaseTTL || len(answer.LeaseToken) == 0):
		c.ReportViolation("P5", "a default read got a lease of %v: expected %v", answer.LeaseDuration, c.options.LeaseTTL)
	}
	if read.DocumentDigest != 0 && answer.DocumentDigest != read.DocumentDigest {
		c.ReportViolation("P8", "generation %d: the repeat of a search on its lease returned other documents", generation)
	}
	c.checkStaleness(read, &answer)
	c.receiptLog.raisePublished(generation)
	return answer, lease
}

// RecordUnpinnedAnswer checks an answer whose parts were read at generations from oldestGeneration to
// its own. It counts as mixed if it equals the source at none of them.
func (c *Checker) RecordUnpinnedAnswer(query source.Query, encodedResponse []byte, oldestGeneration uint64) {
	c.observeAnswer(&Read{Query: query}, encodedResponse, oldestGeneration)
}

func (c *Checker) checkStaleness(read *Read, answer *Answer) {
	reported := answer.Staleness
	if read.MaxStaleness > 0 && (!answer.HasStaleness || reported > read.MaxStaleness) {
		c.ReportViolation("P4", "a read with max_staleness %v returned generation %d with staleness %v (0s if absent)", read.MaxStaleness, answer.Generation, reported)
	}
	supersededAt, isSuperseded := c.receiptLog.findSupersededTime(answer.Generation)
	if actual := read.sentAt - supersededAt; isSuperseded && answer.HasStaleness && reported.Seconds() < actual.Seconds()*(1-clockRateTolerance) {
		c.ReportViolation("P4", "generation %d was reported %v stale, but a later one was acknowledged %v before the read was sent", answer.Generation, reported, actual)
	}
}

// RecordError checks the error of a failed read.
func (c *Checker) RecordError(read *Read, reason string, metadata map[string]string) {
	switch reason {
	case "LEASE_EXPIRED":
		if remaining := read.Lease.ExpiresAt - c.options.Now(); remaining > 0 {
			c.ReportViolation("P5", "generation %d expired %v before its lease", read.Lease.Generation, remaining)
		}
	case "STORE_LAGGING", "STORE_UNAVAILABLE":
		if store := metadata["store"]; store != "feature" && store != "graph" && store != "document" || metadata["shard"] == "" {
			c.ReportViolation("P4", "an error with reason %s names store %q and shard %q", reason, store, metadata["shard"])
		}
	}
}
