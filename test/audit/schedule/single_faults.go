package schedule

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// singleFaultDuration exceeds the timeout of a probe, so a read that waits for the impaired node fails.
const singleFaultDuration = 6 * time.Second

// RunSingleFaults impairs faultCount random nodes, one at a time, and waits for the whole cluster after each.
func (s *Schedule) RunSingleFaults(ctx context.Context, faultCount int) error {
	d := &domain{Schedule: s, random: rand.New(rand.NewPCG(s.Seed, math.MaxUint64)), nodes: s.Config.ListNodes()}
	for range faultCount {
		node := d.nodes[d.random.IntN(len(d.nodes))]
		kind := d.drawKind(node, true)
		// These two kinds impair a second node, or restart the node twice.
		for kind.name == "deposed leader" || kind.name == "old disk" {
			kind = d.drawKind(node, true)
		}
		lift, err := kind.inject(d, ctx, node)
		if err != nil {
			return err
		}
		d.recordFault(kind.name, node.Name)
		_ = wait.Sleep(ctx, singleFaultDuration)
		recovery, cancel := context.WithTimeout(ctx, d.RecoveryTimeout)
		err = errors.Join(lift(), d.waitForRecovery(recovery), d.WaitForPlacement(recovery))
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
