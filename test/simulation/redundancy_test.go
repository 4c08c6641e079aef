package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/test/simulation"
)

func TestSetSurvivesAFailureAsSoonAsTheStatusSaysSo(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		c.WaitForOutput("status", "", "1 failure")
		c.Isolate("outbox-2")
		time.Sleep(8 * time.Second)
		// outbox-2 answers the gateways again, and is not recovering. But it is demoted until its leader hears it.
		c.Heal()
		c.Cut([]string{"outbox-2"}, []string{waitForGroupLeader(c, "sequencer", "", time.Second).name})
		time.Sleep(3 * time.Second)
		output, err := c.RunCommand("status", "")
		require.NoError(c.T, err)
		require.NotContains(c.T, output, "recovering")
		require.Regexp(c.T, `outbox set 0 +3 +no failure +.*outbox-2 is (demoted|not heard)`, output)

		c.Heal()
		c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			status, err := c.Client.GetStatus(ctx)
			if err == nil && status.Redundancy[1].ToleratedFailureCount == 0 {
				err = fmt.Errorf("%v", status.Redundancy[1])
			}
			return err
		})
		c.Kill("outbox-0")
		c.WaitForOutput("append -", `{"put_node": {"id": "a", "type": "t"}}`, "")
	})
}

func TestOthersCanRestartAsSoonAsTheStatusShowsACompleteDemotion(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		c.kill(listIndexed(0)...)
		c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
			output, err := c.RunCommand("status", "")
			if strings.Count(output, "-0 is unreachable and its demotion is complete") != len(raftRoles) {
				return errors.Join(err, errors.New(output))
			}
			return nil
		})
		c.kill(listIndexed(1, 2)...)
		c.Start(listIndexed(1, 2)...)
		c.requireService()
	})
}
