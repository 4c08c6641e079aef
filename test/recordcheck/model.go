package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// transaction is one stamp's events. A rollback can apply it once in each of several branches.
type transaction struct {
	stamp       string
	events      []*genpinv1.Event
	generations map[uint64]bool
	// receiptGeneration is 0 without a receipt.
	receiptGeneration uint64
}

func (t *transaction) isOfSource() bool {
	return strings.HasPrefix(t.stamp, featureSource+"/") || strings.HasPrefix(t.stamp, edgeSource+"/")
}

type itemKey struct{ kind, id, name string }

type version struct {
	generation uint64
	stamp      string
	event      *genpinv1.Event
}

// model answers a request at any generation of any branch.
type model struct {
	ancestry
	// versions ascend by generation.
	versions map[itemKey][]version
	// documentVersions has the versions of each document, so that a search needs no lookups.
	documentVersions [][]version
	// groupNames holds the groups that were ever written for each entity.
	groupNames map[string]map[string]bool
	// additions and drops hold the generations of the schema changes, by the name of their group and column.
	additions, drops map[string]map[uint64]bool
}

func addToSet[K, V comparable](sets map[K]map[V]bool, key K, value V) {
	if sets[key] == nil {
		sets[key] = map[V]bool{}
	}
	sets[key][value] = true
}

func getStamp(values *structpb.Struct) string { return values.GetFields()["stamp"].GetStringValue() }

func parseStampTime(stamp string) time.Duration {
	_, text, _ := strings.Cut(stamp, "/")
	nanoseconds, _ := strconv.ParseInt(text, 10, 64) // An absent item has the time 0.
	return time.Duration(nanoseconds)
}

func getItemKey(event *genpinv1.Event) itemKey {
	item := event.GetMarkInvalid().GetItem()
	switch {
	case event.GetPutFeatures() != nil || item.GetGroup() != "":
		put := event.GetPutFeatures()
		return itemKey{"row", cmp.Or(put.GetEntityId(), item.GetId()), cmp.Or(put.GetGroup(), item.GetGroup())}
	case event.GetPutEdge() != nil || item.GetEdgeType() != "":
		put := event.GetPutEdge()
		return itemKey{"edge", cmp.Or(put.GetSourceId(), item.GetId()), cmp.Or(put.GetType(), item.GetEdgeType())}
	case event.GetPutNode() != nil || item.GetNodeType() != "":
		return itemKey{"node", cmp.Or(event.GetPutNode().GetId(), item.GetId()), ""}
	}
	id := cmp.Or(event.GetPutDocument().GetId(), event.GetRetractDocument().GetId(), item.GetId())
	return itemKey{"document", id, ""}
}

func (m *model) addTransactions(transactions map[string]*transaction) {
	for _, t := range transactions {
		for _, event := range t.events {
			key := getItemKey(event)
			if key.kind == "row" {
				addToSet(m.groupNames, key.id, key.name)
			}
			for generation := range t.generations {
				m.versions[key] = append(m.versions[key], version{generation, t.stamp, event})
			}
		}
	}
	for key, versions := range m.versions {
		if key.kind == "document" {
			m.documentVersions = append(m.documentVersions, versions)
		}
		slices.SortFunc(versions, func(a, b version) int {
			return cmp.Or(
				cmp.Compare(a.generation, b.generation),
				cmp.Compare(parseStampTime(a.stamp), parseStampTime(b.stamp)),
			)
		})
	}
}

// getVersion returns the zero version for an item that generation lacks.
func (m *model) getVersion(key itemKey, generation uint64) version {
	return m.findVersion(m.versions[key], generation)
}

func (m *model) findVersion(versions []version, generation uint64) version {
	count := sort.Search(len(versions), func(index int) bool { return versions[index].generation > generation })
	for _, candidate := range slices.Backward(versions[:count]) {
		if m.contains(generation, candidate.generation) {
			return candidate
		}
	}
	return version{}
}

func (m *model) containsAny(generation uint64, ancestors map[uint64]bool) bool {
	for ancestor := range ancestors {
		if m.contains(generation, ancestor) {
			return true
		}
	}
	return false
}

// isInSchema reports whether the schema of generation has the group or column name.
func (m *model) isInSchema(name string, generation uint64) bool {
	return !strings.HasPrefix(name, addedPrefix) ||
		m.containsAny(generation, m.additions[name]) && !m.containsAny(generation, m.drops[name])
}

// answer is the outcome of a read.
type answer struct {
	items []string
	// markStamps has the stamps of the marks that the read needs.
	markStamps      []string
	hasUnknownGroup bool
}

func formatItem(key itemKey, generation uint64, values *structpb.Struct, isVisible func(column string) bool) string {
	var text strings.Builder
	fmt.Fprint(&text, key, "@", generation)
	for _, name := range slices.Sorted(maps.Keys(values.GetFields())) {
		if isVisible == nil || isVisible(name) {
			fmt.Fprint(&text, " ", name, "=", values.Fields[name].GetStringValue())
		}
	}
	return text.String()
}

// addItem adds an item, or its mark, and reports whether the item exists.
func (m *model) addItem(a *answer, key itemKey, generation uint64) bool {
	found := m.getVersion(key, generation)
	switch {
	case found.event.GetMarkInvalid() != nil:
		a.markStamps = append(a.markStamps, found.stamp)
	case found.event != nil:
		values := cmp.Or(found.event.GetPutFeatures().GetValues(), buildValues(found.stamp))
		isVisible := func(column string) bool { return m.isInSchema(column, generation) }
		a.items = append(a.items, formatItem(key, found.generation, values, isVisible))
	}
	return found.event != nil
}

func (m *model) computeAnswer(request *genpinv1.GetContextRequest, generation uint64) (a answer) {
	query := request.Features
	for _, name := range query.GetGroups() {
		a.hasUnknownGroup = a.hasUnknownGroup || !m.isInSchema(name, generation)
	}
	for _, name := range slices.Sorted(maps.Keys(m.groupNames[query.GetEntityId()])) {
		if (len(query.Groups) == 0 || slices.Contains(query.Groups, name)) && m.isInSchema(name, generation) {
			m.addItem(&a, itemKey{"row", query.EntityId, name}, generation)
		}
	}
	// An owner's transaction writes both of its nodes.
	if walk := request.Walk; m.addItem(&a, itemKey{"node", walk.GetStartNodeId(), ""}, generation) &&
		len(walk.EdgeTypes) > 0 {
		if m.addItem(&a, itemKey{"edge", walk.StartNodeId, walk.EdgeTypes[0]}, generation) {
			m.addItem(&a, itemKey{"node", formatTarget(walk.StartNodeId), ""}, generation)
		}
	}
	markCount := 0
	if len(request.Documents.GetFilters()) > 0 && request.Documents.K != searchResultCount {
		key := itemKey{"document", request.Documents.Filters[0].Values[0], ""}
		if len(m.getVersion(key, generation).event.GetPutDocument().GetVector()) > 0 {
			m.addItem(&a, key, generation)
		}
		for index := range ownerCount {
			if m.getVersion(itemKey{"document", formatOwner(index), ""}, generation).event.GetMarkInvalid() != nil {
				markCount++
			}
		}
	}
	a.items = append(a.items, fmt.Sprint(markCount, " invalid documents"))
	return a
}

// visitItems calls visit for each item of a response, in the order of computeAnswer.
func visitItems(request *genpinv1.GetContextRequest, response *genpinv1.GetContextResponse,
	visit func(key itemKey, generation uint64, values *structpb.Struct),
) {
	for _, group := range response.GetFeatures() {
		visit(itemKey{"row", request.Features.EntityId, group.Name}, group.WrittenGeneration, group.Values)
	}
	if start := response.GetWalk().GetStart(); start != nil {
		visit(itemKey{"node", start.Id, ""}, start.WrittenGeneration, start.Properties)
	}
	for _, step := range response.GetWalk().GetSteps() {
		visit(
			itemKey{"edge", step.SourceId, request.Walk.EdgeTypes[0]},
			step.EdgeWrittenGeneration,
			step.EdgeProperties,
		)
		visit(itemKey{"node", step.Target.Id, ""}, step.Target.WrittenGeneration, step.Target.Properties)
	}
	for _, document := range response.GetDocuments() {
		visit(itemKey{"document", document.Id, ""}, document.WrittenGeneration, buildValues(document.Text))
	}
}
