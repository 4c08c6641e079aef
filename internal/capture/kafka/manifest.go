package kafka

import (
	"bytes"
	"context"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
)

// snapshotAggregate is the aggregate_type of the notifications about an initial or a blocking snapshot.
const snapshotAggregate = "Initial Snapshot"

// notification is a record with which the connector reports on a snapshot.
type notification struct {
	// isSkip says that the connector has started without a snapshot.
	isStart, isSkip bool
	// time is by the connector's clock, in Unix milliseconds.
	time int64
	// tableName is empty unless the connector has read all rowCount rows of that table.
	tableName string
	rowCount  int
}

// parseNotification returns false unless object is a notification about a snapshot.
func parseNotification(object record.Object) (parsed notification, isNotification bool) {
	if string(findText(object.Fields, "aggregate_type")) != snapshotAggregate {
		return parsed, false
	}
	notificationType := string(findText(object.Fields, "type"))
	parsed.isStart = notificationType == "STARTED"
	parsed.isSkip = notificationType == "SKIPPED"
	parsed.time = int64(parseCount(findText(object.Fields, "timestamp")))
	var scan struct {
		TableName string `json:"scanned_collection"`
		Status    string `json:"status"`
		RowCount  *int   `json:"total_rows_scanned,string"`
	}
	err := json.Unmarshal(record.FindField(object.Fields, "additional_data"), &scan)
	if err == nil && notificationType == "TABLE_SCAN_COMPLETED" && scan.Status == "SUCCEEDED" && scan.RowCount != nil {
		parsed.tableName = scan.TableName
		parsed.rowCount = *scan.RowCount
	}
	return parsed, true
}

// manifest is what the notifications say about one snapshot.
type manifest struct {
	// offset is that of its STARTED in the transaction topic.
	offset int64
	// The connector read the mapped tables from startTime to endTime, in Unix milliseconds of its own clock.
	startTime, endTime int64
	// rowCounts has an element for each table of the mapping, which is unknownRowCount until the table has been read.
	rowCounts []int
	// isUnannounced is set if there are no notifications. offset is then -1, and the records give the rest.
	isUnannounced bool
	// recordPosition is that of the records of an unannounced snapshot, or 0 for the first that the topics have.
	recordPosition uint64
}

const unknownRowCount = -1

// findUnreadTable returns the index of a table without a row count, or -1.
func (m *manifest) findUnreadTable() int { return slices.Index(m.rowCounts, unknownRowCount) }

// logScan is the result of reading the transaction topic up to endOffset.
type logScan struct {
	endOffset int64
	// newest describes the last snapshot that has started. Before the first, it has only a startTime.
	newest manifest
}

// isComplete reports whether a new snapshot has a row count for each table.
func (s *logScan) isComplete() bool {
	return s.newest.rowCounts != nil && s.newest.findUnreadTable() < 0
}

// addNotification leaves a copy of s unchanged. The producer's retry can repeat the last notifications.
func (s *logScan) addNotification(added notification, offset int64, tables []*mapping.Table) {
	tableIndex := findTable(tables, added.tableName)
	switch newest := &s.newest; {
	case added.isStart && added.time != newest.startTime:
		rowCounts := slices.Repeat([]int{unknownRowCount}, len(tables))
		*newest = manifest{offset: offset, startTime: added.time, rowCounts: rowCounts}
	case tableIndex >= 0 && newest.rowCounts != nil && added.time >= newest.startTime:
		newest.rowCounts = slices.Clone(newest.rowCounts)
		newest.rowCounts[tableIndex] = added.rowCount
		newest.endTime = max(newest.endTime, added.time)
	}
}

func findTable(tables []*mapping.Table, name string) int {
	return slices.IndexFunc(tables, func(table *mapping.Table) bool { return table.String() == name })
}

// scanLog continues scan, and sends it after each fetch. It has its own client, so that it also finds a new snapshot
// while the sequencer waits for a record that will never come, and the queues are full.
func (a *attempt) scanLog(ctx context.Context, scan logScan, scans chan<- logScan) error {
	start := map[string]map[int32]kgo.Offset{a.Mapping.GetTransactionTopic(): {0: kgo.NoResetOffset().At(scan.endOffset)}}
	client, err := kgo.NewClient(append(slices.Clip(a.clientOptions), kgo.ConsumePartitions(start))...)
	if err != nil {
		return err
	}
	defer client.Close()
	decoder := record.Decoder{Registry: a.registry}
	for {
		fetches, err := pollFetches(ctx, client)
		if err != nil {
			return err
		}
		for source := range fetches.RecordsAll() {
			scan.endOffset = source.Offset + 1
			// JSON and Avro both have the text as it is.
			if bytes.Contains(source.Value, []byte(snapshotAggregate)) {
				object, err := decoder.DecodeObject(ctx, source.Value)
				if err != nil && !isInvalid(err) {
					return err
				}
				if parsed, isNotification := parseNotification(object); isNotification && err == nil {
					scan.addNotification(parsed, source.Offset, a.Mapping.Tables)
				}
			}
			source.Recycle()
		}
		select {
		case scans <- scan:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
