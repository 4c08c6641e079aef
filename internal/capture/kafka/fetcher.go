package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture"
)

const (
	// maxChunkRecordCount bounds the work that a converter takes at once.
	maxChunkRecordCount = 500
	// maxQueuedChunkCount bounds what is converted ahead of the main goroutine.
	maxQueuedChunkCount = 32
	// changeOverheadBytes is what a queued change counts for beside its record.
	changeOverheadBytes = 256
)

// chunk is some consecutive records of one partition.
type chunk struct {
	topicIndex     int
	topicID        [16]byte
	partitionIndex int32
	// stableOffset is the partition's last stable offset when the records were fetched.
	stableOffset int64
	// records are recycled once they are converted. No change refers to their bytes.
	records []*kgo.Record
	// firstRecord is set in the chunk with the first record of a topic that has given no events yet.
	firstRecord *kgo.Record

	// converted is closed once changes, with an element for each record, or err is set.
	converted chan struct{}
	changes   []change
	err       error
	// idOutsideKey is a column of the ids that the keys of Debezium's independent records lack, or is empty.
	idOutsideKey string
	// keyOutsideIDs is a column of those keys that the ids of some item lack, or is empty.
	keyOutsideIDs string
}

// bufferPool is a kgo.PoolDecompressBytes. The client decompresses each broker's batches in one goroutine, which
// otherwise also allocates and copies each of them.
type bufferPool struct{ buffers sync.Pool }

func (p *bufferPool) GetDecompressBytes([]byte, kgo.CompressionCodecType) []byte {
	if buffer, isReused := p.buffers.Get().(*[]byte); isReused {
		return *buffer
	}
	return nil
}

func (p *bufferPool) PutDecompressBytes(buffer []byte) { p.buffers.Put(&buffer) }

// fetcher passes the client's records to the converters, and in their order to the main goroutine.
type fetcher struct {
	client      *kgo.Client
	topicNames  []string
	unconverted chan<- *chunk
	ordered     chan<- *chunk
	// converter only prepares the first records.
	converter *converter
	// hasRecords has an element for each topic.
	hasRecords []bool
}

func (f *fetcher) run(ctx context.Context) error {
	for {
		fetches, err := pollFetches(ctx, f.client)
		if err != nil {
			return err
		}
		var chunks []*chunk
		for _, fetch := range fetches {
			for _, fetched := range fetch.Topics {
				chunks = f.appendChunks(chunks, fetched)
			}
		}
		f.converter.prepareFirstRecords(ctx, chunks)
		for _, next := range chunks {
			for _, queue := range []chan<- *chunk{f.ordered, f.unconverted} {
				select {
				case queue <- next:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
	}
}

// pollFetches returns no records with an error, because those after a loss must not be applied.
func pollFetches(ctx context.Context, client *kgo.Client) (kgo.Fetches, error) {
	fetches := client.PollFetches(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	for _, failure := range fetches.Errors() {
		return nil, describeFetchError(failure)
	}
	return fetches, nil
}

func (f *fetcher) appendChunks(chunks []*chunk, fetched kgo.FetchTopic) []*chunk {
	topicIndex := slices.Index(f.topicNames, fetched.Topic)
	for _, part := range fetched.Partitions {
		for records := range slices.Chunk(part.Records, maxChunkRecordCount) {
			next := &chunk{
				topicIndex: topicIndex, topicID: fetched.TopicID, partitionIndex: part.Partition, records: records,
				stableOffset: getStableOffset(&part), converted: make(chan struct{}),
			}
			hasValue := func(source *kgo.Record) bool { return source.Value != nil && !source.Attrs.IsControl() }
			if index := slices.IndexFunc(records, hasValue); index >= 0 && !f.hasRecords[topicIndex] {
				f.hasRecords[topicIndex] = true
				next.firstRecord = records[index]
			}
			chunks = append(chunks, next)
		}
	}
	return chunks
}

func describeFetchError(failure kgo.FetchError) error {
	if loss, isLoss := errors.AsType[*kgo.ErrDataLoss](failure.Err); isLoss {
		return fmt.Errorf("topic %s, partition %d was truncated to offset %d after capture had read up to %d%s",
			loss.Topic, loss.Partition, loss.ResetTo, loss.ConsumedTo, startOverRemedy)
	}
	err := fmt.Errorf("read topic %s, partition %d: %w", failure.Topic, failure.Partition, failure.Err)
	if errors.Is(err, kerr.OffsetOutOfRange) {
		// The next attempt compares the saved offset with the partition's, and names what is lost.
		return fmt.Errorf("%w: %w", capture.ErrTransient, err)
	}
	return err
}
