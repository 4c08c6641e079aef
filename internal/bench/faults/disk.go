package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/store/local"
)

// fileWords are the actions and failpoints that need the data files of a node.
var fileWords = []string{
	"corrupt-disk", "corrupt-shard", "restore-shard",
	local.FailpointCheckpointUnsynced, local.FailpointCheckpointRenamed,
}

func (s *scenario) needsDataFiles() bool {
	return slices.ContainsFunc(s.instructions, func(i instruction) bool {
		return slices.ContainsFunc(strings.Fields(i.line), func(word string) bool { return slices.Contains(fileWords, word) })
	})
}

// listEligibleNodes returns those of nodes that the terms of a scenario can match. A replica in PostgreSQL has no data files.
func (s *scenario) listEligibleNodes(config *cluster.Config, nodes []*cluster.Node) []*cluster.Node {
	if !s.needsDataFiles() {
		return nodes
	}
	return slices.DeleteFunc(nodes, func(spec *cluster.Node) bool { return isInPostgres(config, spec) })
}

// findIneligibleTerm returns a term of the scenario that matches only nodes that are not eligible, or "".
func (s *scenario) findIneligibleTerm(config *cluster.Config) string {
	for _, next := range s.instructions {
		for _, term := range next.listTerms() {
			if len(matchNodes(config.ListNodes(), term)) > 0 && len(matchNodes(s.listEligibleNodes(config, config.ListNodes()), term)) == 0 {
				return term
			}
		}
	}
	return ""
}

func (e *execution) copyDisks(ctx context.Context, a arguments) error {
	if err := e.executeForEachTable(ctx, a.nodes[0], copyTableSQL); err != nil {
		return err
	}
	return forEachName(a.nodes[0], func(name string) error { return e.injector.CopyDisk(ctx, name) })
}

func (e *execution) eraseDisks(ctx context.Context, a arguments) error {
	if err := forEachName(a.nodes[0], e.injector.EraseDisk); err != nil {
		return err
	}
	return e.executeForEachTable(ctx, a.nodes[0], eraseSchemaSQL)
}

func (e *execution) restoreDisks(ctx context.Context, a arguments) error {
	if err := forEachName(a.nodes[0], func(name string) error { return e.injector.RestoreDisk(name, "") }); err != nil {
		return err
	}
	return e.executeForEachTable(ctx, a.nodes[0], restoreTableSQL)
}

// corruptDisks flips one random bit in each of a random share of every node's files, and in at least one.
func (e *execution) corruptDisks(_ context.Context, a arguments) error {
	for _, spec := range a.nodes[0] {
		if err := e.corruptFiles(spec.Name, "", a.number); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) corruptFiles(name, subdirectory string, share float64) error {
	descriptions, err := e.injector.DamageFiles(name, subdirectory, share, injector.FlipBit, e.random)
	if err == nil && len(descriptions) == 0 {
		err = fmt.Errorf("node %s has no file to corrupt", name)
	}
	for _, description := range descriptions {
		e.logger.Info(description)
	}
	return err
}
