package storetest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
)

// Reader reads from one replica as a gateway does. It is safe for concurrent use.
type Reader struct {
	Client  genpinv1.StoreServiceClient
	cluster *Cluster
}

// NewReader returns a Reader for the named replica, which need not be running yet.
func (c *Cluster) NewReader(name string) *Reader {
	return &Reader{Client: genpinv1.NewStoreServiceClient(nodetest.Dial(c.t, c.Config, name)), cluster: c}
}

// SendRequest sends request on a new stream and returns the response.
func (r *Reader) SendRequest(request *genpinv1.StoreReadRequest) (*genpinv1.StoreReadResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	stream, err := r.Client.Read(ctx, grpc.WaitForReady(true))
	if err != nil {
		return nil, err
	}
	// After io.EOF, Recv returns the cause.
	if err := stream.Send(request); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return stream.Recv()
}

// BuildRequest returns point reads and scans of every key that was ever written and of an unknown one, and for the
// document store searches as well, at each of the generations.
func (c *Cluster) BuildRequest(generations ...uint64) *genpinv1.StoreReadRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := &genpinv1.StoreReadRequest{Id: rand.Uint64()}
	for _, generation := range generations {
		for _, name := range append(slices.Sorted(maps.Keys(c.model)), "unknown key") {
			key, subkeys := []byte(name), [][]byte{[]byte("unknown subkey")}
			for _, subkey := range slices.Backward(slices.Sorted(maps.Keys(c.model[name]))) {
				subkeys = append(subkeys, []byte(subkey))
			}
			request.Lookups = append(request.Lookups, &genpinv1.Lookup{Generation: generation, Key: key, Subkeys: subkeys})
			if c.Store == genpinv1.Store_STORE_DOCUMENT {
				request.Lookups = append(request.Lookups, listOwnerScans(key, generation)...)
				continue
			}
			request.Lookups = append(request.Lookups,
				&genpinv1.Lookup{Generation: generation, Key: key, ScanLimit: 1000},
				&genpinv1.Lookup{Generation: generation, Key: key, Subkeys: [][]byte{{}}, ScanLimit: 2, ScanPrefix: []byte("a\x00")},
				&genpinv1.Lookup{Generation: generation, Key: key, ScanLimit: 2, ScanPrefix: []byte("a"), ScanAfter: []byte("a\x00x")},
				&genpinv1.Lookup{Generation: generation, Key: key, ScanLimit: 1, ScanPrefix: []byte("\xff"), ScanAfter: []byte("a")})
		}
		if c.Store == genpinv1.Store_STORE_DOCUMENT {
			random := rand.New(rand.NewPCG(generation, 0))
			request.Searches = append(request.Searches,
				&genpinv1.SearchQuery{Generation: generation, Vector: newVector(random), K: 1000},
				&genpinv1.SearchQuery{Generation: generation, Vector: newVector(random), K: 5, IncludeValues: true},
				&genpinv1.SearchQuery{Generation: generation, Vector: newVector(random), K: 5, Filters: []*genpinv1.LabelSet{
					{Labels: []string{"label0", "label1"}}, {Labels: []string{"label1", "label2"}},
				}})
			if c.usesNamedVector {
				request.Searches = append(request.Searches, c.listNamedSearches(random, generation)...)
			}
			for index := 0; c.usesProperties && index < 4; index++ {
				request.Searches = append(request.Searches, &genpinv1.SearchQuery{
					Generation: generation, Vector: newVector(random), K: 20, IncludeValues: true,
					Predicate: predicatetest.Generator{Random: random, Label: testedLabel}.DrawPredicate(),
				})
			}
		}
	}
	if shardCount := c.Config.GetStore(c.Kind).ShardCount; shardCount > 1 {
		for _, query := range request.Searches {
			for shard := range uint32(shardCount) {
				query.Shards = append(query.Shards, shard)
			}
		}
	}
	return request
}

// Outcomes maps each generation of a request to the set of its queries' error reasons. "" is a correct answer.
type Outcomes map[uint64]map[apierror.Reason]bool

// CheckRequest sends request and compares every answer with the model. It fails if an answer is wrong.
func (r *Reader) CheckRequest(request *genpinv1.StoreReadRequest) (Outcomes, error) {
	response, err := r.SendRequest(request)
	if err != nil {
		return nil, err
	}
	if response.Id != request.Id || len(response.Lookups) != len(request.Lookups) || len(response.Searches) != len(request.Searches) {
		return nil, fmt.Errorf("response %d has %d lookups and %d searches, expected response %d with %d and %d",
			response.Id, len(response.Lookups), len(response.Searches), request.Id, len(request.Lookups), len(request.Searches))
	}
	c, outcomes := r.cluster, Outcomes{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	compareResult := func(generation uint64, failure *genpinv1.Error, query, actual, expected proto.Message) error {
		if outcomes[generation] == nil {
			outcomes[generation] = map[apierror.Reason]bool{}
		}
		outcomes[generation][apierror.Reason(failure.GetReason())] = true
		if failure == nil && !proto.Equal(actual, expected) || failure != nil && failure.Reason == "" {
			return fmt.Errorf("the result of {%v} is\n{%.2000v}, expected\n{%.2000v}", query, actual, expected)
		}
		return nil
	}
	for index, lookup := range request.Lookups {
		actual := response.Lookups[index]
		if err := compareResult(lookup.Generation, actual.Error, lookup, actual, c.model.answerLookup(lookup)); err != nil {
			return nil, err
		}
	}
	for index, query := range request.Searches {
		actual := response.Searches[index]
		expected, err := c.model.answerSearch(query, c.GetKeyShard)
		if err == nil {
			err = removeVectors(actual)
		}
		if err == nil {
			err = compareResult(query.Generation, actual.Error, query, actual, expected)
		}
		if err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// RequireOutcome requires every query at generation to fail with reason or, if that is "", to be correct.
func (r *Reader) RequireOutcome(generation uint64, reason apierror.Reason) {
	t := r.cluster.t
	t.Helper()
	outcomes, err := r.CheckRequest(r.cluster.BuildRequest(generation))
	require.NoError(t, err)
	require.Equal(t, Outcomes{generation: {reason: true}}, outcomes)
}

// RequireCorrect requires correct answers at the generations from first to last inclusive.
func (r *Reader) RequireCorrect(first, last uint64) {
	r.cluster.t.Helper()
	for generation := first; generation <= last; generation++ {
		r.RequireOutcome(generation, "")
	}
}
