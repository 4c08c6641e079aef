package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/limits"
)

// checkpointPrefix names the source and the version of the format. JSON follows it.
const checkpointPrefix = "kafka1 "

// compressedPrefix is followed by a checkpoint in Zstandard. Only one that exceeds the limit otherwise is compressed.
const compressedPrefix = "kafka1z "

// startOverRemedy ends the messages of the stops that only a new stream ends.
const startOverRemedy = `; to read the topics again from their start, run "genpin stream delete" and restart capture, ` +
	"with --replace-existing-items to delete the items that no record gives"

// checkpoint is what each transaction of the stream saves.
type checkpoint struct {
	Topics    map[string]savedTopic `json:"topics"`
	Positions sourcePositions       `json:"positions,omitzero"`
}

type savedTopic struct {
	ID         [16]byte `json:"id"`
	Definition uint64   `json:"definition"`
	HasEvents  bool     `json:"has_events,omitzero"`
	// Offsets and LeaderEpochs have the position of each partition.
	Offsets      []int64 `json:"offsets"`
	LeaderEpochs []int32 `json:"epochs"`
	// SettledOffsets has an element for each partition, or none if all are those of Offsets.
	SettledOffsets []int64        `json:"settled,omitzero"`
	Tombstones     tombstoneGuard `json:"tombstones,omitzero"`
}

func decodeCheckpoint(encoded []byte) (decoded checkpoint, err error) {
	if len(encoded) == 0 {
		return decoded, nil
	}
	if compressed, isCompressed := bytes.CutPrefix(encoded, []byte(compressedPrefix)); isCompressed {
		encoded, err = zstd.DecodeTo(nil, compressed)
	}
	text, hasPrefix := bytes.CutPrefix(encoded, []byte(checkpointPrefix))
	if err != nil || !hasPrefix || json.Unmarshal(text, &decoded) != nil {
		return checkpoint{}, errors.New(`its checkpoint is another source's; give the mapping another "name"`)
	}
	return decoded, nil
}

// encodeCheckpoint returns the checkpoint for the committed positions of topics.
func encodeCheckpoint(topics []*topic, positions sourcePositions) []byte {
	current := checkpoint{Topics: make(map[string]savedTopic, len(topics)), Positions: positions}
	for _, t := range topics {
		saved := savedTopic{ID: t.id, Definition: t.definition, HasEvents: t.hasEvents, Tombstones: t.tombstones}
		for _, p := range t.partitions {
			saved.Offsets = append(saved.Offsets, p.committed.offset)
			saved.LeaderEpochs = append(saved.LeaderEpochs, p.committed.leaderEpoch)
			if t.order != nil {
				saved.SettledOffsets = append(saved.SettledOffsets, p.settledOffset)
			}
		}
		current.Topics[t.name] = saved
	}
	text, _ := json.Marshal(current, json.Deterministic(true)) // Every value has a JSON form.
	encoded := append([]byte(checkpointPrefix), text...)
	if len(encoded) > limits.MaxSourceCheckpointBytes {
		return zstd.EncodeTo([]byte(compressedPrefix), encoded)
	}
	return encoded
}

// restoreTopics returns the topic of each table of file, and then the transaction topic, with their saved partitions.
func (c checkpoint) restoreTopics(file *mapping.File, now time.Time) ([]*topic, error) {
	var topics []*topic
	transactionTopic := file.GetTransactionTopic()
	for _, table := range file.Tables {
		definition := fmt.Sprintf("%s\n%t %t %q %q", table.FormatDefinition(), file.Format == mapping.FormatAvro,
			file.Debezium != nil, transactionTopic, table.KeyColumns)
		t := &topic{name: file.GetTopic(table), definition: xxhash.Sum64String(definition)}
		if transactionTopic == "" {
			t.table = table
			t.order = newOrderTracker()
		}
		topics = append(topics, t)
	}
	if transactionTopic != "" {
		topics = append(topics, &topic{name: transactionTopic}, &topic{name: file.GetMessageTopic(), hasMessages: true})
	}
	for name, saved := range c.Topics {
		if saved.HasEvents && !slices.ContainsFunc(topics, func(t *topic) bool { return t.name == name }) {
			return nil, fmt.Errorf("topic %s has left the mapping, and its saved items would keep their values; those that "+
				"fit no table of the new mapping stay until you delete them%s", name, startOverRemedy)
		}
	}
	for _, t := range topics {
		saved, isSaved := c.Topics[t.name]
		switch {
		case isSaved && saved.Definition != t.definition:
			return nil, fmt.Errorf("the mapping of topic %s differs from the one that gave the saved items%s",
				t.name, startOverRemedy)
		case !isSaved && transactionTopic != "" && !t.hasMessages && len(c.Topics) > 0:
			return nil, fmt.Errorf("topic %s is new in the mapping, and was not part of the saved transactions%s",
				t.name, startOverRemedy)
		case len(saved.Offsets) != len(saved.LeaderEpochs) || len(saved.SettledOffsets) > len(saved.Offsets):
			return nil, fmt.Errorf("the checkpoint of topic %s is damaged%s", t.name, startOverRemedy)
		}
		t.id = saved.ID
		t.hasEvents = saved.HasEvents
		for index, offset := range saved.Offsets {
			t.addPartition(position{offset: offset, leaderEpoch: saved.LeaderEpochs[index]})
		}
		for index, offset := range saved.SettledOffsets {
			t.partitions[index].settledOffset = offset
		}
		t.tombstones = saved.Tombstones
		if t.order != nil && !t.hasEvents {
			// A tombstone's retention starts when compaction removes the records that it deletes.
			t.tombstones = tombstoneGuard{ReadTime: now.UnixMilli()}
		}
	}
	return topics, nil
}

func (t *topic) addPartition(start position) {
	added := &partition{topic: t, index: int32(len(t.partitions)), consumed: start, committed: start}
	added.fetchedOffset = start.offset
	added.settledOffset = start.offset
	t.partitions = append(t.partitions, added)
}
