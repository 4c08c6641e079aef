package mapping

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
)

// The values of File.Format.
const (
	FormatJSON = "json"
	FormatAvro = "avro"
)

// topicPattern is what Kafka accepts as the name of a topic.
var topicPattern = regexp.MustCompile(`^[a-zA-Z0-9._-]{1,249}$`)

// Debezium describes the connector that writes the topics of a mapping.
type Debezium struct {
	// TopicPrefix is the connector's topic.prefix.
	TopicPrefix string `yaml:"topic_prefix"`
	// TransactionTopic defaults to the connector's default.
	TransactionTopic string `yaml:"transaction_topic"`
	// IndependentRecords states that no two records need to become visible together.
	IndependentRecords bool `yaml:"independent_records"`
}

// GetTransactionTopic returns "" unless records are grouped by Debezium's transaction metadata.
func (f *File) GetTransactionTopic() string {
	if f.Debezium == nil || f.Debezium.IndependentRecords {
		return ""
	}
	return cmp.Or(f.Debezium.TransactionTopic, f.Debezium.TopicPrefix+".transaction")
}

// GetMessageTopic returns the topic to which Debezium writes PostgreSQL's logical messages.
func (f *File) GetMessageTopic() string { return f.Debezium.TopicPrefix + ".message" }

// IsInEachID reports whether the column with name is part of what identifies each item of t.
func (t *Table) IsInEachID(name string) bool {
	return !slices.ContainsFunc(t.items, func(item itemMapping) bool {
		ids := item.templates
		if item.kind == uniqueKeyKind {
			// The entity is the key's value.
			ids = ids[:1]
		}
		return !slices.ContainsFunc(ids, func(id template) bool { return slices.Contains(id.columns, name) })
	})
}

// GetTopic returns the topic with the records of table.
func (f *File) GetTopic(table *Table) string {
	if f.Debezium == nil || table.Topic.Value != "" {
		return table.Topic.Value
	}
	return f.Debezium.TopicPrefix + "." + table.String()
}

// CheckForDatabase returns an error if f has a key that only a Kafka source takes.
func (f *File) CheckForDatabase() error {
	for _, table := range f.Tables {
		if f.Format != "" || f.Debezium != nil || table.Topic.Value != "" || table.KeyColumns != nil ||
			table.HasFullReplicaIdentity {
			return fmt.Errorf(`%s: format, debezium, topic, key and replica_identity_full are only for "genpin capture kafka"`,
				table.path)
		}
	}
	return nil
}

// CheckForKafka returns an error unless f gives each table its own topic, and is valid for a Kafka source.
func (f *File) CheckForKafka() error {
	path := f.Tables[0].path
	switch {
	case !slices.Contains([]string{"", FormatJSON, FormatAvro}, f.Format):
		return fmt.Errorf("%s: format %q must be json or avro", path, f.Format)
	case f.Debezium != nil && !topicPattern.MatchString(f.Debezium.TopicPrefix):
		return fmt.Errorf("%s: debezium needs topic_prefix, the value of the connector's topic.prefix", path)
	}
	topics := []string{f.GetTransactionTopic()}
	for _, table := range f.Tables {
		topic := f.GetTopic(table)
		switch {
		case topic == "":
			return table.Errorf(`expected the key "topic", or "debezium" with its topic_prefix at the top of the file`)
		case !topicPattern.MatchString(topic):
			return table.Errorf(`%q is not the name of a topic; set "topic"`, topic)
		case slices.Contains(topics, topic):
			return table.Errorf("topic %s is used twice; list all its mappings in one entry", topic)
		case f.Debezium != nil && table.Schema == "":
			return table.Errorf(`a topic of Debezium needs the key "table", the name of the table in the database`)
		case f.Debezium != nil && table.KeyColumns != nil:
			return table.Errorf(`remove "key": the records of Debezium name their key columns`)
		}
		topics = append(topics, topic)
		for _, name := range table.ListNamedColumns().IDs {
			if len(table.KeyColumns) > 0 && !slices.Contains(table.KeyColumns, name) {
				return table.Errorf("an id uses column %q, which is not in key, so an update or a tombstone could not "+
					"delete the previous item; use only key columns in ids, or remove key if records only add items", name)
			}
		}
	}
	return nil
}
