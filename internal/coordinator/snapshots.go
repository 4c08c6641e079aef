package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// minDiskHistoryBytes is what a snapshot may cost a replica that has no history_budget, however little data that has.
const minDiskHistoryBytes = 1 << 30

// siblingRestartTimeout is how long a disconnected replica still counts as a disk with room.
const siblingRestartTimeout = time.Minute

// snapshotList is the named snapshots at one time, ascending by name. Its methods do no I/O and read no clock.
type snapshotList []*genpinv1.NamedSnapshot

// advanceTime returns a copy as of elapsed later, without the snapshots that have expired by then.
func (l snapshotList) advanceTime(elapsed time.Duration) (advanced snapshotList) {
	for _, snapshot := range l {
		if remaining := snapshot.Remaining.AsDuration() - elapsed; remaining > 0 {
			snapshot = proto.CloneOf(snapshot)
			snapshot.Remaining = durationpb.New(remaining)
			snapshot.Age = durationpb.New(snapshot.Age.AsDuration() + elapsed)
			advanced = append(advanced, snapshot)
		}
	}
	return advanced
}

// findOldest returns the snapshot with the lowest generation among those that have not failed, or nil.
func (l snapshotList) findOldest() (oldest *genpinv1.NamedSnapshot) {
	for _, snapshot := range l {
		if snapshot.Failure == "" && (oldest == nil || snapshot.Generation < oldest.Generation) {
			oldest = snapshot
		}
	}
	return oldest
}

// getMaxFloor returns the highest floor that keeps every snapshot readable.
func (l snapshotList) getMaxFloor() uint64 {
	if oldest := l.findOldest(); oldest != nil {
		return oldest.Generation
	}
	return math.MaxUint64
}

// historyUsage is that of one replica. The zero value says that there is no history.
type historyUsage struct {
	// replica names the replica and its shard.
	replica      string
	historyBytes uint64
	// limitBytes leaves the replica room to apply until the floor has passed a failed snapshot.
	limitBytes uint64
	// floor is the replica's own, which follows the committed one.
	floor uint64
}

func (u historyUsage) getShare() float64 {
	return float64(u.historyBytes) / float64(max(u.limitBytes, 1))
}

// listSnapshotUsages returns the usage of each connected replica, the one nearest to its limit first.
func (p *progress) listSnapshotUsages(now time.Duration) (usages []historyUsage) {
	isCounted := func(r *replica) bool { return r.isConnected && p.hasCurrentHistory(r) }
	for _, s := range p.shards {
		// One full disk delays no publication, and a failed snapshot does not return when the disk has room again.
		hasRoom := slices.ContainsFunc(s.replicas, func(r *replica) bool {
			isPresent := r.isConnected || now-r.reportTime < siblingRestartTimeout
			// A replica reports no history while it loads.
			isOwn := r.report.HistoryId == 0 || r.report.HistoryId == p.historyID
			return isPresent && isOwn && r.report.Phase != genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
		})
		for _, r := range s.replicas {
			if !isCounted(r) {
				continue
			}
			usage := historyUsage{
				replica:      fmt.Sprintf("%s shard %d on %s", apierror.GetStoreName(s.store), r.identity.Shard, r.identity.Node),
				historyBytes: r.report.HistoryBytes, floor: r.report.Floor,
			}
			if hasRoom {
				usage.limitBytes = cmp.Or(r.report.HistoryBudgetBytes/4*3, max(r.report.LiveBytes/2, minDiskHistoryBytes))
			}
			usages = append(usages, usage)
		}
	}
	slices.SortStableFunc(usages, func(a, b historyUsage) int { return cmp.Compare(b.getShare(), a.getShare()) })
	return usages
}

// failSnapshots marks the snapshots below floor, and the oldest one if it keeps one of usages above its limit.
func (l snapshotList) failSnapshots(floor uint64, usages []historyUsage) (isChanged bool) {
	for oldest := l.findOldest(); oldest != nil; oldest = l.findOldest() {
		// A replica whose floor is lower has yet to release the history of an older snapshot.
		index := slices.IndexFunc(usages, func(usage historyUsage) bool { return usage.getShare() > 1 && usage.floor >= oldest.Generation })
		switch {
		case oldest.Generation < floor:
			oldest.Failure = "its lease had expired before it was recorded"
		case index >= 0:
			usage := usages[index]
			oldest.Failure = fmt.Sprintf("after %v, %s had %s of history, and snapshots may take it to %s", oldest.Age.AsDuration().Round(time.Second),
				usage.replica, humanize.IBytes(usage.historyBytes), humanize.IBytes(usage.limitBytes))
		default:
			return isChanged
		}
		isChanged = true
	}
	return isChanged
}

// checkBudget refuses a snapshot for ttl if the history would pass its limit by then, at the rate at which it has grown.
// window is the retention without snapshots.
func (l snapshotList) checkBudget(ttl time.Duration, usage historyUsage, window time.Duration) error {
	retained := max(window, l.findOldest().GetAge().AsDuration())
	// Without an older snapshot, the history from before this one is released meanwhile.
	expectedRetention := max(ttl, window)
	if l.findOldest() != nil {
		expectedRetention = retained + ttl
	}
	if usage.getShare()*expectedRetention.Seconds() <= retained.Seconds() {
		return nil
	}
	maxTTL := max(time.Duration(float64(retained)/usage.getShare())-(expectedRetention-ttl), 0)
	return apierror.New(apierror.LimitExceeded, "ttl is %v, but %s has %s of history for %v, and snapshots may take it to %s, which lasts for "+
		"about %v; shorten ttl, or raise history_budget", ttl, usage.replica, humanize.IBytes(usage.historyBytes),
		retained.Round(time.Second), humanize.IBytes(usage.limitBytes), maxTTL.Round(time.Second)).With(apierror.KeyField, "ttl")
}

// addSnapshot adds created, or sets the remaining time of the snapshot that has its name and generation. No snapshot
// lasts longer than maxLifetime in all.
func (l snapshotList) addSnapshot(created *genpinv1.NamedSnapshot, maxLifetime time.Duration) (snapshotList, error) {
	index, exists := slices.BinarySearchFunc(l, created.Name, func(snapshot *genpinv1.NamedSnapshot, name string) int {
		return strings.Compare(snapshot.Name, name)
	})
	ttl := created.Remaining.AsDuration()
	switch {
	case !exists && len(l) == limits.MaxSnapshots:
		return nil, apierror.NewLimitExceeded("snapshots", len(l)+1, limits.MaxSnapshots, "snapshots")
	case exists && l[index].Generation != created.Generation:
		return nil, apierror.NewInvalidField("name", created.Name, "a snapshot of generation %d has this name; delete it first", l[index].Generation)
	case exists && l[index].Failure != "":
		return nil, apierror.New(apierror.LeaseExpired, "snapshot %q has failed: %s", created.Name, l[index].Failure)
	}
	// A later snapshot of the same generation must not keep that for longer than the first.
	for _, other := range l {
		if other.Generation == created.Generation {
			created.Age = other.Age
		}
	}
	if maxTTL := maxLifetime - created.Age.AsDuration(); ttl <= 0 || ttl > maxTTL {
		return nil, apierror.NewInvalidField("ttl", ttl, "expected above 0 and at most %v; a snapshot lasts for at most a quarter of erasure_deadline",
			maxTTL.Round(time.Second))
	}
	if exists {
		l[index] = created
		return l, nil
	}
	return slices.Insert(l, index, created), nil
}
