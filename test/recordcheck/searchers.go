package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	corpusStream = "corpus"
	articleCount = 6000
	topicCount   = 5
	dimension    = 32
	targetRecall = 0.8
	// Every text has wordsPerText words, so that BM25 ranks by a word's frequency alone, whatever the weights.
	wordsPerText, vocabularySize = 8, 300
	searcherCount                = 4
	// searchResultCount is the k of every search of the corpus, and of no other read.
	searchResultCount = 10
)

// drawVector returns small integers, whose inner products are exact in a float32.
func drawVector(random *rand.Rand) []float32 {
	vector := make([]float32, dimension)
	for index := range vector {
		vector[index] = float32(random.IntN(201) - 100)
	}
	return vector
}

func drawWord(random *rand.Rand) string { return fmt.Sprint("word", random.IntN(vocabularySize)) }

func drawTopic(random *rand.Rand) string { return fmt.Sprint(random.IntN(topicCount)) }

// drawArticleEvent returns a write of one document of the corpus. A tenth are retractions.
func drawArticleEvent(random *rand.Rand, index int) *genpinv1.Event {
	id := fmt.Sprint("article-", index%articleCount)
	if random.IntN(10) == 0 {
		retraction := &genpinv1.RetractDocument{Id: id}
		return &genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: retraction}}
	}
	words := make([]string, wordsPerText)
	for index := range words {
		words[index] = drawWord(random)
	}
	put := &genpinv1.PutDocument{
		Id: id, Text: strings.Join(words, " "), Labels: []string{"topic=" + drawTopic(random)}, Vector: drawVector(random),
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: put}}
}

// runCorpusWriter loads the corpus, and then rewrites it about once a minute, so that the indexes are trained again.
func (c *clients) runCorpusWriter(ctx context.Context, random *rand.Rand) {
	writeCount := 0
	c.runStream(ctx, &genpinv1.OpenStreamRequest{Stream: corpusStream}, func(bool) *genpinv1.AppendRequest {
		events := c.buildMarker(c.newStamp(corpusStream))
		eventCount := 8
		if writeCount < articleCount {
			eventCount = 500
		}
		for range eventCount {
			events = append(events, drawArticleEvent(random, writeCount))
			writeCount++
		}
		return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
	})
}

func (c *clients) enableIndexes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	documents := &genpinv1.DocumentSchema{
		Dimension: dimension, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT, Recall: targetRecall,
	}
	schema := &genpinv1.Schema{Documents: documents, Keywords: &genpinv1.KeywordSchema{}}
	if !c.repeatCall(ctx, history.ExtendSchema, schema, &genpinv1.Schema{}) {
		return errors.New("recall and keywords were not added to the schema")
	}
	return c.waitForSchema(ctx, &genpinv1.DocumentQuery{Text: "word"})
}

func drawSearch(random *rand.Rand) *genpinv1.GetContextRequest {
	query := &genpinv1.DocumentQuery{K: searchResultCount}
	switch random.IntN(6) {
	case 0:
		query.Text = drawWord(random)
	case 1:
		query.Text = drawWord(random) + " " + drawWord(random)
		query.Vector = pickElement(random, nil, drawVector(random))
	default:
		query.Vector = drawVector(random)
		query.Exact = random.IntN(6) == 0
	}
	if random.IntN(3) == 0 {
		query.Filters = []*genpinv1.LabelFilter{{Name: "topic", Values: []string{drawTopic(random)}}}
	}
	request := &genpinv1.GetContextRequest{Documents: query}
	if random.IntN(4) == 0 {
		request.MaxStaleness = durationpb.New(3 * time.Second)
	}
	return request
}

// runSearcher searches the corpus, and repeats earlier searches with their leases.
func (c *clients) runSearcher(ctx context.Context, random *rand.Rand) {
	var leasedSearches []*genpinv1.GetContextRequest
	for wait.Sleep(ctx, drawDuration(random, 40*time.Millisecond)) == nil {
		request := drawSearch(random)
		if count := min(len(leasedSearches), pickElement(random, 0, 0, 3, 50, 300)); count > 0 {
			request = leasedSearches[len(leasedSearches)-1-random.IntN(count)]
		}
		response := &genpinv1.GetContextResponse{}
		var failure *history.Error
		if random.IntN(2) == 0 {
			failure = c.call(history.GetContext, request, response)
		} else {
			failure = c.readWithGoClient(request, response)
		}
		if failure == nil && request.LeaseToken == "" && response.LeaseDuration != nil {
			repetition := &genpinv1.GetContextRequest{Documents: request.Documents, LeaseToken: response.LeaseToken}
			leasedSearches = append(leasedSearches, repetition)
		}
	}
}

// readWithGoClient records a read through the Go client, which uses shared memory and the document cache.
func (c *clients) readWithGoClient(request *genpinv1.GetContextRequest, response *genpinv1.GetContextResponse,
) *history.Error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	sent := c.writer.GetTime()
	result, err := c.goClient.GetContext(ctx, request)
	failure := convertError(err)
	c.writer.WriteCall(history.GetContext, "the Go client", sent, request, result, failure)
	if failure == nil {
		proto.Merge(response, result)
	}
	return failure
}
