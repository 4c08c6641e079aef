package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// demotionDuration exceeds the 5 s of silence after which a Raft group demotes a member.
const demotionDuration = 8 * time.Second

// runLostMemberEpisode keeps one of three members away until the others have demoted it. It then restarts one of those,
// with its own disk, one from before the demotion or none, or it restarts both. They must recover without the third.
func (d *domain) runLostMemberEpisode(ctx, load context.Context) error {
	defer d.beginEpisode(1)()
	nodes := slices.Clone(d.nodes)
	d.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	lost, restarted, partner := nodes[0], nodes[1], nodes[2]
	if err := errors.Join(d.copyDisk(ctx, restarted), d.waitForRecovery(ctx)); err != nil {
		return err
	}
	restarts := []faultKind{
		findKind("power loss"), findKind("empty disk"),
		{name: "old disk", isDiskLost: true, inject: (*domain).restoreDiskCopy},
	}
	restart := restarts[d.random.IntN(len(restarts))]
	absences := []faultKind{findKind("power loss"), findKind("pause"), findKind("isolation")}
	if !restart.isDiskLost {
		absences = append(absences, findKind("empty disk"))
	}
	absence := absences[d.random.IntN(len(absences))]
	returnLostMember, err := absence.inject(d, ctx, lost)
	if err != nil {
		return err
	}
	d.recordFault("lost member", fmt.Sprint(lost.Name, " by ", absence.name))
	if wait.Sleep(load, demotionDuration) == nil {
		start, err := restart.inject(d, ctx, restarted)
		if err != nil {
			return err
		}
		d.recordFault(restart.name+" beside a lost member", restarted.Name)
		if !restart.isDiskLost && d.random.IntN(2) == 0 {
			err = d.Injector.Restart(partner.Name)
			d.recordFault(restart.name+" beside a lost member", partner.Name)
		}
		if err := errors.Join(err, start(), d.waitForNodes(ctx, nodes[1:])); err != nil {
			return fmt.Errorf("without %s: %w", lost.Name, err)
		}
		_ = wait.Sleep(load, drawDuration(d.random, d.Interval))
	}
	return errors.Join(returnLostMember(), d.waitForRecovery(ctx))
}

func findKind(name string) faultKind {
	return faultKinds[slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })]
}
