package checker

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func getKeyRow(name, value string) rowKey { return rowKey{table{kind: "key", owner: name}, value} }

func (m *model) findKey(key *genpinv1.UniqueKey) version {
	row := getKeyRow(key.Name, key.Value)
	return m.tables[row.table][row.name]
}

func hasKeyReference(query *genpinv1.FeatureQuery) bool {
	return slices.ContainsFunc(query.GetEntities(), func(reference *genpinv1.EntityReference) bool { return reference.Key != nil })
}

// getStartID returns the id at which the walk of query starts, or "".
func (m *model) getStartID(query *genpinv1.WalkQuery) string {
	if query.GetStartKey() == nil {
		return query.GetStartNodeId()
	}
	return m.findKey(query.StartKey).event.GetPutKey().GetEntityId()
}

// listEntityIDs returns the ids that references name, ascending. An absent key gives "", which has no features.
func (m *model) listEntityIDs(references []*genpinv1.EntityReference, walk []visit) []string {
	var ids []string
	for _, reference := range references {
		ids = append(ids, reference.Id)
		if reference.Key != nil {
			ids = append(ids, m.findKey(reference.Key).event.GetPutKey().GetEntityId())
		}
		for _, v := range walk {
			if reference.WalkHop != nil && v.hop == *reference.WalkHop {
				ids = append(ids, v.node.event.GetPutNode().Id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// buildKeyPart compares GetContextResponse.keys. An absent key has no writer, so it is not an item.
func (c *checker) buildKeyPart(state *model, r *read, response *genpinv1.GetContextResponse) part {
	var keys []*genpinv1.UniqueKey
	addKey := func(key *genpinv1.UniqueKey) {
		isListed := slices.ContainsFunc(keys, func(listed *genpinv1.UniqueKey) bool {
			return listed.Name == key.GetName() && listed.Value == key.GetValue()
		})
		if key != nil && !isListed {
			keys = append(keys, key)
		}
	}
	for _, reference := range r.request.Features.GetEntities() {
		addKey(reference.Key)
	}
	addKey(r.request.Walk.GetStartKey())
	addKey(r.request.Documents.GetOwner().GetKey())

	var p part
	if len(keys) > 0 {
		p.promises = []Promise{Entities}
	}
	if len(response.Keys) != len(keys) {
		c.addViolation(Entities, "%s has %d keys, expected %d", describeCall(r.call), len(response.Keys), len(keys))
	}
	for _, key := range keys {
		if found := state.findKey(key); found.writer != nil {
			resolved := &genpinv1.ResolvedKey{
				Name: key.Name, Value: key.Value, EntityId: found.event.GetPutKey().EntityId, WrittenGeneration: found.writer.generation,
			}
			p.expected = append(p.expected, item{resolved, found.writer})
		}
	}
	for _, resolved := range response.Keys {
		if resolved.EntityId != "" {
			p.actual = append(p.actual, item{message: resolved})
		}
	}
	return p
}
