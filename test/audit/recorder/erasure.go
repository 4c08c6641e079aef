package recorder

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// erasureDivisor is the number of transactions for each one with an erasure. The other writes must keep up with them.
const erasureDivisor = 16

// insertErasure sometimes inserts the erasure of a node of the shared customer at index, anywhere among events.
func (c *client) insertErasure(events []*genpinv1.Event, index int) []*genpinv1.Event {
	random := c.entityRandom
	if c.Upgraded != nil || random.IntN(erasureDivisor) > 0 {
		return events
	}
	erasure := &genpinv1.EraseEntity{Id: c.getSharedSpace().formatNodeID(random.IntN(len(nodeTypes)), index)}
	event := &genpinv1.Event{Change: &genpinv1.Event_EraseEntity{EraseEntity: erasure}}
	return slices.Insert(events, random.IntN(len(events)+1), event)
}
