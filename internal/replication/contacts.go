package replication

// defaultSilenceTicks is how long a voter must be silent before it is demoted, or may be skipped.
const defaultSilenceTicks = 200

// contacts records when an incarnation last heard each peer, in a message of any kind.
type contacts struct {
	// silenceTicks without a message make a peer silent.
	silenceTicks uint64
	tickCount    uint64
	// lastHeardTicks has no element for a peer that this incarnation has never heard.
	lastHeardTicks map[uint64]uint64
	// addedTicks has the tick at which each peer entered the view.
	addedTicks map[uint64]uint64
}

func newContacts(silenceTicks uint64) *contacts {
	return &contacts{silenceTicks: silenceTicks, lastHeardTicks: map[uint64]uint64{}, addedTicks: map[uint64]uint64{}}
}

func (c *contacts) tick() { c.tickCount++ }

func (c *contacts) observeMessage(peer uint64) { c.lastHeardTicks[peer] = c.tickCount }

func (c *contacts) addPeer(peer uint64) {
	c.addedTicks[peer] = c.tickCount
	delete(c.lastHeardTicks, peer)
}

// getSilentTicks counts from addPeer if this incarnation has never heard peer.
func (c *contacts) getSilentTicks(peer uint64) uint64 {
	return c.tickCount - max(c.lastHeardTicks[peer], c.addedTicks[peer])
}

func (c *contacts) isSilent(peer uint64) bool { return c.getSilentTicks(peer) >= c.silenceTicks }

// isHeard is false for a peer that this incarnation has never heard.
func (c *contacts) isHeard(peer uint64) bool {
	_, hasBeenHeard := c.lastHeardTicks[peer]
	return hasBeenHeard && !c.isSilent(peer)
}
