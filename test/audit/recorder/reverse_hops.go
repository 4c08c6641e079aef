package recorder

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
	"github.com/bilmora/genpin/test/audit/history"
)

// readsPerDeclaration is the number of walks between the declarations of two reversible edge types.
const readsPerDeclaration = 25

// runReverseHops declares one edge type after another as reversible while the other clients write its edges, and
// reads walks with reverse hops meanwhile.
func (c *client) runReverseHops(ctx, load context.Context) error {
	r := &reader{client: c}
	declaredCount := 0
	for readCount := 1; c.waitForUpgrade(load) && c.pause(load, 1); readCount++ {
		if readCount%readsPerDeclaration == 0 && declaredCount < len(edgeTypes) {
			if err := c.declareReversible(ctx, declaredCount); err != nil {
				return err
			}
			declaredCount++
		}
		if declaredCount > 0 {
			r.readPages(load, &genpinv1.GetContextRequest{Walk: c.drawReverseWalk(declaredCount)})
		}
	}
	return nil
}

// declareReversible declares edgeTypes[typeIndex], and adds the final scans of its reverse edges.
func (c *client) declareReversible(ctx context.Context, typeIndex int) error {
	edgeType := edgeTypes[typeIndex]
	addition := &genpinv1.Schema{ReversibleEdgeTypes: []*genpinv1.ReversibleEdgeType{{Name: edgeType}}}
	if err := c.callUntilSuccess(ctx, history.ExtendSchema, addition, &genpinv1.Schema{}); err != nil {
		return err
	}
	for index := range c.CustomerCount {
		targetID := c.getSharedSpace().formatNodeID(typeIndex+1, index)
		scan := buildWalkScan(targetID, edgeType)
		scan.Walk.ReverseHops = []uint32{1}
		c.addScan(c.keyScans, "reverse walk "+targetID, scan)
	}
	return nil
}

// drawReverseWalk returns a walk that begins with a reverse hop, and reverses only the first declaredCount edge types.
func (c *client) drawReverseWalk(declaredCount int) *genpinv1.WalkQuery {
	nodeType := (c.random.IntN(declaredCount) + 1) % len(nodeTypes)
	walk := &genpinv1.WalkQuery{
		StartNodeId: c.getSharedSpace().formatNodeID(nodeType, c.drawIndex(c.CustomerCount)),
		PageSize:    pickElement(c.random, []uint32{0, 0, 1, 4}),
	}
	for hop := range uint32(1 + c.random.IntN(3)) {
		previousType := (nodeType + len(nodeTypes) - 1) % len(nodeTypes)
		if isReverse := hop == 0 || c.drawChance(0.5); isReverse && previousType < declaredCount {
			walk.EdgeTypes = append(walk.EdgeTypes, edgeTypes[previousType])
			walk.ReverseHops = append(walk.ReverseHops, hop+1)
			nodeType = previousType
		} else {
			walk.EdgeTypes = append(walk.EdgeTypes, edgeTypes[nodeType])
			nodeType = (nodeType + 1) % len(nodeTypes)
		}
	}
	if c.drawChance(0.25) {
		walk.Filters = predicatetest.DrawHopFilters(c.predicateRandom, len(walk.EdgeTypes))
	}
	return walk
}
