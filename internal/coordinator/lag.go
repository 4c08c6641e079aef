package coordinator

import "time"

// lagLimits define a set of replicas. A replica leaves it after it has trailed a reference generation for
// maxLag, and returns once it reaches one within maxRejoinLag.
type lagLimits struct{ maxLag, maxRejoinLag time.Duration }

var (
	// syncLimits define the in-sync replicas, which operators see and which write the backups.
	syncLimits = lagLimits{maxLag: 100 * time.Millisecond, maxRejoinLag: 50 * time.Millisecond}
	// publicationLimits define the replicas that publication waits for. See journal/visibility.md.
	publicationLimits = lagLimits{maxLag: 8 * time.Millisecond, maxRejoinLag: 8 * time.Millisecond}
)

// lagTracker decides whether one replica is in one set.
type lagTracker struct {
	isMember bool
	// target was the reference at target.time, and the replica has not reached it.
	target timedGeneration
}

// observeProgress returns whether the replica is in the set. An eligible one that has reference always is.
func (t *lagTracker) observeProgress(isEligible bool, durable, reference uint64, now time.Duration, limits lagLimits) bool {
	switch lag := now - t.target.time; {
	case !isEligible || durable >= reference:
		*t = lagTracker{isMember: isEligible}
	case durable < t.target.generation:
		t.isMember = t.isMember && lag <= limits.maxLag
	default:
		t.isMember = t.isMember || t.target.generation != 0 && lag <= limits.maxRejoinLag
		t.target = timedGeneration{reference, now}
	}
	return t.isMember
}
