package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/bilmora/genpin/test/audit/history"
)

const checkExport = "export: the files have exactly the items of the manifest's generation"

func decodeExport(call *history.Call) (data exportedData) {
	if err := json.Unmarshal(decodeMessage(call.Response, &wrapperspb.BytesValue{}).Value, &data); err != nil {
		panic(err) // The recorder has encoded it.
	}
	return data
}

// listExportedItems returns the stamps of each table and key at generation.
func (c *checker) listExportedItems(generation uint64) map[[2]string][]string {
	items := map[[2]string][]string{}
	for key := range c.versions {
		found := c.getVersion(key, generation)
		var row [2]string
		stamp := found.stamp
		switch {
		case found.event.GetMarkInvalid() != nil:
			row = [2]string{"invalid", ""}
		case found.event.GetPutFeatures() != nil && key.name != scoreGroup && c.isInSchema(key.name, generation):
			row = [2]string{"features/" + key.name, key.id}
		case found.event.GetPutNode() != nil:
			row = [2]string{"nodes", key.id}
		case found.event.GetPutEdge() != nil:
			row = [2]string{"edges", key.id + " " + key.name}
		case found.event.GetPutDocument() != nil:
			row = [2]string{"documents", key.id}
			stamp = found.event.GetPutDocument().Text
		default:
			continue
		}
		items[row] = append(items[row], stamp)
	}
	for entityID, stamp := range c.getScores(generation) {
		items[[2]string{"features/" + scoreGroup, entityID}] = []string{stamp}
	}
	return items
}

func (c *checker) checkExportedData(data exportedData) {
	expected := c.listExportedItems(data.Generation)
	var differences []string
	for table, rows := range data.Items {
		for key, stamps := range rows {
			c.coverage["exported rows"] += len(stamps)
			row := [2]string{table, key}
			slices.Sort(stamps)
			slices.Sort(expected[row])
			// A source's transaction has no marker, so only its receipt or a read can tell its generation.
			source := c.transactions[stamps[0]]
			hasUnknownGeneration := len(stamps) == 1 && source != nil && len(source.generations) == 0 && source.isOfSource()
			if !slices.Equal(stamps, expected[row]) && !hasUnknownGeneration {
				differences = append(differences, fmt.Sprintf("%s is %q, expected %q", row, stamps, expected[row]))
			}
			delete(expected, row)
		}
	}
	for _, row := range slices.SortedFunc(maps.Keys(expected), func(a, b [2]string) int { return cmp.Compare(a[1], b[1]) }) {
		differences = append(differences, fmt.Sprintf("%s is missing, expected %q", row, expected[row]))
	}
	c.require(checkExport, len(differences) == 0, "generation %d has %d differences: %s",
		data.Generation, len(differences), differences[:min(len(differences), maxExampleCount)])
}
