package coordinator

import policy "github.com/bilmora/genpin/internal/leadership"

// getReach counts the round trip to the sequencer's leader too, which every publication takes. So among sites at equal
// distances, both leaders choose the same.
func (c *coordinator) getReach() policy.Reach {
	reach := c.node.Sites.GetReach(c.node.GetMembers().Coordinators)
	if site := c.sequencerSite.Load(); site != nil {
		reach.Distance += c.node.Sites.GetRoundTrip(*site)
	}
	return reach
}
