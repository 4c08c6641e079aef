package recorder

import (
	"maps"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
)

// isUpgraded reports, without waiting, whether every node knows predicates and the properties of documents.
func (r *Recorder) isUpgraded() bool {
	select {
	case <-r.Upgraded:
		return true
	default:
		return r.Upgraded == nil
	}
}

// addTestedProperties adds the properties that predicates test to a put of a node, an edge or a document.
func (c *client) addTestedProperties(event *genpinv1.Event) *genpinv1.Event {
	properties := predicatetest.DrawProperties(c.predicateRandom)
	switch change := event.Change.(type) {
	case *genpinv1.Event_PutNode:
		maps.Copy(change.PutNode.Properties.Fields, properties.Fields)
	case *genpinv1.Event_PutEdge:
		maps.Copy(change.PutEdge.Properties.Fields, properties.Fields)
	case *genpinv1.Event_PutDocument:
		if len(properties.Fields) > 0 && c.isUpgraded() {
			change.PutDocument.Properties = properties
		}
	}
	return event
}

// addPredicates gives a quarter of the requests predicates.
func (c *client) addPredicates(request *genpinv1.GetContextRequest) {
	if c.predicateRandom.IntN(4) > 0 || !c.isUpgraded() {
		return
	}
	generator := predicatetest.Generator{Random: c.predicateRandom, Label: "model"}
	if walk := request.Walk; walk != nil {
		walk.Filters = predicatetest.DrawHopFilters(c.predicateRandom, len(walk.EdgeTypes))
		generator.WalkDepth = len(walk.EdgeTypes) + 1
	}
	if request.Documents != nil {
		request.Documents.Predicate = generator.DrawPredicate()
	}
}
