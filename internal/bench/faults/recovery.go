package faults

import (
	"context"
	"errors"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
)

// consecutiveAnswerCount reads must succeed in a row before the cluster counts as recovered.
const consecutiveAnswerCount = 100

// liftFaults ends every fault and starts every node that is down.
func (r *runner) liftFaults(ctx context.Context) error {
	r.ScaleReadRate(1)
	if err := r.SetReadClientCount(r.Dataset.Profile.ClientCount); err != nil {
		return err
	}
	clearAll := func(string) *faultpb.SetFaultsRequest { return &faultpb.SetFaultsRequest{ClearAll: true} }
	if err := r.setClientFaults(ctx, clearAll); err != nil {
		return err
	}
	return forEachNode(r.ListNodes(), func(spec *cluster.Node) error {
		err := r.injector.Resume(spec.Name)
		if err == nil && r.Config.FaultInjection {
			err = r.injector.ClearFaults(ctx, spec.Name)
		}
		if r.Supervisor == nil {
			return err
		}
		return errors.Join(err, r.injector.Start(spec.Name), r.injector.RemoveDiskCopy(spec.Name))
	})
}

// awaitHealth checks liveness: every node serves, every replica holds a write that was acknowledged after the
// faults ended, that write is published, reads succeed, and lease holds.
func (r *runner) awaitHealth(ctx context.Context, lease bench.Lease) error {
	checks := []func(context.Context) error{
		func(ctx context.Context) error { return r.waitUntilServing(ctx, r.ListNodes()) },
		r.waitForPublication, r.waitForReplicas, r.waitForConsecutiveAnswers,
		func(ctx context.Context) error { _, err := r.readOnLease(ctx, lease); return err },
	}
	for _, check := range checks {
		if err := check(ctx); err != nil {
			return fmt.Errorf("recovery: %w", err)
		}
	}
	return nil
}

// waitUntilServing also waits for the recovery of every Raft group of the nodes.
func (r *runner) waitUntilServing(ctx context.Context, nodes []*cluster.Node) error {
	return forEachNode(nodes, func(spec *cluster.Node) error {
		return waitUntil(ctx, func() error {
			if spec.Role == cluster.RoleStore || spec.Role == cluster.RoleGateway {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				return r.dialer.WaitUntilServing(ctx, spec.Name)
			}
			status, err := r.getMemberStatus(ctx, spec)
			for _, group := range status.groups {
				if group.GetIsRecovering() {
					return fmt.Errorf("node %s is recovering group %s and waits for %v", spec.Name, group.Name, group.AwaitedMembers)
				}
			}
			return err
		})
	})
}

func (r *runner) waitForReplicas(ctx context.Context) error {
	acknowledged, _ := r.GetGenerations()
	return waitUntil(ctx, func() error {
		replicas, err := r.listReplicaStatuses(ctx)
		if err != nil {
			return err
		}
		for _, key := range listReplicaKeys(r.ListNodes()) {
			report := replicas[key].GetReport()
			if report.GetPhase() != genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING || report.DurableGeneration < acknowledged {
				return fmt.Errorf("replica %v reports {%v}: expected it to serve generation %d", key, report, acknowledged)
			}
		}
		return nil
	})
}

func (r *runner) waitForConsecutiveAnswers(ctx context.Context) error {
	startCount := r.getTotals().answerCount
	return waitUntil(ctx, func() error {
		if totals := r.getTotals(); totals.answerCount < max(startCount, totals.answerCountAtError)+consecutiveAnswerCount {
			return fmt.Errorf("fewer than %d reads succeeded in a row; the last error is %w", consecutiveAnswerCount, totals.lastError)
		}
		return nil
	})
}
