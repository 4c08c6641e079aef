package bench

import (
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
)

// listAllNodes returns every node that the cluster has had.
func (t *target) listAllNodes() []*cluster.Node {
	if t.Supervisor == nil {
		return t.Config.ListNodes()
	}
	return t.Supervisor.ListNodes()
}

// ListNodes returns the nodes that are meant to run: those of Config and of Supervisor.AddNode, except retired ones.
func (t *target) ListNodes() []*cluster.Node {
	return slices.DeleteFunc(t.listAllNodes(), func(spec *cluster.Node) bool {
		_, isRetired := t.retiredNames.Load(spec.Name)
		return isRetired
	})
}

// RetireNode takes a node that has ended for good out of ListNodes, so that no recovery starts or awaits it.
func (t *target) RetireNode(name string) { t.retiredNames.Store(name, true) }
