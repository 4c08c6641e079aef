// Package planted has unique values in every kind of item, and finds them in the files and objects of a cluster.
package planted

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/mvcc"
)

// EntityID is the entity to erase.
const EntityID = "planted-entity"

// Schema is the input of genpin schema extend. Only the edge type "owns" has reverse hops.
const Schema = `{
	"feature_groups": [{"name": "profile", "columns": [{"name": "name", "type": "COLUMN_TYPE_STRING"}]}, {"name": "risk"}],
	"unique_keys": [{"name": "phone"}], "reversible_edge_types": [{"name": "owns"}],
	"documents": {"dimension": 2, "metric": "METRIC_INNER_PRODUCT"},
	"vectors": [{"name": "second", "dimension": 2, "metric": "METRIC_INNER_PRODUCT"}]}`

// Puts is the input of genpin append that plants the values.
const Puts = `{"put_features": {"entity_id": "planted-entity", "group": "profile", "values": {"name": "planted-name"}}}
{"mark_invalid": {"store": "STORE_FEATURE", "item": {"id": "planted-entity", "group": "risk"}, "cause": "planted-cause"}}
{"put_features": {"entity_id": "other", "group": "profile", "values": {"name": "planted-replaced"}}}
{"put_node": {"id": "planted-entity", "type": "customer", "properties": {"note": "planted-node"}}}
{"put_node": {"id": "other", "type": "customer"}}
{"put_node": {"id": "device", "type": "device"}}
{"put_edge": {"source_id": "planted-entity", "type": "owns", "target_id": "device", "properties": {"note": "planted-outgoing"}}}
{"put_edge": {"source_id": "other", "type": "knows", "target_id": "planted-entity", "properties": {"note": "planted-incoming"}}}
{"put_edge": {"source_id": "other", "type": "knows", "target_id": "device", "properties": {"note": "kept-edge"}}}
{"put_key": {"name": "phone", "value": "planted-phone", "entity_id": "planted-entity"}}
{"put_key": {"name": "phone", "value": "kept-phone", "entity_id": "other"}}
{"put_own_document": {"owner_id": "planted-entity", "document": {"id": "note", "text": "planted-own", "vector": [1, 0]}}}
{"put_vector": {"owner_id": "planted-entity", "id": "note", "name": "second", "text": "planted-own", "vector": [0.7312591, 0.1874213]}}
{"put_document": {"id": "article", "text": "planted-shared", "vector": [0.3918273, 0.5521987]}}
{"put_document": {"id": "manual", "text": "kept-text", "vector": [1, 1]}}
`

// Changes is the input of genpin append that replaces and deletes the values that do not belong to EntityID.
const Changes = `{"put_features": {"entity_id": "other", "group": "profile", "values": {"name": "kept-name"}}}
{"retract_document": {"id": "article"}}
`

// Values are those that must leave each store.
var Values = map[cluster.StoreKind][]string{
	cluster.StoreFeature: {EntityID, "planted-name", "planted-cause", "planted-replaced"},
	cluster.StoreGraph:   {EntityID, "planted-node", "planted-outgoing", "planted-incoming", "planted-phone"},
	cluster.StoreDocument: {
		EntityID, "planted-own", "planted-shared", encodeVector(0.7312591, 0.1874213), encodeVector(0.3918273, 0.5521987),
	},
}

// KeptValues are those that must stay in each store.
var KeptValues = map[cluster.StoreKind][]string{
	cluster.StoreFeature:  {"kept-name"},
	cluster.StoreGraph:    {"kept-edge", "kept-phone"},
	cluster.StoreDocument: {"kept-text"},
}

func encodeVector(components ...float32) string {
	var encoded []byte
	for _, component := range components {
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(component))
	}
	return string(encoded)
}

// ListPathParts returns a part of the path of each kind of file that gets the values of a store.
func ListPathParts(config *cluster.Config, kind cluster.StoreKind) []string {
	pathParts := []string{"/outbox-1/state/partition-", "/" + config.ClusterID + "/outbox-0/", ".checkpoint"}
	for _, replica := range config.GetStore(kind).Replicas {
		pathParts = append(pathParts, "/"+replica.Name+"/")
	}
	switch config.GetStore(kind).Engine {
	case cluster.EngineDisk:
		return append(pathParts, "/segments/")
	case cluster.EngineMemory:
		return append(pathParts, "/checkpoint-")
	}
	return pathParts
}

// Files has the contents of files or objects by their path.
type Files map[string][]byte

// AddFile adds a file. It decompresses the segments of the archive and of the disk engine, which are the only compressed formats.
func (f Files) AddFile(path string, content []byte) error {
	if strings.Contains(path, "/outbox-") && strings.HasSuffix(path, ".segment") {
		segment, err := archive.DecodeSegment(content)
		if err == nil {
			content, err = segment.MarshalVT()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	} else if strings.HasSuffix(path, ".segment") {
		content = mvcc.DecompressSegment(content)
	}
	f[path] = content
	return nil
}

// FindValue returns a path that has pathPart and whose content has value, or "".
func (f Files) FindValue(pathPart, value string) string {
	for path, content := range f {
		if strings.Contains(path, pathPart) && bytes.Contains(content, []byte(value)) {
			return path
		}
	}
	return ""
}

// CheckPresent returns an error unless each of values is in a file whose path has pathPart.
func (f Files) CheckPresent(pathPart string, values []string) error {
	for _, value := range values {
		if f.FindValue(pathPart, value) == "" {
			return fmt.Errorf("no file with %q in its path has %q", pathPart, value)
		}
	}
	return nil
}

// CheckErased returns an error if a file has one of Values.
func (f Files) CheckErased() error {
	for _, values := range Values {
		for _, value := range values {
			if path := f.FindValue("", value); path != "" {
				return fmt.Errorf("%s has %q", path, value)
			}
		}
	}
	return nil
}
