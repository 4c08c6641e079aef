package kafka

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

type partitionName struct {
	topic string
	index int32
}

// skippedRanges has the last offset of each partition up to which the operator accepts bad records that name no item.
// A flag that stays in a unit file therefore hides no later record.
type skippedRanges map[partitionName]int64

func parseSkippedRanges(texts []string) (skippedRanges, error) {
	ranges := skippedRanges{}
	for _, text := range texts {
		topic, numbers, _ := strings.Cut(text, ":")
		indexText, offsetText, _ := strings.Cut(numbers, ":")
		index, indexErr := strconv.ParseUint(indexText, 10, 31)
		offset, offsetErr := strconv.ParseUint(offsetText, 10, 63)
		if errors.Join(indexErr, offsetErr) != nil {
			return nil, fmt.Errorf("--skip-bad-records is %q, expected TOPIC:PARTITION:OFFSET", text)
		}
		name := partitionName{topic: topic, index: int32(index)}
		ranges[name] = max(ranges[name], int64(offset))
	}
	return ranges, nil
}

func (r skippedRanges) contains(source *kgo.Record) bool {
	lastOffset, isListed := r[partitionName{topic: source.Topic, index: source.Partition}]
	return isListed && source.Offset <= lastOffset
}
