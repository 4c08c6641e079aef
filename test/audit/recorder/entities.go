package recorder

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// keyValueCount is low, so that each value often moves between customers.
const keyValueCount = 12

// The values of both keys are also ids of nodes, with which they share rows' keys in the graph store.
var uniqueKeyNames = []string{"phone", "imei"}

// listUniqueKeys returns Schema.unique_keys. A cluster that starts on an earlier release cannot declare them.
func (r *Recorder) listUniqueKeys() (keys []*genpinv1.UniqueKeySchema) {
	if r.Upgraded != nil {
		return nil
	}
	for _, name := range uniqueKeyNames {
		keys = append(keys, &genpinv1.UniqueKeySchema{Name: name})
	}
	return keys
}

func (c *client) drawUniqueKey() *genpinv1.UniqueKey {
	value := c.getSharedSpace().formatNodeID(0, c.entityRandom.IntN(keyValueCount))
	return &genpinv1.UniqueKey{Name: pickElement(c.entityRandom, uniqueKeyNames), Value: value}
}

// drawKeyEvents returns events that give a value of a unique key to entityID or delete it, or none. The value belongs to
// space, because a write without a receipt has no known order among those of its generation.
func (c *client) drawKeyEvents(space keySpace, entityID string) []*genpinv1.Event {
	if c.Upgraded != nil || c.entityRandom.IntN(2) == 0 {
		return nil
	}
	key := c.drawUniqueKey()
	key.Value = space.prefix + key.Value
	c.addScan(c.keyScans, fmt.Sprint("key ", key.Name, " ", key.Value), &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartKey: key}})
	if c.entityRandom.IntN(5) == 0 {
		return []*genpinv1.Event{{Change: &genpinv1.Event_DeleteKey{DeleteKey: &genpinv1.DeleteKey{Name: key.Name, Value: key.Value}}}}
	}
	put := &genpinv1.PutKey{Name: key.Name, Value: key.Value, EntityId: entityID}
	return []*genpinv1.Event{{Change: &genpinv1.Event_PutKey{PutKey: put}}}
}

// addEntityReferences makes a quarter of the requests name their entities by keys, by hops, or several at once.
func (c *client) addEntityReferences(request *genpinv1.GetContextRequest) {
	random := c.entityRandom
	if c.Upgraded != nil || random.IntN(4) > 0 {
		return
	}
	key := c.drawUniqueKey()
	if walk := request.Walk; walk != nil && random.IntN(3) > 0 {
		walk.StartNodeId = ""
		walk.StartKey = key
	}
	if request.Features == nil {
		return
	}
	candidates := []*genpinv1.EntityReference{{Key: key}, {Key: c.drawUniqueKey()}, {Id: request.Features.EntityId}}
	if request.Walk != nil {
		// Hop 3 has customers again, and at most maxFanOut * 3 distinct ones.
		for _, hop := range []int{0, len(request.Walk.EdgeTypes)} {
			candidates = append(candidates, &genpinv1.EntityReference{WalkHop: new(uint32(hop))})
		}
	}
	request.Features.EntityId = ""
	for range 1 + random.IntN(3) {
		request.Features.Entities = append(request.Features.Entities, pickElement(random, candidates))
	}
}
