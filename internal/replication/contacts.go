package replication

// contacts records when an incarnation last heard each peer, in a message of any kind.
type contacts struct {
	// silenceTicks without a message make a peer silent.
	silenceTicks uint64
	tickCount    uint64
	// lastHeardTicks has no element for a peer that this incarnation has never heard.
	lastHeardTicks map[uint64]uint64
}

func newContacts(silenceTicks uint64) *contacts {
	return &contacts{silenceTicks: silenceTicks, lastHeardTicks: map[uint64]uint64{}}
}

func (c *contacts) tick() { c.tickCount++ }

func (c *contacts) observeMessage(peer uint64) { c.lastHeardTicks[peer] = c.tickCount }

// getSilentTicks counts from the start of this incarnation if it has never heard peer.
func (c *contacts) getSilentTicks(peer uint64) uint64 { return c.tickCount - c.lastHeardTicks[peer] }

func (c *contacts) isSilent(peer uint64) bool { return c.getSilentTicks(peer) >= c.silenceTicks }

// isHeard is false for a peer that this incarnation has never heard, so that a restart does not end a dependency.
func (c *contacts) isHeard(peer uint64) bool {
	_, hasBeenHeard := c.lastHeardTicks[peer]
	return hasBeenHeard && !c.isSilent(peer)
}
