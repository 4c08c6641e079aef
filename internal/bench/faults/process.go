package faults

import (
	"context"

	"github.com/bilmora/genpin/internal/cluster"
)

// forEachName is forEachNode for a function of the node's name.
func forEachName(nodes []*cluster.Node, visit func(name string) error) error {
	return forEachNode(nodes, func(spec *cluster.Node) error { return visit(spec.Name) })
}

func (e *execution) killNodes(_ context.Context, a arguments) error {
	return forEachName(a.nodes[0], e.injector.Kill)
}

func (e *execution) stopNodes(_ context.Context, a arguments) error {
	return forEachName(a.nodes[0], e.injector.Stop)
}

// startNodes also applies the faults between sites again, because a new process has none.
func (e *execution) startNodes(ctx context.Context, a arguments) error {
	err := forEachName(a.nodes[0], e.injector.Start)
	if err != nil || len(e.siteFaults.cuts)+len(e.siteFaults.lostNodes) == 0 {
		return err
	}
	return e.applySitePartitions(ctx)
}

func (e *execution) pauseNodes(ctx context.Context, a arguments) error {
	return forEachName(a.nodes[0], func(name string) error { return e.injector.Pause(ctx, name) })
}

func (e *execution) resumeNodes(_ context.Context, a arguments) error {
	return forEachName(a.nodes[0], e.injector.Resume)
}
