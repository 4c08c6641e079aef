package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// exportCluster records a run of `genpin export`. Its response is an exportedData in JSON.
const exportCluster history.Method = "Export"

type exportedData struct {
	Generation uint64           `json:"generation,string"`
	RowCounts  map[string]int64 `json:"row_counts"`
	// Items has the stamp of each row, by its table and key. A repeated key has several.
	Items map[string]map[string][]string
}

// exportedRow has the columns of all tables that identify a row and its stamp.
type exportedRow struct {
	EntityID   string `parquet:"entity_id,optional"`
	ID         string `parquet:"id,optional"`
	SourceID   string `parquet:"source_id,optional"`
	Type       string `parquet:"type,optional"`
	Stamp      string `parquet:"stamp,optional"`
	Properties string `parquet:"properties,optional"`
	Text       string `parquet:"text,optional"`
	Row        string `parquet:"row,optional"`
}

func (r exportedRow) getKeyAndStamp(table string) (key, stamp string, err error) {
	var properties struct{ Stamp string }
	switch table {
	case "nodes":
		err = json.Unmarshal([]byte(r.Properties), &properties)
		return r.ID, properties.Stamp, err
	case "edges":
		err = json.Unmarshal([]byte(r.Properties), &properties)
		return r.SourceID + " " + r.Type, properties.Stamp, err
	case "documents":
		return r.ID, r.Text, nil
	case "invalid":
		return "", r.Row, nil
	}
	return r.EntityID, r.Stamp, nil
}

func (c *clients) runExporter(ctx context.Context, random *rand.Rand) error {
	directory := filepath.Join(c.directory, "export")
	for wait.Sleep(ctx, drawDuration(random, 6*time.Second)) == nil {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
		arguments := []string{"export", directory}
		c.mutex.Lock()
		if len(c.snapshots) > 0 && random.IntN(2) == 0 {
			arguments = append(arguments, "--snapshot", pickElement(random, c.snapshots...).Name)
		}
		c.mutex.Unlock()
		sent := c.writer.GetTime()
		response := &wrapperspb.BytesValue{}
		var failure *history.Error
		if err := c.runCommand(ctx, arguments...); err != nil {
			failure = &history.Error{Reason: commandFailure, Message: err.Error()}
		} else if response.Value, err = readExport(directory); err != nil {
			return err
		}
		c.writer.WriteCall(exportCluster, "", sent, &emptypb.Empty{}, response, failure)
	}
	return nil
}

// readExport returns the exportedData of directory in JSON. It omits the rows of data sets.
func readExport(directory string) ([]byte, error) {
	data := exportedData{Items: map[string]map[string][]string{}}
	manifest, err := os.ReadFile(filepath.Join(directory, "_manifest.json"))
	if err := errors.Join(err, json.Unmarshal(manifest, &data)); err != nil {
		return nil, err
	}
	for table, expectedCount := range data.RowCounts {
		paths, _ := filepath.Glob(filepath.Join(directory, table, "*.parquet")) // The pattern is valid.
		data.Items[table] = map[string][]string{}
		var rowCount int64
		for _, path := range paths {
			rows, err := parquet.ReadFile[exportedRow](path)
			if err != nil {
				return nil, fmt.Errorf("read %s: %w", path, err)
			}
			rowCount += int64(len(rows))
			for _, row := range rows {
				key, stamp, err := row.getKeyAndStamp(table)
				if err != nil {
					return nil, fmt.Errorf("read %s: %w", path, err)
				}
				if findDataSet(key) == "" {
					data.Items[table][key] = append(data.Items[table][key], stamp)
				}
			}
		}
		if rowCount != expectedCount {
			return nil, fmt.Errorf("the exported table %s has %d rows, and %d in the manifest", table, rowCount, expectedCount)
		}
	}
	return json.Marshal(data)
}
