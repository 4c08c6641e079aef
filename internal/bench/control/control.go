// Package control reads as an application without genpin's pinning would: every shard at its host's newest
// durable generation, straight through StoreService. Its answers show that the checker finds mixed state.
package control

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
)

const scanLimit = 10_000

// Reader reads from the store replicas of one cluster. It is safe for concurrent use.
type Reader struct {
	// replicas is by store, then shard.
	replicas map[cluster.StoreKind][][]*replica
}

// NewReader opens a call to every replica. The calls last until ctx ends.
func NewReader(ctx context.Context, config *cluster.Config, dialer *node.Dialer) (*Reader, error) {
	reader := &Reader{replicas: map[cluster.StoreKind][][]*replica{}}
	for _, kind := range cluster.StoreKinds {
		reader.replicas[kind] = make([][]*replica, config.GetStore(kind).ShardCount)
		for _, spec := range config.GetStore(kind).Replicas {
			connection, err := dialer.Dial(spec.Name)
			if err != nil {
				return nil, err
			}
			r := &replica{name: spec.Name, ended: make(chan struct{})}
			if r.stream, err = genpinv1.NewStoreServiceClient(connection).Read(ctx); err != nil {
				return nil, err
			}
			go r.receiveResponses()
			if _, err := r.readAt(ctx, &genpinv1.StoreReadRequest{}, 0); err != nil {
				return nil, err
			}
			for _, shard := range spec.Shards {
				reader.replicas[kind][shard] = append(reader.replicas[kind][shard], r)
			}
		}
	}
	return reader, nil
}

// read is one request in progress.
type read struct {
	reader         *Reader
	mutex          sync.Mutex
	oldest, newest uint64
}

// Read answers a request that source.BuildRequest built for all three stores, with the first page of the walk.
// The response's generation is the newest that any part was read at.
func (r *Reader) Read(ctx context.Context, request *genpinv1.GetContextRequest) (response *genpinv1.GetContextResponse, oldestGeneration uint64, err error) {
	state := &read{reader: r, oldest: math.MaxUint64}
	response = &genpinv1.GetContextResponse{}
	var group errgroup.Group
	group.Go(func() (err error) {
		response.Features, err = state.readFeatures(ctx, request.Features.EntityId)
		return err
	})
	readWalk := sync.OnceValues(func() (*genpinv1.Walk, error) { return state.readWalk(ctx, request.Walk) })
	group.Go(func() (err error) {
		var filters []*genpinv1.LabelSet
		for _, filter := range request.Documents.Filters {
			walk, err := readWalk()
			if err != nil {
				return err
			}
			filters = append(filters, buildLabelSet(filter, walk))
		}
		response.Documents, err = state.searchDocuments(ctx, request.Documents, filters)
		return err
	})
	response.Walk, err = readWalk()
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, 0, err
	}
	if len(response.Walk.Steps) > source.PageSize {
		response.Walk.Steps, response.Walk.NextPageToken = response.Walk.Steps[:source.PageSize], "unavailable"
	}
	response.Generation = state.newest
	return response, state.oldest, nil
}

// readShards sends each non-nil request to its shard, in parallel.
func (r *read) readShards(ctx context.Context, kind cluster.StoreKind, requests []*genpinv1.StoreReadRequest) ([]*genpinv1.StoreReadResponse, error) {
	responses := make([]*genpinv1.StoreReadResponse, len(requests))
	var group errgroup.Group
	for shard, request := range requests {
		if request == nil {
			continue
		}
		group.Go(func() error {
			replicas := r.reader.replicas[kind][shard]
			response, generation, err := replicas[rand.IntN(len(replicas))].readNewest(ctx, request)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			responses[shard], r.oldest, r.newest = response, min(r.oldest, generation), max(r.newest, generation)
			return err
		})
	}
	return responses, group.Wait()
}

// lookUpKeys returns the rows of each lookup.
func (r *read) lookUpKeys(ctx context.Context, kind cluster.StoreKind, lookups []*genpinv1.Lookup) ([][]*genpinv1.Row, error) {
	requests := make([]*genpinv1.StoreReadRequest, len(r.reader.replicas[kind]))
	for _, lookup := range lookups {
		shard := cluster.GetKeyBytesShard(lookup.Key, len(requests))
		requests[shard] = &genpinv1.StoreReadRequest{Lookups: append(requests[shard].GetLookups(), lookup)}
	}
	responses, err := r.readShards(ctx, kind, requests)
	if err != nil {
		return nil, err
	}
	rows := make([][]*genpinv1.Row, len(lookups))
	for i, lookup := range lookups {
		response := responses[cluster.GetKeyBytesShard(lookup.Key, len(requests))]
		result := response.Lookups[0]
		if result.Error != nil {
			return nil, apierror.FromProto(result.Error)
		}
		if result.HasMore {
			return nil, errors.New("a scan did not fit one response")
		}
		rows[i], response.Lookups = result.Rows, response.Lookups[1:]
	}
	return rows, nil
}

func (r *read) readFeatures(ctx context.Context, entityID string) (groups []*genpinv1.FeatureGroup, err error) {
	rows, err := r.lookUpKeys(ctx, cluster.StoreFeature, []*genpinv1.Lookup{{Key: []byte(entityID), ScanLimit: scanLimit}})
	if err != nil {
		return nil, err
	}
	for _, row := range rows[0] {
		groups = append(groups, &genpinv1.FeatureGroup{Name: string(row.Subkey), WrittenGeneration: row.WrittenGeneration, PackedRow: row.Value})
	}
	return groups, nil
}

func (r *read) readWalk(ctx context.Context, query *genpinv1.WalkQuery) (*genpinv1.Walk, error) {
	steps, err := r.completeSteps(ctx, []*genpinv1.WalkStep{{Target: &genpinv1.Node{Id: query.StartNodeId}}}, query.EdgeTypes)
	if err != nil || len(steps) == 0 {
		return &genpinv1.Walk{}, err
	}
	return &genpinv1.Walk{Start: steps[0].Target, Steps: steps[1:]}, nil
}

// completeSteps reads the targets of steps and their edges of edgeTypes[0]. It returns the steps whose
// target exists, each followed by its descendants.
func (r *read) completeSteps(ctx context.Context, steps []*genpinv1.WalkStep, edgeTypes []string) (completed []*genpinv1.WalkStep, err error) {
	lookups := make([]*genpinv1.Lookup, len(steps))
	for i, step := range steps {
		lookups[i] = &genpinv1.Lookup{Key: []byte(step.Target.Id), Subkeys: [][]byte{{}}}
		if len(edgeTypes) > 0 {
			lookups[i].ScanPrefix, lookups[i].ScanLimit = []byte(edgeTypes[0]+"\x00"), scanLimit
		}
	}
	rows, err := r.lookUpKeys(ctx, cluster.StoreGraph, lookups)
	if err != nil {
		return nil, err
	}
	var children []*genpinv1.WalkStep
	for i, step := range steps {
		if len(rows[i]) == 0 || len(rows[i][0].Subkey) > 0 {
			continue
		}
		if err := step.Target.UnmarshalVT(rows[i][0].Value); err != nil {
			return nil, err
		}
		step.Target.WrittenGeneration = rows[i][0].WrittenGeneration
		completed = append(completed, step)
		for _, edge := range rows[i][1:] {
			child := &genpinv1.WalkStep{
				Hop: step.Hop + 1, SourceId: step.Target.Id, EdgeProperties: &structpb.Struct{}, EdgeWrittenGeneration: edge.WrittenGeneration,
				Target: &genpinv1.Node{Id: string(edge.Subkey[len(lookups[i].ScanPrefix):])},
			}
			if err := proto.Unmarshal(edge.Value, child.EdgeProperties); err != nil {
				return nil, err
			}
			children = append(children, child)
		}
	}
	if len(children) == 0 {
		return completed, nil
	}
	descendants, err := r.completeSteps(ctx, children, edgeTypes[1:])
	var ordered []*genpinv1.WalkStep
	for _, step := range completed {
		ordered = append(ordered, step)
		for len(descendants) > 0 && (descendants[0].Hop > step.Hop+1 || descendants[0].SourceId == step.Target.Id) {
			ordered, descendants = append(ordered, descendants[0]), descendants[1:]
		}
	}
	return ordered, err
}

func buildLabelSet(filter *genpinv1.LabelFilter, walk *genpinv1.Walk) *genpinv1.LabelSet {
	var labels []string
	for _, step := range walk.Steps {
		if step.Hop == filter.FromWalk.Hop {
			labels = append(labels, filter.Name+"="+step.Target.Properties.GetFields()[filter.FromWalk.Property].GetStringValue())
		}
	}
	slices.Sort(labels)
	return &genpinv1.LabelSet{Labels: slices.Compact(labels)}
}

func (r *read) searchDocuments(ctx context.Context, query *genpinv1.DocumentQuery, filters []*genpinv1.LabelSet) (documents []*genpinv1.Document, err error) {
	requests := make([]*genpinv1.StoreReadRequest, len(r.reader.replicas[cluster.StoreDocument]))
	for shard := range requests {
		search := &genpinv1.SearchQuery{Vector: query.Vector, K: source.K, Filters: filters, IncludeValues: true, Shards: []uint32{uint32(shard)}}
		requests[shard] = &genpinv1.StoreReadRequest{Searches: []*genpinv1.SearchQuery{search}}
	}
	responses, err := r.readShards(ctx, cluster.StoreDocument, requests)
	if err != nil {
		return nil, err
	}
	for _, response := range responses {
		if failure := response.Searches[0].Error; failure != nil {
			return nil, apierror.FromProto(failure)
		}
		for _, hit := range response.Searches[0].Hits {
			var stored genpinv1.StoredDocument
			if err := stored.UnmarshalVT(hit.Value); err != nil {
				return nil, err
			}
			if query.OmitText {
				stored.Text = ""
			}
			documents = append(documents, &genpinv1.Document{
				Id: string(hit.Id), WrittenGeneration: hit.WrittenGeneration, Score: hit.Score, Labels: stored.Labels, Text: stored.Text,
			})
		}
	}
	slices.SortFunc(documents, func(a, b *genpinv1.Document) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Id, b.Id))
	})
	return documents[:min(len(documents), source.K)], nil
}
