package checker

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	defaultPageSize  = 1000
	skippedEventsKey = "skipped backfill events"
)

// checkContents replays the writes, and compares each response with the model at the response's generation.
func (c *checker) checkContents(applied []*write) {
	reads := slices.DeleteFunc(slices.Clone(c.reads), func(r *read) bool { return r.metadata == nil })
	slices.SortStableFunc(reads, func(a, b *read) int { return cmp.Compare(a.metadata.Generation, b.metadata.Generation) })
	// Each core replays all writes, and takes every n-th read, because the later ones search more documents.
	shares := make([][]*read, runtime.GOMAXPROCS(0))
	for index, r := range reads {
		shares[index%len(shares)] = append(shares[index%len(shares)], r)
	}
	var workers []*checker
	var running sync.WaitGroup
	for _, share := range shares {
		worker := &checker{Report: newReport(c.Seed), header: c.header, spans: c.spans}
		workers = append(workers, worker)
		running.Go(func() { worker.compareResponses(applied, share) })
	}
	running.Wait()
	skippedEventCount := 0
	for _, worker := range workers {
		// Each worker has counted from the first write.
		skippedEventCount = max(skippedEventCount, worker.Coverage[skippedEventsKey])
		c.mergeReport(worker.Report)
	}
	c.Coverage[skippedEventsKey] = skippedEventCount
}

func (c *checker) compareResponses(applied []*write, reads []*read) {
	state := newModel(c.header.Metric)
	for _, r := range reads {
		for len(applied) > 0 && applied[0].generation <= r.metadata.Generation {
			state.applyWrite(applied[0])
			applied = applied[1:]
		}
		c.compareResponse(state, r)
	}
	c.Coverage[skippedEventsKey] = state.skippedEventCount
}

// part is the keys, the features, the walk or the documents of one response.
type part struct {
	expected, actual []item
	// promises are those that a difference violates, beside Snapshot.
	promises []Promise
}

func (c *checker) compareResponse(state *model, r *read) {
	response := decodeMessage(c, r.call.Response, &genpinv1.GetContextResponse{})
	c.spans.normalizeResponse(response)
	walk := state.readWalk(r.request.Walk)
	parts := []part{
		c.buildKeyPart(state, r, response), buildFeaturePart(state, walk, r, response),
		c.buildWalkPart(walk, r, response.Walk), c.buildDocumentPart(state, walk, r, response),
	}
	c.countCheck(Snapshot)
	if r.call.Node == history.PythonClient {
		c.Coverage["reads through the Python client"]++
		clearWrittenGenerations(parts)
	}
	for _, p := range parts {
		for _, promise := range p.promises {
			c.countCheck(promise)
		}
		index := 0
		for index < min(len(p.expected), len(p.actual)) && proto.Equal(p.expected[index].message, p.actual[index].message) {
			index++
		}
		if index == max(len(p.expected), len(p.actual)) {
			continue
		}
		description := fmt.Sprintf("%s at generation %d: item %d is %s, expected %s, for request {%v}",
			describeCall(r.call), response.Generation, index, describeItem(p.actual, index), describeItem(p.expected, index), r.request)
		promises := append(p.promises, Snapshot)
		if isTorn(parts) {
			promises = append(promises, Atomicity)
		}
		for _, promise := range promises {
			c.addViolation(promise, "%s", description)
		}
	}
}

// clearWrittenGenerations changes the expected items. Their markers still identify their versions.
func clearWrittenGenerations(parts []part) {
	for _, p := range parts {
		for _, expected := range p.expected {
			message := expected.message.ProtoReflect()
			fields := message.Descriptor().Fields()
			message.Clear(cmp.Or(fields.ByName("written_generation"), fields.ByName("edge_written_generation")))
		}
	}
}

func buildFeaturePart(state *model, walk []visit, r *read, response *genpinv1.GetContextResponse) part {
	p := part{expected: state.readFeatures(r.request.Features, walk)}
	if len(r.request.Features.GetEntities()) > 0 {
		p.promises = []Promise{Entities}
	}
	for _, group := range response.Features {
		if r.request.Features.GetPacked() && len(group.PackedRow) > 0 {
			// Its version is compared, not its encoding.
			group.PackedRow, group.HistoryId, group.Term, group.SchemaGeneration = nil, 0, 0, 0
		}
		p.actual = append(p.actual, item{message: group})
	}
	return p
}

func (c *checker) buildWalkPart(walk []visit, r *read, actual *genpinv1.Walk) part {
	var p part
	if r.request.Walk.GetPageToken() != "" {
		p.promises = []Promise{Pages}
	}
	if len(r.request.Walk.GetFilters()) > 0 {
		p.promises = append(p.promises, Predicates)
	}
	if r.request.Walk.GetStartKey() != nil {
		p.promises = append(p.promises, Entities)
	}
	if len(walk) > 0 {
		remaining := walk[min(1+r.firstStepIndex, len(walk)):]
		page := remaining[:min(len(remaining), int(cmp.Or(r.request.Walk.PageSize, defaultPageSize)))]
		p.expected = convertVisits(slices.Concat(walk[:1], page))
		if len(page) < len(remaining) && actual.GetNextPageToken() == "" {
			c.addViolation(Pages, "%s omitted %d steps without a next_page_token", describeCall(r.call), len(remaining)-len(page))
		}
	}
	if actual.GetStart() != nil {
		p.actual = []item{{message: actual.Start}}
	}
	for _, step := range actual.GetSteps() {
		if slices.Contains(r.request.Walk.GetReverseHops(), step.Hop) {
			c.Coverage["steps of reverse hops"]++
		}
		p.actual = append(p.actual, item{message: step}, item{message: step.Target})
		step.Target = nil
	}
	return p
}

func (c *checker) buildDocumentPart(state *model, walk []visit, r *read, response *genpinv1.GetContextResponse) part {
	var p part
	for _, document := range response.Documents {
		p.actual = append(p.actual, item{message: document})
	}
	query := r.request.Documents
	if query == nil {
		return p
	}
	if query.Owner != nil {
		query = proto.CloneOf(query)
		query.OwnerId = cmp.Or(state.listEntityIDs([]*genpinv1.EntityReference{query.Owner}, walk)...)
	}
	if query.OwnerId != "" || slices.ContainsFunc(response.Documents, isOwnDocument) {
		p.promises = append(p.promises, OwnDocuments)
	}
	if len(query.Ids) > 0 {
		c.Coverage["fetches of documents"]++
		p.expected = state.fetchDocuments(query)
		return p
	}
	p.promises = append(p.promises, ExactSearch)
	if query.VectorName != "" {
		p.promises = append(p.promises, Vectors)
	}
	if slices.ContainsFunc(query.Filters, func(filter *genpinv1.LabelFilter) bool { return filter.FromWalk != nil }) {
		p.promises = append(p.promises, WalkFilters)
	}
	if query.Predicate != nil {
		p.promises = append(p.promises, Predicates)
	}
	result := state.searchDocuments(query, walk)
	p.expected = result.items
	if result.isTied {
		c.Coverage["searches with a tie at rank k"]++
	}
	if response.MissingVectorCount != result.missingVectorCount {
		c.addViolation(Vectors, "%s at generation %d: missing_vector_count is %d, expected %d, for request {%v}",
			describeCall(r.call), response.Generation, response.MissingVectorCount, result.missingVectorCount, r.request)
	}
	return p
}

// isTorn reports whether a response has one item of a write and lacks another.
func isTorn(parts []part) bool {
	presence := map[*write]bool{}
	for _, p := range parts {
		for _, expected := range p.expected {
			isPresent := slices.ContainsFunc(p.actual, func(actual item) bool { return proto.Equal(actual.message, expected.message) })
			if wasPresent, isKnown := presence[expected.writer]; isKnown && wasPresent != isPresent {
				return true
			}
			presence[expected.writer] = isPresent
		}
	}
	return false
}

func describeItem(items []item, index int) string {
	if index >= len(items) {
		return "absent"
	}
	return fmt.Sprintf("{%v}", items[index].message)
}
