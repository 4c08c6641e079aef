package supervisor

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/security"
)

// addedNode is a node that Supervisor.Config lacks.
type addedNode struct {
	// config is Supervisor.Config with this node and those that were added before it. It has the node as spec.
	config *cluster.Config
	spec   *cluster.Node
}

// AddNode prepares a node that the cluster file lacks, for Start, and returns it with new addresses. It gets a cluster
// file and a certificate of its own; Config and the other nodes' files stay as they are. An outbox node, coordinator or
// gateway must also be added to the cluster, as `genpin member` does.
func (s *Supervisor) AddNode(spec cluster.Node) (*cluster.Node, error) {
	if s.FindNode(spec.Name) != nil {
		return nil, fmt.Errorf("cluster %q already has a node named %q", s.Config.ClusterID, spec.Name)
	}
	s.addedMutex.Lock()
	defer s.addedMutex.Unlock()
	config := s.Config
	if len(s.added) > 0 {
		config = s.added[len(s.added)-1].config
	}
	err := s.Platform.AddMachine(s.Config, &spec)
	if err == nil {
		config, err = config.WithNode(spec)
	}
	if err == nil && config.Security.TLSDirectory != "" {
		err = security.IssueNodeCertificate(config, &spec)
	}
	if err == nil {
		config.Path = filepath.Join(s.options.Directory, spec.Name+".yaml")
		err = config.Save(config.Path)
	}
	if err != nil {
		return nil, fmt.Errorf("add node %q: %w", spec.Name, err)
	}
	added := addedNode{config, config.FindNode(spec.Name)}
	s.added = append(s.added, added)
	s.Dialer.AddNode(added.spec)
	return added.spec, nil
}

// ListNodes returns the nodes of Config, and then those of AddNode.
func (s *Supervisor) ListNodes() []*cluster.Node {
	s.addedMutex.Lock()
	defer s.addedMutex.Unlock()
	nodes := s.Config.ListNodes()
	for _, added := range s.added {
		nodes = append(nodes, added.spec)
	}
	return nodes
}

// FindNode returns the element of ListNodes with that name, or nil.
func (s *Supervisor) FindNode(name string) *cluster.Node {
	nodes := s.ListNodes()
	if index := slices.IndexFunc(nodes, func(spec *cluster.Node) bool { return spec.Name == name }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// GetNodeConfigPath returns the cluster file that a node reads.
func (s *Supervisor) GetNodeConfigPath(name string) string {
	s.addedMutex.Lock()
	defer s.addedMutex.Unlock()
	var path string
	for _, added := range s.added {
		if added.spec.Name == name {
			path = added.config.Path
		}
	}
	return cmp.Or(path, s.options.ConfigPath)
}
