package erasure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
)

// The holders that are not nodes.
const (
	backupsName      = "backups"
	coordinatorsName = "coordinators"
)

// BuildStatus returns ClusterStatus.erasure from the other fields of status. outboxNames are all outbox nodes.
// Whatever has not reported that it has finished the round is a holder.
func BuildStatus(status *genpinv1.ClusterStatus, outboxNames []string, deadline time.Duration) *genpinv1.ErasureStatus {
	var newest *genpinv1.OutboxStatus
	for _, outbox := range status.OutboxNodes {
		if outbox.HeadGeneration > newest.GetHeadGeneration() {
			newest = outbox
		}
	}
	if newest.GetFormatVersion() < format.V4 {
		return nil
	}
	schedule := newest.ErasureSchedule
	result := &genpinv1.ErasureStatus{
		ErasedGeneration: schedule.GetErasedGeneration(), RoundGeneration: schedule.GetRoundGeneration(),
		Age:      durationpb.New(time.Duration(schedule.GetErasedAgeMs()) * time.Millisecond),
		Deadline: durationpb.New(deadline),
	}
	if !IsRoundOpen(schedule) {
		return result
	}
	causes := findHolders(status, outboxNames, schedule.RoundGeneration)
	for _, name := range slices.Sorted(maps.Keys(causes)) {
		result.Holders = append(result.Holders, &genpinv1.ErasureHolder{Name: name, Cause: causes[name]})
	}
	if len(causes) == 0 {
		result.FinishedGeneration = schedule.RoundGeneration
	} else if overdue := schedule.OverdueGeneration; overdue != 0 && len(findHolders(status, outboxNames, overdue)) == 0 {
		result.FinishedGeneration = overdue
	}
	return result
}

// findHolders returns the cause for each holder that has not finished round.
func findHolders(status *genpinv1.ClusterStatus, outboxNames []string, round uint64) map[string]string {
	holders := holderSet{round: round, causes: map[string]string{}}
	holders.addOutboxNodes(status.OutboxNodes, outboxNames)
	if leader := status.FindLeader(); leader != nil {
		holders.addReplicas(leader.Replicas, status.OutboxNodes)
		for _, host := range leader.ErasureHolders {
			holders.addHolder(host.Name, host.Cause)
		}
	} else {
		holders.addHolder(coordinatorsName, "no coordinator leads, so the state of the store hosts is unknown")
	}
	return holders.causes
}

// holderSet has the first cause of each holder of a round.
type holderSet struct {
	round  uint64
	causes map[string]string
}

func (s holderSet) addHolder(name, cause string) { s.causes[name] = cmp.Or(s.causes[name], cause) }

func (s holderSet) addOutboxNodes(answers []*genpinv1.OutboxStatus, names []string) {
	for _, name := range names {
		index := slices.IndexFunc(answers, func(answer *genpinv1.OutboxStatus) bool { return answer.Node == name })
		switch {
		case index < 0:
			s.addHolder(name, "it does not answer")
		case answers[index].ErasedGeneration < s.round:
			s.addHolder(name, cmp.Or(answers[index].ErasureBlocker, "it has not received the round"))
		}
	}
}

func (s holderSet) addReplicas(replicas []*genpinv1.ReplicaStatus, outboxNodes []*genpinv1.OutboxStatus) {
	// backupGenerations is indexed by the name of the shard.
	backupGenerations := map[string]uint64{}
	for _, replica := range replicas {
		report := replica.Report
		shardName := fmt.Sprintf("%s shard %d", apierror.GetStoreName(report.Identity.GetStore()), report.Identity.GetShard())
		backupGenerations[shardName] = max(backupGenerations[shardName], report.BackupsErasedGeneration)
		if report.ErasedGeneration < s.round {
			s.addHolder(report.Identity.GetNode(), s.describeReplica(replica, shardName, outboxNodes))
		}
	}
	for _, shardName := range slices.Sorted(maps.Keys(backupGenerations)) {
		if backupGenerations[shardName] < s.round {
			s.addHolder(backupsName, "those of "+shardName+" are not both replaced yet")
		}
	}
}

func (s holderSet) describeReplica(
	replica *genpinv1.ReplicaStatus, shardName string, outboxNodes []*genpinv1.OutboxStatus,
) string {
	report := replica.Report
	switch {
	case !replica.IsConnected:
		return "it does not report"
	case report.DurableGeneration < s.round:
		return shardName + " has not applied the round"
	case report.Floor < s.round:
		return shardName + " keeps its history for leases"
	}
	for _, outbox := range outboxNodes {
		for _, backfill := range outbox.Backfills {
			isOpen := backfill.Phase == genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN
			if isOpen && backfill.Store == report.Identity.GetStore() && backfill.BeginGeneration < s.round {
				return fmt.Sprintf("the open backfill %q needs the deleted keys", backfill.Name)
			}
		}
	}
	return "it has not rewritten its files yet"
}
