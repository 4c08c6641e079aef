package cluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseValidatesSites(t *testing.T) {
	withSites := strings.ReplaceAll(minimalFile, "{name:", "{site: west, name:")
	withSites = strings.Replace(withSites, "site: west, name: graph-1", "site: east, name: graph-1", 1)
	config, err := Parse("cluster.yaml", []byte(withSites+"preferred_site: west\n"))
	require.NoError(t, err)
	assert.Equal(t, []string{"east", "west"}, config.ListSites())
	assert.Equal(t, []*Node{config.FindNode("graph-1")}, config.ListSiteNodes("east"))
	members, err := config.NewMembership()
	require.NoError(t, err)
	assert.Equal(t, "west", members.Coordinators.FindByName("coordinator-0").Site)

	for content, expected := range map[string]string{
		strings.Replace(withSites, "site: east, ", "", 1): `node "graph-1" has no site`,
		strings.Replace(withSites, "east", "far east", 1): `node "graph-1": site "far east" must be`,
		withSites + "preferred_site: north\n":             `preferred_site "north" is the site of no node`,
		minimalFile + "preferred_site: west\n":            `preferred_site "west" is the site of no node`,
		withSites + "preferred_site: east\n":              `preferred_site "east" has no outbox node and no coordinator`,
	} {
		_, err := Parse("cluster.yaml", []byte(content))
		assert.ErrorContains(t, err, expected)
	}
}

func TestGeneratedSitesEachHaveEveryShard(t *testing.T) {
	shape := Shape{SiteCount: 3, OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 6, ReplicaCount: 3, GraphShardCount: 2}
	config, err := NewLoopback(shape, t.TempDir())
	require.NoError(t, err)
	defer config.ReleasePorts()
	require.Len(t, config.ListSites(), 3)
	for _, site := range config.ListSites() {
		assert.Len(t, config.ListSiteNodes(site), 1+1+2+4)
	}
	for shard := range 2 {
		for index, host := range config.ListReplicas(StoreGraph, shard) {
			assert.Equal(t, GetGeneratedSite(index), host.Site)
		}
	}
}
