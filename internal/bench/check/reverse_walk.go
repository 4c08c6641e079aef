package check

import "github.com/bilmora/genpin/internal/bench/source"

// compareReverseWalk checks the walk from a device to its contract and its customer.
func (c *comparer) compareReverseWalk() *mismatch {
	o := c.observation
	node := c.resolve(o.query.StartDevice)
	c.expectations = c.expectations[:0]
	if !node.stamp.IsDelete() {
		c.expectations = append(c.expectations, node)
	}
	if found := c.compareRows(c.expectations, o.start); found != nil {
		return found
	}
	c.expectations = c.expectations[:0]
	for !node.stamp.IsDelete() && node.key.Kind() != source.KindCustomer {
		edge := c.resolve(node.key.GetEdge())
		if edge.stamp.IsDelete() {
			break
		}
		if node = c.resolve(edge.key.GetSource()); !node.stamp.IsDelete() {
			c.expectations = append(c.expectations, edge, node)
		}
	}
	return c.compareRows(c.expectations, o.steps)
}

// findStepKeys returns the edge and the target node of a step of the parsed walk, if the data set can have that step.
func (p *answerParser) findStepKeys(hop uint64, sourceID, targetID []byte) (edge, target source.Key, isValid bool) {
	if hop < 1 || hop > 2 {
		return 0, 0, false
	}
	if p.startNode.Kind() == source.KindDevice {
		child, isValid := source.ParseID([...]source.Kind{source.KindDevice, source.KindContract}[hop-1], string(sourceID))
		edge = child.GetEdge()
		return edge, edge.GetSource(), isValid && edge.GetSource().HasID(string(targetID))
	}
	target, isValid = source.ParseID([...]source.Kind{source.KindContract, source.KindDevice}[hop-1], string(targetID))
	edge = target.GetEdge()
	return edge, target, isValid && edge.GetSource().HasID(string(sourceID))
}
