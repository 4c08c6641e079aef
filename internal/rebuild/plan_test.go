package rebuild

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
)

const lostSite = "site-1"

// newCluster returns the members of three sites, and their cluster file.
func newCluster(t *testing.T) (*cluster.Config, membership.Cluster) {
	shape := cluster.Shape{SiteCount: 3, OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 3, ReplicaCount: 3}
	config, err := cluster.Generate(shape, t.TempDir(), func(config *cluster.Config) error {
		for index, spec := range config.ListNodes() {
			spec.Address = cluster.FormatLoopbackAddress(1000 + index)
			spec.HTTPAddress = cluster.FormatLoopbackAddress(2000 + index)
		}
		return nil
	})
	require.NoError(t, err)
	members, err := config.NewMembership()
	require.NoError(t, err)
	return config, members
}

// renameNodes gives the named nodes new names and addresses.
func renameNodes(config *cluster.Config, names ...string) {
	for index, name := range names {
		spec := config.FindNode(name)
		spec.Name += "-new"
		spec.Address = cluster.FormatLoopbackAddress(3000 + index)
	}
}

func isAlwaysLost(string) bool { return true }

func describeChanges(changes []memberChange) (descriptions []string) {
	for _, change := range changes {
		descriptions = append(descriptions, fmt.Sprintf("+%s -%s", change.Add.Name, change.Remove))
	}
	return descriptions
}

func TestGatewaysAreAddedLastUnlessNoOtherSiteHasOne(t *testing.T) {
	config, members := newCluster(t)
	renameNodes(config, "outbox-1", "gateway-1")
	changes, err := planChanges(config, lostSite, members, isAlwaysLost)
	require.NoError(t, err)
	first, last := deferGateways(changes, lostSite, members)
	require.Equal(t, []string{"+outbox-1-new -outbox-1", "+ -gateway-1"}, describeChanges(first))
	require.Equal(t, []string{"+gateway-1-new -"}, describeChanges(last))

	members.ConfiguredGateways = members.ConfiguredGateways[1:2]
	first, last = deferGateways(changes, lostSite, members)
	require.Equal(t, changes, first)
	require.Empty(t, last)
}

func TestPlanResumesAfterEachChangeAndRefusesTheOutdatedFile(t *testing.T) {
	config, members := newCluster(t)
	changes, err := planChanges(config, lostSite, members, isAlwaysLost)
	require.NoError(t, err)
	require.Empty(t, changes, "nodes that keep their names and addresses need no change")

	renameNodes(config, "outbox-1", "coordinator-1", "gateway-1")
	expected := []string{"+coordinator-1-new -coordinator-1", "+outbox-1-new -outbox-1", "+gateway-1-new -", "+ -gateway-1"}
	for ; len(expected) > 0; expected = expected[1:] {
		changes, err := planChanges(config, lostSite, members, isAlwaysLost)
		require.NoError(t, err)
		require.Equal(t, expected, describeChanges(changes))
		view, err := members.ListViews()[changes[0].viewIndex].Apply(changes[0].Change)
		require.NoError(t, err)
		members = members.WithView(changes[0].viewIndex, view)
	}
	outdated, _ := newCluster(t)
	_, err = planChanges(outdated, lostSite, members, isAlwaysLost)
	require.ErrorContains(t, err, `lists "outbox-1", which has been removed`)
}

func TestPlanKeepsNodesThatAnswerOrAreElsewhere(t *testing.T) {
	config, members := newCluster(t)
	renameNodes(config, "gateway-1", "outbox-2")
	isLost := func(name string) bool { return !slices.Contains([]string{"gateway-1", "outbox-1"}, name) }
	changes, err := planChanges(config, lostSite, members, isLost)
	require.NoError(t, err)
	require.Equal(t, []string{"+gateway-1-new -"}, describeChanges(changes))

	renameNodes(config, "outbox-1")
	_, err = planChanges(config, lostSite, members, isLost)
	require.ErrorContains(t, err, `the new members ["outbox-1-new"] at site "site-1", but their group has lost []`)
}

func TestPlanRefusesAMemberThatKeepsItsNameAtANewAddress(t *testing.T) {
	config, members := newCluster(t)
	config.FindNode("coordinator-1").Address = "127.0.0.1:1"
	_, err := planChanges(config, lostSite, members, isAlwaysLost)
	require.ErrorContains(t, err, "expected a new name for a member at 127.0.0.1:1")
}
