package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
)

const (
	openGeneration = 10
	leaseTTL       = time.Minute
)

type storedEvent struct {
	*genpinv1.Event
	generation uint64
}

// snapshot is a naive server's state at one generation. It knows only the events, not keys or stamps.
// Its keys are "features id group", "node id", "edge source target", "document id", "own owner id",
// "key value" and "vector id".
type snapshot map[string]storedEvent

func (s snapshot) apply(events []*genpinv1.Event, generation uint64) {
	for _, event := range events {
		stored := storedEvent{event, generation}
		switch change := event.Change.(type) {
		case *genpinv1.Event_PutFeatures:
			s["features "+change.PutFeatures.EntityId+" "+change.PutFeatures.Group] = stored
		case *genpinv1.Event_DeleteFeatures:
			delete(s, "features "+change.DeleteFeatures.EntityId+" "+change.DeleteFeatures.Group)
		case *genpinv1.Event_PutNode:
			s["node "+change.PutNode.Id] = stored
		case *genpinv1.Event_DeleteNode:
			delete(s, "node "+change.DeleteNode.Id)
		case *genpinv1.Event_PutEdge:
			s["edge "+change.PutEdge.SourceId+" "+change.PutEdge.TargetId] = stored
		case *genpinv1.Event_DeleteEdge:
			delete(s, "edge "+change.DeleteEdge.SourceId+" "+change.DeleteEdge.TargetId)
		case *genpinv1.Event_PutDocument:
			s["document "+change.PutDocument.Id] = stored
		case *genpinv1.Event_RetractDocument:
			delete(s, "document "+change.RetractDocument.Id)
		case *genpinv1.Event_PutOwnDocument:
			s["own "+change.PutOwnDocument.OwnerId+" "+change.PutOwnDocument.Document.Id] = stored
		case *genpinv1.Event_RetractOwnDocument:
			delete(s, "own "+change.RetractOwnDocument.OwnerId+" "+change.RetractOwnDocument.Id)
		case *genpinv1.Event_PutKey:
			s["key "+change.PutKey.Value] = stored
		case *genpinv1.Event_PutVector:
			s["vector "+change.PutVector.Id] = stored
		}
	}
}

func (s snapshot) scan(prefix string) (found []storedEvent) {
	var keys []string
	for key := range s {
		if len(key) >= len(prefix) && key[:len(prefix)] == prefix {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		found = append(found, s[key])
	}
	return found
}

func (s snapshot) getNode(id string) *genpinv1.Node {
	stored, exists := s["node "+id]
	if !exists {
		return nil
	}
	return &genpinv1.Node{Id: id, WrittenGeneration: stored.generation, Type: stored.GetPutNode().Type, Properties: stored.GetPutNode().Properties}
}

func (s snapshot) listSteps(id string, hop uint32, filters []*genpinv1.HopFilter) (steps []*genpinv1.WalkStep) {
	for _, edge := range s.scan("edge " + id + " ") {
		target := s.getNode(edge.GetPutEdge().TargetId)
		if target != nil && predicatetest.MatchStep(filters, int(hop), edge.GetPutEdge().Properties, target.Properties) {
			steps = append(steps, &genpinv1.WalkStep{Hop: hop, SourceId: id, EdgeProperties: edge.GetPutEdge().Properties, EdgeWrittenGeneration: edge.generation, Target: target})
			if hop == 1 {
				steps = append(steps, s.listSteps(target.Id, 2, filters)...)
			}
		}
	}
	return steps
}

// search returns every matching document in order.
func (s snapshot) search(query *genpinv1.DocumentQuery, steps []*genpinv1.WalkStep) (documents []*genpinv1.Document) {
	walkNodes := map[uint32][]*structpb.Struct{}
	for _, step := range steps {
		walkNodes[step.Hop] = append(walkNodes[step.Hop], step.Target.Properties)
	}
	for _, stored := range slices.Concat(s.scan("document "), s.scan("own "+query.OwnerId+" ")) {
		put := cmp.Or(stored.GetPutDocument(), stored.GetPutOwnDocument().GetDocument())
		vector := put.Vector
		if query.VectorName != "" {
			vector = s["vector "+put.Id].GetPutVector().Vector
		}
		isMatch := len(query.Filters) == 0 || slices.ContainsFunc(steps, func(step *genpinv1.WalkStep) bool {
			return slices.Contains(put.Labels, "model="+step.Target.Properties.Fields["model"].GetStringValue())
		})
		var dot, queryNorm, documentNorm float64
		for i := range vector {
			a, b := float64(query.Vector[i]), float64(vector[i])
			dot, queryNorm, documentNorm = dot+a*b, queryNorm+a*a, documentNorm+b*b
		}
		document := &genpinv1.Document{Id: put.Id, WrittenGeneration: stored.generation, Score: float32(dot / math.Sqrt(queryNorm*documentNorm)), Labels: put.Labels}
		document.Properties = put.Properties
		document.OwnerId = stored.GetPutOwnDocument().GetOwnerId()
		if !query.OmitText {
			document.Text = put.Text
		}
		item := predicatetest.Item{Properties: put.Properties, Labels: put.Labels, WalkNodes: walkNodes}
		if isMatch && predicatetest.Match(query.Predicate, item) {
			documents = append(documents, document)
		}
	}
	slices.SortStableFunc(documents, func(a, b *genpinv1.Document) int { return cmp.Compare(b.Score, a.Score) })
	return documents
}

// fixture is a correct cluster and its checker.
type fixture struct {
	*Checker
	t          testing.TB
	dataset    *source.Dataset
	now        time.Duration
	random     source.Random
	generation uint64
	snapshots  map[uint64]snapshot
}

func newFixture(t testing.TB, overrides ...string) *fixture {
	p, err := profile.Load("smoke", append([]string{"customer_count=20", "large_account_count=0", "document_count=200", "dimension=10", "topic_count=2"}, overrides...)...)
	require.NoError(t, err)
	f := &fixture{t: t, dataset: source.NewDataset(p, 1), generation: openGeneration}
	f.Checker = f.newChecker(0)
	var writes []source.Write
	for customer := range uint32(p.CustomerCount) {
		writes = f.dataset.AppendInitialCustomer(writes, customer)
	}
	for document := range uint32(p.DocumentCount) {
		writes = append(writes, source.Write{Key: source.NewKey(source.KindDocument, document, 0, 0)})
	}
	f.snapshots = map[uint64]snapshot{openGeneration: {}}
	f.snapshots[openGeneration].apply(f.dataset.BuildEvents(writes), openGeneration-1)
	return f
}

func (f *fixture) newChecker(peerCount int) *Checker {
	return New(f.dataset, Options{
		OpenGeneration: openGeneration, LeaseTTL: leaseTTL, VersionWindow: 2 * leaseTTL, SampleCount: 1000, PeerCount: peerCount,
		Now: func() time.Duration { return f.now },
	})
}

// cut starts the next generation with writes.
func (f *fixture) cut(writes []source.Write) {
	f.generation++
	f.snapshots[f.generation] = maps.Clone(f.snapshots[f.generation-1])
	f.snapshots[f.generation].apply(f.dataset.BuildEvents(writes), f.generation)
}

// submit records the next transaction of stream and returns its writes.
func (f *fixture) submit(stream int) []source.Write {
	return f.dataset.GenerateTransaction(nil, stream, f.RecordSubmission(stream))
}

func (f *fixture) getReceipt(stream int) Receipt {
	return Receipt{Stream: stream, Generation: f.generation, Partition: uint32(stream), Offset: f.generation}
}

// commit puts the next transaction of stream 0 into a generation of its own.
func (f *fixture) commit() []source.Write {
	writes := f.submit(0)
	f.cut(writes)
	f.RecordReceipt(f.getReceipt(0))
	return writes
}

// commitUntil commits transactions until one has a write that satisfies isSelected.
func (f *fixture) commitUntil(isSelected func(source.Write) bool) source.Write {
	for {
		writes := f.commit()
		if i := slices.IndexFunc(writes, isSelected); i >= 0 {
			return writes[i]
		}
	}
}

func (f *fixture) drawQuery(customer uint32) source.Query {
	query := f.dataset.DrawQuery(&f.random)
	query.Customer = customer
	return query
}

// answer returns the correct response, labelled with generation, from state.
func (f *fixture) answer(query source.Query, generation uint64, state snapshot) *genpinv1.GetContextResponse {
	request := f.dataset.BuildRequest(query)
	response := &genpinv1.GetContextResponse{Generation: generation, LeaseToken: "lease", LeaseDuration: durationpb.New(leaseTTL)}
	if request.Features != nil {
		for _, group := range state.scan("features " + request.Features.EntityId) {
			put := group.GetPutFeatures()
			response.Features = append(response.Features, &genpinv1.FeatureGroup{Name: put.Group, WrittenGeneration: group.generation, PackedRow: slices.Clone(put.PackedRow)})
		}
	}
	steps := state.listSteps(request.Walk.StartNodeId, 1, request.Walk.Filters)
	response.Walk = &genpinv1.Walk{Start: state.getNode(request.Walk.StartNodeId), Steps: steps[query.SkippedStepCount:]}
	if len(response.Walk.Steps) > source.PageSize {
		response.Walk.Steps, response.Walk.NextPageToken = response.Walk.Steps[:source.PageSize], "page"
	}
	if request.Documents != nil {
		documents := state.search(request.Documents, steps)
		response.Documents = documents[:min(len(documents), source.K)]
	}
	return response
}

func (f *fixture) answerAt(query source.Query, generation uint64) *genpinv1.GetContextResponse {
	return f.answer(query, generation, f.snapshots[generation])
}

func (f *fixture) record(read Read, response *genpinv1.GetContextResponse) Lease {
	f.RecordRequest(&read)
	_, lease := f.RecordAnswer(&read, f.encode(response))
	return lease
}

func (f *fixture) encode(response *genpinv1.GetContextResponse) []byte {
	encoded, err := response.MarshalVT()
	require.NoError(f.t, err)
	return encoded
}

// requireViolations checks that exactly the given promises were reported, and returns the report.
func (f *fixture) requireViolations(promises ...string) Report {
	f.t.Helper()
	report := f.TakeReport()
	require.ElementsMatch(f.t, promises, slices.Collect(maps.Keys(report.ViolationCounts)), "violations: %q", report.Violations)
	require.Zero(f.t, report.UncheckedCount)
	return report
}
