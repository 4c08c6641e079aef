package restore_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/wait"
)

var (
	blockCount  = flag.Uint64("blocks", 40, "transactions of a stream after which it overwrites its customers")
	blockSize   = flag.Int("block-size", 4, "customers in a transaction")
	fillerBytes = flag.Int("filler-bytes", 16, "size of the text in a customer's features and node")
)

const (
	streamCount = 4
	// Every deletionPeriod-th transaction deletes its items.
	deletionPeriod      = 7
	concurrentReadCount = 128
)

var testSchema = &genpinv1.Schema{
	FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "profile", Columns: []*genpinv1.Column{{Name: "text", Type: genpinv1.ColumnType_COLUMN_TYPE_STRING}}}},
	Documents:     &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT},
}

// streamModel is the history of one stream. The content of a transaction depends only on its sequence number: it writes
// one document, and features, a node and an edge for each customer of the block sequence % blockCount.
type streamModel struct {
	name string

	mutex sync.Mutex
	// generations has the receipt of each acknowledged sequence number.
	generations  map[uint64]uint64
	nextSequence uint64
}

type model []*streamModel

func newModel() model {
	var streams model
	for index := range streamCount {
		streams = append(streams, &streamModel{name: fmt.Sprint("stream-", index), generations: map[uint64]uint64{}, nextSequence: 1})
	}
	return streams
}

// clone requires that no load runs.
func (m model) clone() (cloned model) {
	for _, stream := range m {
		cloned = append(cloned, &streamModel{name: stream.name, generations: maps.Clone(stream.generations), nextSequence: stream.nextSequence})
	}
	return cloned
}

func (s *streamModel) formatBlock(sequence uint64) string {
	return fmt.Sprint(s.name, "/", sequence%*blockCount)
}

func formatText(id string, sequence uint64) string {
	return fmt.Sprintf("%s@%0*d", id, *fillerBytes, sequence)
}

func newTextProperties(text string) *structpb.Struct {
	return &structpb.Struct{Fields: map[string]*structpb.Value{"text": structpb.NewStringValue(text)}}
}

func newNode(id, text string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "customer", Properties: newTextProperties(text)}}}
}

func (s *streamModel) newTransaction(sequence uint64) []*genpinv1.Event {
	block := s.formatBlock(sequence)
	if sequence%deletionPeriod == 0 {
		events := []*genpinv1.Event{{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: block}}}}
		for index := range *blockSize {
			id := fmt.Sprint(block, "/", index)
			events = append(events,
				&genpinv1.Event{Change: &genpinv1.Event_DeleteFeatures{DeleteFeatures: &genpinv1.DeleteFeatures{EntityId: id, Group: "profile"}}},
				&genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: id}}},
				&genpinv1.Event{Change: &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{SourceId: id, Type: "self", TargetId: id}}})
		}
		return events
	}
	document := &genpinv1.PutDocument{Id: block, Text: formatText(block, sequence), Labels: []string{"block=" + block}, Vector: []float32{1, 0}}
	events := []*genpinv1.Event{{Change: &genpinv1.Event_PutDocument{PutDocument: document}}}
	for index := range *blockSize {
		id := fmt.Sprint(block, "/", index)
		text := formatText(id, sequence)
		events = append(events, newNode(id, text),
			&genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: id, Group: "profile", Values: newTextProperties(text)}}},
			&genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: id, Type: "self", TargetId: id}}})
	}
	return events
}

func formatCheckpoint(sequence uint64) []byte { return strconv.AppendUint(nil, sequence, 10) }

// load is one producer for each stream.
type load struct {
	producers []*client.Producer
	cancel    context.CancelFunc
	running   sync.WaitGroup
	// acknowledgedCount counts the transactions of all streams, and newestReceipt is that of the latest.
	acknowledgedCount atomic.Uint64
	newestReceipt     atomic.Pointer[genpinv1.AppendResponse]
}

// startLoad requires that every stream resumes where the model does, and appends until stop is called.
func (m model) startLoad(c *testCluster) *load {
	ctx, cancel := context.WithCancel(c.ctx)
	l := &load{cancel: cancel}
	c.t.Cleanup(l.stop)
	for _, stream := range m {
		producer, err := c.client.OpenProducer(ctx, stream.name)
		require.NoError(c.t, err)
		c.t.Cleanup(producer.Close)
		require.Equal(c.t, stream.nextSequence, producer.GetResumeState().NextSequence)
		if stream.nextSequence > 1 {
			require.Equal(c.t, formatCheckpoint(stream.nextSequence-1), producer.GetResumeState().SourceCheckpoint)
		}
		l.producers = append(l.producers, producer)
		l.running.Go(func() { l.submitTransactions(ctx, stream, producer) })
	}
	return l
}

func (l *load) submitTransactions(ctx context.Context, stream *streamModel, producer *client.Producer) {
	for wait.Sleep(ctx, 4*time.Millisecond) == nil {
		sequence := stream.nextSequence
		err := producer.Submit(ctx, stream.newTransaction(sequence), formatCheckpoint(sequence), func(receipt *genpinv1.AppendResponse, err error) {
			if err != nil {
				return
			}
			stream.mutex.Lock()
			defer stream.mutex.Unlock()
			if !receipt.IsUpperBound && !receipt.Duplicate {
				stream.generations[sequence] = receipt.Generation
			}
			l.newestReceipt.Store(receipt)
			l.acknowledgedCount.Add(1)
		})
		if err != nil {
			return
		}
		stream.nextSequence++
	}
}

// waitForTransactions waits for count more receipts, and returns the generation of the last.
func (l *load) waitForTransactions(c *testCluster, count uint64) uint64 {
	expected := l.acknowledgedCount.Load() + count
	c.waitUntil("the transactions are acknowledged", func() bool { return l.acknowledgedCount.Load() >= expected })
	return l.newestReceipt.Load().Generation
}

func (l *load) stop() {
	l.cancel()
	l.running.Wait()
}

// finish stops the load, and waits until all of it is acknowledged.
func (l *load) finish(c *testCluster) *genpinv1.AppendResponse {
	l.stop()
	for _, producer := range l.producers {
		require.NoError(c.t, producer.Flush(c.ctx))
	}
	receipt, err := c.client.Append(c.ctx, &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "absent"}}})
	require.NoError(c.t, err)
	return receipt
}

// abandon stops the load without waiting for its receipts.
func (l *load) abandon() {
	l.stop()
	for _, producer := range l.producers {
		producer.Close()
	}
}

// rewind requires that result keeps exactly the transactions whose receipts are at or below its generation, and forgets the others.
func (m model) rewind(c *testCluster, result *restoreResult) (lostCount int) {
	for _, stream := range m {
		stream.nextSequence = 1
		for _, restored := range result.Streams {
			if restored.Stream == stream.name && restored.NextSequence > 1 {
				stream.nextSequence = restored.NextSequence
				require.Equal(c.t, formatCheckpoint(restored.NextSequence-1), restored.SourceCheckpoint)
			}
		}
		for sequence, generation := range stream.generations {
			require.Equal(c.t, generation <= result.RestoredGeneration, sequence < stream.nextSequence,
				"%s resumes at %d after generation %d, and transaction %d has generation %d", stream.name, stream.nextSequence, result.RestoredGeneration, sequence, generation)
			if sequence >= stream.nextSequence {
				lostCount++
			}
		}
		maps.DeleteFunc(stream.generations, func(sequence, _ uint64) bool { return sequence >= stream.nextSequence })
	}
	return lostCount
}

// requireEqual reads every row that the model has ever had, and counts the items of each store. It returns their number.
func (m model) requireEqual(c *testCluster, sessionToken string) (itemCount int) {
	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(concurrentReadCount)
	liveBlockCount := 0
	for _, stream := range m {
		for block := range *blockCount {
			// sequence is the block's last transaction, or 0.
			var sequence uint64
			if last := stream.nextSequence - 1; last >= block {
				sequence = last - (last-block)%*blockCount
			}
			if sequence%deletionPeriod != 0 {
				liveBlockCount++
			}
			group.Go(func() error { return stream.checkBlock(ctx, c, sessionToken, block, sequence) })
		}
	}
	require.NoError(c.t, group.Wait())
	generation, err := c.client.CreateSourceMarker(c.ctx)
	require.NoError(c.t, err)
	for store, itemsPerBlock := range map[genpinv1.Store]int{
		genpinv1.Store_STORE_FEATURE: *blockSize, genpinv1.Store_STORE_GRAPH: 2 * *blockSize, genpinv1.Store_STORE_DOCUMENT: 1,
	} {
		count := 0
		require.NoError(c.t, c.client.ListItems(c.ctx, store, generation, func(*genpinv1.Item) error {
			count++
			return nil
		}))
		require.Equal(c.t, liveBlockCount*itemsPerBlock, count, "items of %v", store)
		itemCount += count
	}
	return itemCount
}

// checkBlock compares the items of a block with transaction sequence.
func (s *streamModel) checkBlock(ctx context.Context, c *testCluster, sessionToken string, block, sequence uint64) error {
	name := s.formatBlock(block)
	for index := range *blockSize {
		id := fmt.Sprint(name, "/", index)
		request := &genpinv1.GetContextRequest{
			SessionToken: sessionToken, Features: &genpinv1.FeatureQuery{EntityId: id}, Walk: &genpinv1.WalkQuery{StartNodeId: id, EdgeTypes: []string{"self"}},
		}
		expected := []string{formatText(id, sequence), formatText(id, sequence)}
		if index == 0 {
			request.Documents = &genpinv1.DocumentQuery{Vector: []float32{1, 0}, K: 2, Filters: []*genpinv1.LabelFilter{{Name: "block", Values: []string{name}}}}
			expected = append(expected, formatText(name, sequence))
		}
		if sequence%deletionPeriod == 0 {
			expected = nil
		}
		response, err := c.client.GetContext(ctx, request)
		if err != nil {
			return err
		}
		var texts []string
		addRow := func(text string, writtenGeneration uint64) {
			texts = append(texts, text)
			if receipt, isKnown := s.generations[sequence]; isKnown {
				assert.Equal(c.t, receipt, writtenGeneration, "written generation of %s", text)
			}
		}
		for _, group := range response.Features {
			addRow(group.Values.Fields["text"].GetStringValue(), group.WrittenGeneration)
		}
		for _, step := range response.Walk.GetSteps() {
			addRow(step.Target.GetProperties().GetFields()["text"].GetStringValue(), step.EdgeWrittenGeneration)
		}
		for _, document := range response.Documents {
			addRow(document.Text, document.WrittenGeneration)
		}
		if !assert.ObjectsAreEqual(expected, texts) {
			return fmt.Errorf("generation %d has %q for %s, expected %q", response.Generation, texts, id, expected)
		}
	}
	return nil
}
