package simulation

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

// AddNode prepares a node on a new machine, with its own cluster file. It neither starts it nor tells the cluster.
func (c *Cluster) AddNode(spec cluster.Node) *cluster.Node {
	c.T.Helper()
	added, err := c.Supervisor.AddNode(spec)
	require.NoError(c.T, err)
	return added
}

// AddMember starts a new outbox node, coordinator or gateway, and runs `genpin member add` with extraFlags.
func (c *Cluster) AddMember(spec cluster.Node, extraFlags string) {
	c.T.Helper()
	added := c.AddNode(spec)
	c.Start(added.Name)
	c.RunMemberCommand(fmt.Sprintf("add %s --role %s --set %d --address %s --site=%s %s",
		added.Name, added.Role, added.Set, added.Address, added.Site, extraFlags))
}

// ReplaceMember starts a new node like oldName, and runs `genpin member replace` with extraFlags.
func (c *Cluster) ReplaceMember(oldName, newName, extraFlags string) {
	c.T.Helper()
	old := c.Supervisor.FindNode(oldName)
	added := c.AddNode(cluster.Node{Name: newName, Role: old.Role, Set: old.Set, Site: old.Site})
	c.Start(newName)
	c.RunMemberCommand(fmt.Sprintf("replace %s %s --address %s %s", oldName, newName, added.Address, extraFlags))
}

// RunMemberCommand runs a subcommand of `genpin member`, which must succeed within RecoveryTimeout, and returns its output.
func (c *Cluster) RunMemberCommand(commandLine string) string {
	c.T.Helper()
	for _, spec := range c.Supervisor.ListNodes()[len(c.Config.ListNodes()):] {
		if c.IsRunning(spec.Name) {
			commandLine += " --contact " + spec.Address
		}
	}
	output, err := c.RunCommand(fmt.Sprint("member ", commandLine, " --timeout ", RecoveryTimeout), "")
	require.NoError(c.T, err)
	return output
}
