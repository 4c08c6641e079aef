package simulation_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/token"
)

// fullScale is the scale at which a costlyRead reaches its limit. At 1 it has a tenth of that size.
const fullScale = 10

// costlyRead is the costliest legal request for some limits of docs/limits.md.
type costlyRead struct {
	// schema extends that of the ordinary read, if it is set.
	schema *genpinv1.Schema
	// listEvents returns one of the fullScale parts of the data. A request at a scale follows that many parts.
	listEvents   func(part int) []*genpinv1.Event
	buildRequest func(scale int, sessionToken string) *genpinv1.GetContextRequest
	// expectedReason is that of the request at fullScale.
	expectedReason apierror.Reason
	// maxAllocatedMiB bounds what the cluster and the client allocate for one request at fullScale, garbage included.
	maxAllocatedMiB int
}

// buildList returns the results of build for the count numbers from first on.
func buildList[T any](first, count int, build func(number int) T) []T {
	list := make([]T, count)
	for index := range list {
		list[index] = build(first + index)
	}
	return list
}

func formatName(number int) string { return strconv.FormatInt(int64(number), 36) }

func formatDate(number int) string { return fmt.Sprintf("%d-01-%02d", 1000+number/28, 1+number%28) }

func newListProperty(name string, texts []string) *structpb.Struct {
	list := &structpb.ListValue{Values: buildList(0, len(texts), func(index int) *structpb.Value { return structpb.NewStringValue(texts[index]) })}
	return &structpb.Struct{Fields: map[string]*structpb.Value{name: structpb.NewListValue(list)}}
}

func newNodeEvent(id string, properties *structpb.Struct) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "t", Properties: properties}}}
}

func newEdgeEvent(sourceID, targetID string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: sourceID, Type: "e", TargetId: targetID}}}
}

func newDocumentEvent(document *genpinv1.PutDocument) *genpinv1.Event {
	if document.Properties != nil {
		return &genpinv1.Event{Change: &genpinv1.Event_PutDocumentWithProperties{PutDocumentWithProperties: document}}
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: document}}
}

// listChildren returns a node "root" with count further children that each have properties.
func listChildren(part, count int, properties *structpb.Struct) []*genpinv1.Event {
	events := []*genpinv1.Event{newNodeEvent("root", nil)}
	for _, id := range buildList(part*count, count, formatName) {
		events = append(events, newNodeEvent("child-"+id, properties), newEdgeEvent("root", "child-"+id))
	}
	return events
}

// listHubGraph returns a graph in which count further children of "root" lead to "hub", which has leafCount edges.
func listHubGraph(part, count, leafCount int, hasLeaves bool) []*genpinv1.Event {
	events := append(listChildren(part, count, nil), newNodeEvent("hub", nil))
	for _, id := range buildList(part*count, count, formatName) {
		events = append(events, newEdgeEvent("child-"+id, "hub"))
	}
	for _, id := range buildList(0, leafCount, formatName) {
		events = append(events, newEdgeEvent("hub", "leaf-"+id))
		if hasLeaves {
			events = append(events, newNodeEvent("leaf-"+id, newListProperty("model", []string{id})))
		}
	}
	return events
}

func newWalk(hopCount int, filters ...*genpinv1.HopFilter) *genpinv1.WalkQuery {
	return &genpinv1.WalkQuery{StartNodeId: "root", EdgeTypes: slices.Repeat([]string{"e"}, hopCount), PageSize: limits.MaxPageSize, Filters: filters}
}

// newDeepPredicate returns the most comparisons at the greatest depth. They have all types, and no date satisfies them.
func newDeepPredicate(property string, valueCount int) *genpinv1.Predicate {
	types := []genpinv1.ValueType{genpinv1.ValueType_VALUE_TYPE_TIME, genpinv1.ValueType_VALUE_TYPE_NUMBER, genpinv1.ValueType_VALUE_TYPE_TEXT}
	root := &genpinv1.Predicate{AnyOf: buildList(0, limits.MaxComparisons, func(index int) *genpinv1.Predicate {
		comparison := &genpinv1.Predicate{Property: property, Operator: genpinv1.Operator_OPERATOR_EQUAL, Type: types[index%len(types)]}
		count := valueCount / limits.MaxComparisons
		comparison.Values = buildList(index*count, count, func(number int) string {
			if comparison.Type == genpinv1.ValueType_VALUE_TYPE_TIME {
				return formatDate(150_000 + number)
			}
			return strconv.Itoa(number)
		})
		return comparison
	})}
	for range limits.MaxPredicateDepth - 2 {
		root = &genpinv1.Predicate{AllOf: []*genpinv1.Predicate{root}}
	}
	return root
}

// newFeatureRead reads a tenth of the most entities for each unit of scale. Each has value in every column.
func newFeatureRead(columnCount, nameBytes int, value *structpb.Value, maxAllocatedMiB int, expectedReason apierror.Reason) costlyRead {
	const entityCount = limits.MaxEntities / fullScale
	group := &genpinv1.FeatureGroupSchema{Name: "wide"}
	values := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for number := range columnCount {
		name := fmt.Sprintf("c%0*d", nameBytes-1, number)
		group.Columns = append(group.Columns, &genpinv1.Column{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_STRING})
		values.Fields[name] = value
	}
	return costlyRead{
		schema: &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}},
		listEvents: func(part int) []*genpinv1.Event {
			return buildList(part*entityCount, entityCount, func(number int) *genpinv1.Event {
				return &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: formatName(number), Group: "wide", Values: values}}}
			})
		},
		buildRequest: func(scale int, _ string) *genpinv1.GetContextRequest {
			entities := buildList(0, scale*entityCount, func(number int) *genpinv1.EntityReference { return &genpinv1.EntityReference{Id: formatName(number)} })
			return &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{Entities: entities}}
		},
		maxAllocatedMiB: maxAllocatedMiB, expectedReason: expectedReason,
	}
}

// newWalkRead takes the query of the walk, and that of a search, which may be nil.
func newWalkRead(maxAllocatedMiB int, listEvents func(part int) []*genpinv1.Event, walk *genpinv1.WalkQuery, search *genpinv1.DocumentQuery) costlyRead {
	return costlyRead{
		listEvents: listEvents, maxAllocatedMiB: maxAllocatedMiB,
		buildRequest: func(int, string) *genpinv1.GetContextRequest {
			return &genpinv1.GetContextRequest{Walk: walk, Documents: search}
		},
	}
}

// newDocumentRead has documentCount copies of content at fullScale, which are shared unless the query has an owner.
func newDocumentRead(maxAllocatedMiB, documentCount int, content *genpinv1.PutDocument, buildQuery func(scale int) *genpinv1.DocumentQuery) costlyRead {
	return costlyRead{
		listEvents: func(part int) []*genpinv1.Event {
			ownerID := buildQuery(1).OwnerId
			return buildList(part*documentCount/fullScale, documentCount/fullScale, func(number int) *genpinv1.Event {
				document := &genpinv1.PutDocument{
					Id: formatName(number), Vector: []float32{1, float32(number)}, Text: content.Text, Labels: content.Labels, Properties: content.Properties,
				}
				if ownerID == "" {
					return newDocumentEvent(document)
				}
				return &genpinv1.Event{Change: &genpinv1.Event_PutOwnDocument{PutOwnDocument: &genpinv1.PutOwnDocument{OwnerId: ownerID, Document: document}}}
			})
		},
		buildRequest: func(scale int, _ string) *genpinv1.GetContextRequest {
			return &genpinv1.GetContextRequest{Documents: buildQuery(scale)}
		},
		maxAllocatedMiB: maxAllocatedMiB,
	}
}

var costlyReads = map[string]func() costlyRead{
	"named-features": func() costlyRead { return newFeatureRead(5000, 100, structpb.NewNullValue(), 1200, "") },
	"oversized-response": func() costlyRead {
		return newFeatureRead(7000, limits.MaxNameBytes, structpb.NewNullValue(), 400, apierror.LimitExceeded)
	},
	"large-feature-rows": func() costlyRead {
		return newFeatureRead(1, 2, structpb.NewStringValue(strings.Repeat("x", 640<<10)), 2500, "")
	},
	"session-token": func() costlyRead {
		return costlyRead{
			listEvents: func(int) []*genpinv1.Event { return []*genpinv1.Event{newNodeEvent("root", nil)} },
			buildRequest: func(scale int, sessionToken string) *genpinv1.GetContextRequest {
				parts := slices.Repeat([]string{sessionToken}, scale*limits.MaxSessionTokenParts/fullScale)
				return &genpinv1.GetContextRequest{Walk: newWalk(0), SessionToken: strings.Join(parts, token.SessionSeparator)}
			},
			maxAllocatedMiB: 50,
		}
	},
	"largest-page": func() costlyRead {
		// The hub leads back to the root, so each path has the most hops.
		costly := newWalkRead(400, func(part int) []*genpinv1.Event {
			properties := newListProperty("text", []string{strings.Repeat("x", 1600)})
			return append(listHubGraph(part, 2, 0, false), newEdgeEvent("hub", "root"), newNodeEvent("hub", properties), newNodeEvent("root", properties))
		}, nil, nil)
		costly.buildRequest = func(scale int, _ string) *genpinv1.GetContextRequest {
			walk := newWalk(limits.MaxWalkHops)
			walk.PageSize = uint32(scale * limits.MaxPageSize / fullScale)
			return &genpinv1.GetContextRequest{Walk: walk}
		}
		return costly
	},
	"hidden-edges": func() costlyRead {
		return newWalkRead(100, func(part int) []*genpinv1.Event {
			return listHubGraph(part, 10, limits.MaxHiddenEdgesPerPage/100, false)
		}, newWalk(3), nil)
	},
	"filter-walk-steps": func() costlyRead {
		walk := newWalk(3)
		walk.PageSize = 1
		filters := []*genpinv1.LabelFilter{{Name: "model", FromWalk: &genpinv1.WalkProperty{Hop: 3, Property: "model"}}}
		listEvents := func(part int) []*genpinv1.Event { return listHubGraph(part, 50, limits.MaxFilterWalkSteps/500-2, true) }
		return newWalkRead(200, listEvents, walk, &genpinv1.DocumentQuery{Vector: []float32{1, 0}, Filters: filters})
	},
	"walk-predicate-on-lists": func() costlyRead {
		properties := newListProperty("dates", buildList(0, 140_000, formatDate))
		filter := &genpinv1.HopFilter{Hop: 1, Node: newDeepPredicate("dates", limits.MaxComparisons)}
		return newWalkRead(300, func(part int) []*genpinv1.Event { return listChildren(part, 1, properties) }, newWalk(1, filter), nil)
	},
	"walk-predicate-values": func() costlyRead {
		costly := newWalkRead(100, func(part int) []*genpinv1.Event {
			return listChildren(part, 1000, newListProperty("dates", []string{formatDate(0)}))
		}, nil, nil)
		costly.buildRequest = func(scale int, _ string) *genpinv1.GetContextRequest {
			return &genpinv1.GetContextRequest{Walk: newWalk(1, &genpinv1.HopFilter{Hop: 1, Node: newDeepPredicate("dates", scale*limits.MaxPredicateValues/fullScale)})}
		}
		return costly
	},
	"filters-from-lists": func() costlyRead {
		const valueCount = limits.MaxFilterValues / fullScale
		filters := buildList(0, 16, func(number int) *genpinv1.LabelFilter {
			return &genpinv1.LabelFilter{Name: formatName(number), FromWalk: &genpinv1.WalkProperty{Hop: 1, Property: "names"}}
		})
		listEvents := func(part int) []*genpinv1.Event {
			return listChildren(part, 3, newListProperty("names", buildList(part*valueCount, valueCount, formatName)))
		}
		return newWalkRead(1400, listEvents, newWalk(1), &genpinv1.DocumentQuery{Vector: []float32{1, 0}, Text: "reset", Filters: filters})
	},
	"filter-values": func() costlyRead {
		labels := buildList(0, limits.MaxLabelsPerDocument, func(number int) string { return formatName(number%limits.MaxFilters) + "=" + formatName(number) })
		return newDocumentRead(1200, 500, &genpinv1.PutDocument{Text: "reset", Labels: labels}, func(scale int) *genpinv1.DocumentQuery {
			filters := buildList(0, limits.MaxFilters, func(number int) *genpinv1.LabelFilter {
				return &genpinv1.LabelFilter{Name: formatName(number), Values: buildList(0, scale*2500, formatName)}
			})
			return &genpinv1.DocumentQuery{Vector: []float32{1, 0}, Text: "reset", Filters: filters}
		})
	},
	"largest-k": func() costlyRead {
		return newDocumentRead(1600, limits.MaxK, &genpinv1.PutDocument{Text: strings.Repeat(" ", 64_000)}, func(scale int) *genpinv1.DocumentQuery {
			return &genpinv1.DocumentQuery{Vector: []float32{1, 0}, K: uint32(scale * limits.MaxK / fullScale), Exact: true}
		})
	},
	"fetched-documents": func() costlyRead {
		return newDocumentRead(1600, limits.MaxFetchedDocuments, &genpinv1.PutDocument{Text: strings.Repeat(" ", 64_000)}, func(scale int) *genpinv1.DocumentQuery {
			return &genpinv1.DocumentQuery{Ids: buildList(0, scale*limits.MaxFetchedDocuments/fullScale, formatName)}
		})
	},
	"most-terms": func() costlyRead {
		text := strings.Join(buildList(0, limits.MaxQueryTerms, formatName), " ")
		return newDocumentRead(100, 10_000, &genpinv1.PutDocument{Text: text}, func(int) *genpinv1.DocumentQuery {
			return &genpinv1.DocumentQuery{Text: strings.Repeat(text+" ", limits.MaxQueryTextBytes/(len(text)+1))}
		})
	},
	"search-predicate-on-lists": func() costlyRead {
		properties := newListProperty("dates", buildList(0, limits.MaxDocumentPropertyValues-1, formatDate))
		return newDocumentRead(100, 1000, &genpinv1.PutDocument{Text: "reset", Properties: properties}, func(int) *genpinv1.DocumentQuery {
			return &genpinv1.DocumentQuery{Vector: []float32{1, 0}, Text: "reset", Predicate: newDeepPredicate("dates", 10*limits.MaxComparisons)}
		})
	},
	"own-documents": func() costlyRead {
		return newDocumentRead(1000, 8000, &genpinv1.PutDocument{Text: strings.Repeat("сменить тариф ", 160)}, func(int) *genpinv1.DocumentQuery {
			return &genpinv1.DocumentQuery{OwnerId: "owner", Vector: []float32{1, 0}, Text: "тариф"}
		})
	},
	"own-documents-with-lists": func() costlyRead {
		properties := newListProperty("dates", buildList(0, limits.MaxDocumentPropertyValues-1, formatDate))
		return newDocumentRead(300, 500, &genpinv1.PutDocument{Text: "reset", Properties: properties}, func(int) *genpinv1.DocumentQuery {
			return &genpinv1.DocumentQuery{OwnerId: "owner", Vector: []float32{1, 0}, Predicate: newDeepPredicate("dates", limits.MaxComparisons)}
		})
	},
}
