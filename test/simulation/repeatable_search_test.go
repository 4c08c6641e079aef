package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/store/indexer"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	searchDimension = 24
	// A repeat follows its first search by up to maxRepeatAge, which the lease covers.
	maxRepeatAge = 5 * time.Second
)

// searchTest repeats leased searches while documents, definitions and hosts change.
type searchTest struct {
	*simulation.Cluster
	random        *rand.Rand
	documentCount int
}

// searchRecord counts what a searcher has seen.
type searchRecord struct{ repeatCount, approximateCount int }

type leasedSearch struct {
	request   *genpinv1.GetContextRequest
	documents []*genpinv1.Document
	sentAt    time.Time
}

func runSearchTest(t *testing.T, seed uint64, engine cluster.Engine, scenario func(*searchTest)) {
	t.Parallel()
	configure := func(config *cluster.Config) { config.Stores.Document.Engine = engine }
	simulation.Run(t, simulation.Options{Seed: seed, Configure: configure}, func(c *simulation.Cluster) {
		// A low recall makes the definitions' answers differ.
		c.WaitForOutput("schema extend -", fmt.Sprintf(
			`{"documents": {"dimension": %d, "metric": "METRIC_COSINE", "recall": 0.5}}`, searchDimension), "")
		scenario(&searchTest{Cluster: c, random: rand.New(rand.NewPCG(seed, 0))})
	})
}

func drawSearchVector(random *rand.Rand) []float32 {
	vector := make([]float32, searchDimension)
	for index := range vector {
		vector[index] = float32(random.NormFloat64())
	}
	return vector
}

// addDocuments also replaces a tenth as many of the existing ones.
func (s *searchTest) addDocuments(count int) {
	var events []*genpinv1.Event
	for range count + count/10 {
		number := s.documentCount
		if len(events) < count {
			s.documentCount++
		} else {
			number = s.random.IntN(s.documentCount)
		}
		events = append(events, &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: &genpinv1.PutDocument{
			Id: fmt.Sprint("document-", number), Vector: drawSearchVector(s.random), Labels: []string{fmt.Sprint("third=", number%3)},
		}}})
	}
	s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		_, err := s.Client.Append(ctx, events...)
		return err
	})
}

func drawSearch(random *rand.Rand) *genpinv1.GetContextRequest {
	query := &genpinv1.DocumentQuery{Vector: drawSearchVector(random)}
	if random.IntN(3) == 0 {
		query.Filters = []*genpinv1.LabelFilter{{Name: "third", Values: []string{"0"}}}
	}
	return &genpinv1.GetContextRequest{Documents: query}
}

func areDocumentsEqual(first, second []*genpinv1.Document) bool {
	return slices.EqualFunc(first, second, func(a, b *genpinv1.Document) bool { return proto.Equal(a, b) })
}

// searchUntil ignores errors unless requiresAnswers is set.
func (s *searchTest) searchUntil(ctx context.Context, seed uint64, requiresAnswers bool) (record searchRecord) {
	random := rand.New(rand.NewPCG(seed, 1))
	read := func(request *genpinv1.GetContextRequest) *genpinv1.GetContextResponse {
		readContext, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		response, err := s.Client.GetContext(readContext, request)
		assert.True(s.T, err == nil || !requiresAnswers, "error: %v", err)
		return response
	}
	var leased []leasedSearch
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		first := leasedSearch{request: drawSearch(random), sentAt: time.Now()}
		if response := read(first.request); response != nil {
			assert.Len(s.T, response.Documents, 20)
			first.request.LeaseToken = response.LeaseToken
			first.documents = response.Documents
			leased = append(leased, first)
		}
		leased = slices.DeleteFunc(leased, func(search leasedSearch) bool { return time.Since(search.sentAt) > maxRepeatAge })
		if len(leased) == 0 {
			continue
		}
		earlier := leased[random.IntN(len(leased))]
		if response := read(earlier.request); response != nil {
			record.repeatCount++
			assert.True(s.T, areDocumentsEqual(earlier.documents, response.Documents),
				"generation %d gave %v, and then %v", response.Generation, earlier.documents, response.Documents)
		}
		exact := proto.CloneOf(earlier.request)
		exact.Documents.Exact = true
		if response := read(exact); response != nil && !areDocumentsEqual(earlier.documents, response.Documents) {
			record.approximateCount++
		}
	}
	return record
}

// checkSearchesDuring requires repeats, and that some answers are not the exact ones.
func (s *searchTest) checkSearchesDuring(requiresAnswers bool, change func()) {
	s.addDocuments(200)
	time.Sleep(time.Second)
	ctx, cancel := context.WithCancel(s.T.Context())
	defer cancel()
	records := make(chan searchRecord, 1)
	seed := s.random.Uint64()
	go func() { records <- s.searchUntil(ctx, seed, requiresAnswers) }()
	change()
	time.Sleep(2 * time.Second)
	cancel()
	record := <-records
	require.Greater(s.T, record.repeatCount, 40)
	require.Positive(s.T, record.approximateCount)
}

// waitForDefinition returns the id of a definition that was trained on about the current documents. It restarts the
// hosts that have crashed.
func (s *searchTest) waitForDefinition() (definitionID uint64) {
	s.WaitUntil(3*time.Minute, func(ctx context.Context) error {
		for _, name := range s.ListNodes("document") {
			if !s.IsRunning(name) {
				s.Start(name)
			}
		}
		status, err := s.Client.GetStatus(ctx)
		for _, index := range status.GetIndexes() {
			if active := index.Entry.Active; active != nil && int(active.RowCount) > s.documentCount*2/3 {
				definitionID = active.Id
				return nil
			}
		}
		return fmt.Errorf("the indexes are %v: %w", status.GetIndexes(), err)
	})
	return definitionID
}

func (s *searchTest) countTrainings() (count int) {
	for _, name := range s.ListNodes("document") {
		count += strings.Count(s.ReadLog(name), "trained an index definition")
	}
	return count
}

func TestDefinitionsChangeWithoutAFailedOrChangedSearch(t *testing.T) {
	runSearchTest(t, 1, cluster.EngineMemory, func(s *searchTest) {
		s.checkSearchesDuring(true, func() {
			s.addDocuments(1000)
			first := s.waitForDefinition()
			s.addDocuments(2000)
			require.NotEqual(s.T, first, s.waitForDefinition())
		})
		s.WaitForOutput("schema set-recall 1", "", "recall 1")
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(s.T.Context(), 2*time.Second)
		defer cancel()
		require.Zero(s.T, s.searchUntil(ctx, 1, true).approximateCount)
	})
}

func TestControllerCrashesAfterAnyWriteChangeNoSearch(t *testing.T) {
	// The writes announce a definition, add its chunk, stage it and activate it.
	for skipCount := range uint32(4) {
		t.Run(fmt.Sprint("after write ", skipCount+1), func(t *testing.T) {
			runSearchTest(t, uint64(skipCount+1), cluster.EngineMemory, func(s *searchTest) {
				s.checkSearchesDuring(false, func() {
					crash := &faultpb.Failpoint{
						Name: indexer.FailpointAppended, Action: faultpb.FailpointAction_FAILPOINT_ACTION_CRASH, SkipCount: skipCount,
					}
					s.SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{crash}}, "document")
					s.addDocuments(1000)
					s.WaitUntil(time.Minute, func(context.Context) error {
						if !slices.ContainsFunc(s.ListNodes("document"), func(name string) bool { return !s.IsRunning(name) }) {
							return errors.New("no host has crashed")
						}
						return nil
					})
					s.waitForDefinition()
				})
			})
		})
	}
}

func TestDefinitionOutlastsRestartsAndEmptyDisks(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			runSearchTest(t, 1, engine, func(s *searchTest) {
				s.checkSearchesDuring(false, func() {
					s.addDocuments(1000)
					definitionID := s.waitForDefinition()
					for _, name := range s.ListNodes("document") {
						s.Kill(name)
						s.addDocuments(10)
						s.EraseDisks(name)
						s.Start(name)
						s.WaitUntilServing(name)
						time.Sleep(2 * time.Second)
					}
					time.Sleep(2 * time.Second)
					s.CutPower("all")
					s.Start("all")
					s.WaitUntilServing("all")
					require.Equal(s.T, definitionID, s.waitForDefinition())
				})
				require.Equal(s.T, 1, s.countTrainings())
			})
		})
	}
}
