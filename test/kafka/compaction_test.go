package kafka_test

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// encodeEmptyBatch returns what Kafka's log cleaner leaves of a partition's last batch.
func encodeEmptyBatch(offset int64) []byte {
	const lengthEnd, checksumEnd = 12, 21
	encoded := (&kmsg.RecordBatch{FirstOffset: offset, Magic: 2, ProducerID: -1}).AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[lengthEnd-4:], uint32(len(encoded)-lengthEnd))
	checksum := crc32.Checksum(encoded[checksumEnd:], crc32.MakeTable(crc32.Castagnoli))
	binary.BigEndian.PutUint32(encoded[checksumEnd-4:], checksum)
	return encoded
}

// testCompactedEnd makes partition 0 end at offset 2, with a record at 0 and an empty batch at 1.
func testCompactedEnd(_ *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	f.broker.ControlKey(int16(kmsg.ListOffsets), func(generic kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		response := generic.ResponseKind().(*kmsg.ListOffsetsResponse)
		response.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: "usage"}}
		for _, part := range generic.(*kmsg.ListOffsetsRequest).Topics[0].Partitions {
			listed := kmsg.ListOffsetsResponseTopicPartition{Partition: part.Partition}
			if part.Partition == 0 && part.Timestamp == -1 {
				listed.Offset = 2
			}
			response.Topics[0].Partitions = append(response.Topics[0].Partitions, listed)
		}
		return response, nil, true
	})
	f.broker.ControlKey(int16(kmsg.Fetch), func(generic kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		request := generic.(*kmsg.FetchRequest)
		if isProbe := request.MaxWaitMillis == 0 && len(request.Topics) == 1; !isProbe {
			return nil, nil, false
		}
		if part := request.Topics[0].Partitions[0]; part.Partition != 0 || part.FetchOffset != 1 {
			return nil, nil, false
		}
		response := request.ResponseKind().(*kmsg.FetchResponse)
		part := kmsg.FetchResponseTopicPartition{HighWatermark: 2, LastStableOffset: 2, RecordBatches: encodeEmptyBatch(1)}
		response.Topics = []kmsg.FetchResponseTopic{
			{Topic: "usage", TopicID: request.Topics[0].TopicID, Partitions: []kmsg.FetchResponseTopicPartition{part}},
		}
		return response, nil, true
	})
	f.start(usageMapping, nil)
	f.requireFeatures("1", map[string]any{"minutes": 1.0})
}
