package kafka_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	envelopeTables = `
tables:
  - table: usage
    topic: usage
    features: [{group: NAME, id: "NAME-{id}", columns: [note]}]
`
	transactionalMapping = "max_source_lag: 1s\ndebezium: {topic_prefix: shop}" + envelopeTables
	independentMapping   = "debezium: {topic_prefix: shop, independent_records: true}" + envelopeTables
	unavailable          = `"__debezium_unavailable_value"`
)

// formatEnvelope returns a change of the table usage. sourceFields and otherFields begin with a comma, or are empty.
func formatEnvelope(operation, before, after, sourceFields, otherFields string) string {
	return fmt.Sprintf(`{"before": %s, "after": %s, "op": %q, `+
		`"source": {"connector": "postgresql", "schema": "public", "table": "usage"%s}%s}`,
		before, after, operation, sourceFields, otherFields)
}

// formatNotification takes the fields of additional_data.
func formatNotification(notificationType string, timestamp int, fields string) string {
	return fmt.Sprintf(`{"aggregate_type": "Initial Snapshot", "type": %q, "timestamp": %d, "additional_data": {%s}}`,
		notificationType, timestamp, fields)
}

func (f *fixture) produceChange(id int, operation, before, after string) {
	f.produce(fmt.Sprintf(`{"id": %d}`, id), formatEnvelope(operation, before, after, "", ""))
}

func testIndependentEnvelopes(t *testing.T, f *fixture) {
	for id := range 4 {
		f.produceChange(id, "r", "null", fmt.Sprintf(`{"id": %d, "note": "old"}`, id))
	}
	capture := f.start(independentMapping, nil)
	f.requireFeatures("0", map[string]any{"note": "old"})
	f.produceChange(0, "u", `{"id": 0, "note": "old"}`, `{"id": 0, "note": `+unavailable+`}`)
	f.produceChange(1, "u", "null", `{"id": 1, "note": `+unavailable+`}`)
	f.produceChange(2, "d", `{"id": 2, "note": null}`, "null")
	// Compaction has removed the delete before this tombstone.
	f.produce(`{"id": 3}`, "")
	f.requireFeatures("0", map[string]any{"note": "old"})
	f.requireInvalid("1", "unchanged TOAST value")
	f.requireFeatures("2", nil)
	f.requireFeatures("3", nil)
	f.produceChange(1, "u", `{"id": 1, "note": "old"}`, `{"id": 1, "note": "old"}`)
	f.requireFeatures("1", map[string]any{"note": "old"})
	f.produceChange(0, "t", "null", "null")
	capture.waitForOutput(t, "capture has stopped", "the table was truncated")
}

func testMissingMetadata(t *testing.T, f *fixture) {
	f.produceChange(1, "c", "null", `{"id": 1, "note": "old"}`)
	f.start(usageMapping, nil).requireFailure(t, "has Debezium's envelope", "independent_records")
	f.start(transactionalMapping, nil).requireFailure(t, "shop.transaction does not exist", "provide.transaction.metadata")
	require.NoError(t, f.broker.CreateTopic("shop.transaction", 2, nil))
	f.start(transactionalMapping, nil).requireFailure(t, "it needs exactly 1")
	require.NoError(t, f.broker.DeleteTopic("shop.transaction"))
	require.NoError(t, f.broker.CreateTopic("shop.transaction", 1, nil))
	f.start(transactionalMapping, nil).requireFailure(t, "offset 0: the record has no transaction metadata")
	_, err := f.client.GetStream(t.Context(), f.name)
	require.Error(t, err, "a stream without items must not stay, and fail reads")
}

func testStopAndSnapshot(t *testing.T, f *fixture) {
	require.NoError(t, f.broker.CreateTopic("shop.transaction", 1, nil))
	// mutex guards position, the end of the source's log.
	var mutex sync.Mutex
	position := 100
	produceSnapshot := func(ids ...int) {
		mutex.Lock()
		defer mutex.Unlock()
		position++
		f.produceTo("shop.transaction", 0, "", formatNotification("STARTED", position, ""))
		source := fmt.Sprintf(`, "snapshot": "true", "lsn": %d`, position)
		for _, id := range ids {
			row := fmt.Sprintf(`{"id": %d, "note": "read"}`, id)
			f.produce("", formatEnvelope("r", "null", row, source, fmt.Sprintf(`, "ts_ms": %d`, position)))
		}
		f.produceTo("shop.transaction", 0, "", formatNotification("TABLE_SCAN_COMPLETED", position, fmt.Sprintf(
			`"scanned_collection": "public.usage", "status": "SUCCEEDED", "total_rows_scanned": "%d"`, len(ids))))
	}
	startHeartbeats := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var heartbeats sync.WaitGroup
		heartbeats.Go(func() {
			for wait.Sleep(ctx, 100*time.Millisecond) == nil {
				mutex.Lock()
				position++
				end := fmt.Appendf(nil, `{"status": "END", "id": "%[1]d:%[1]d", "ts_ms": %d}`, position, time.Now().UnixMilli())
				f.producer.ProduceSync(ctx, &kgo.Record{Topic: "shop.transaction", Value: end})
				mutex.Unlock()
			}
		})
		return func() { cancel(); heartbeats.Wait() }
	}
	produceSnapshot(1)
	stopHeartbeats := startHeartbeats()
	capture := f.start(transactionalMapping, nil, "--replace-existing-items")
	f.requireFeatures("1", map[string]any{"note": "read"})
	stopHeartbeats()
	f.waitForLag("heartbeat.action.query")

	defer startHeartbeats()()
	f.produce("", formatEnvelope("r", "null", `{"id": 3}`, `, "snapshot": "incremental"`, ""))
	capture.waitForOutput(t, "capture has stopped", "incremental or blocking snapshot")
	f.waitForLag("stopped: ")
	produceSnapshot(2)
	f.requireFeatures("2", map[string]any{"note": "read"})
	f.requireFeatures("1", nil)
	produceSnapshot()
	f.requireFeatures("2", nil)
}

// K1342: the records of a snapshot without notifications are delayed, and cannot be counted in a topic with two partitions.
func testUnprovenSnapshot(t *testing.T, f *fixture) {
	require.NoError(t, f.broker.CreateTopic("shop.transaction", 1, nil))
	f.produceTo("shop.transaction", 0, "", fmt.Sprintf(`{"status": "END", "id": "7:100", "ts_ms": %d}`, time.Now().UnixMilli()))
	f.start(transactionalMapping, nil).requireFailure(t, "several partitions", "notification.enabled.channels=sink")
	f.waitForLag("no notification announces")
}

// K1990: the first catalog shows that a table without a row in the snapshot was rewritten, and has rows.
func testRewriteDuringSnapshot(t *testing.T, f *fixture) {
	require.NoError(t, f.broker.CreateTopic("shop.transaction", 1, nil))
	require.NoError(t, f.broker.CreateTopic("shop.message", 1, nil))
	f.produceTo("shop.transaction", 0, "", formatNotification("STARTED", 1, ""))
	f.produceTo("shop.transaction", 0, "", formatNotification("TABLE_SCAN_COMPLETED", 1,
		`"scanned_collection": "public.usage", "status": "SUCCEEDED", "total_rows_scanned": "0"`))
	f.produceTo("shop.message", 0, "", fmt.Sprintf(`{"ts_ms": 2, "source": {"lsn": 100}, "message": {"prefix": "genpin", "content": "%x"}}`,
		`{"tables": ["10 0 r d t 20 1 0 0 1 public.usage"], "sizes": ["n 0"]}`))
	f.produceTo("shop.transaction", 0, "", fmt.Sprintf(`{"status": "END", "id": "7:100", "ts_ms": %d}`, time.Now().UnixMilli()))
	f.start(transactionalMapping, nil).requireFailure(t, "had no row in the snapshot")
	f.waitForLag("rewritten")
}

// K1785: the checkpoint has only the location of the last catalog.
func testCatalogAfterRestart(t *testing.T, f *fixture) {
	require.NoError(t, f.broker.CreateTopic("shop.transaction", 1, nil))
	require.NoError(t, f.broker.CreateTopic("shop.message", 2, nil))
	f.produceTo("shop.transaction", 0, "", formatNotification("STARTED", 1, ""))
	f.produceTo("shop.transaction", 0, "", formatNotification("TABLE_SCAN_COMPLETED", 1,
		`"scanned_collection": "public.usage", "status": "SUCCEEDED", "total_rows_scanned": "0"`))
	position := 100
	produceHeartbeat := func(fileID, columnVersion int) {
		position++
		catalog := fmt.Sprintf(`{"tables": ["10 0 r d t %d %d 0 0 1 public.usage"]}`, fileID, columnVersion)
		f.produceTo("shop.message", 1, "", fmt.Sprintf(`{"ts_ms": 2, "source": {"lsn": %d, "sequence": "[\"%d\",\"1\"]"}, `+
			`"message": {"prefix": "genpin", "content": "%x"}}`, position, position-1, catalog))
		f.produceTo("shop.transaction", 0, "", fmt.Sprintf(`{"status": "END", "id": "%[1]d:%[1]d", "ts_ms": %d}`, position, time.Now().UnixMilli()))
	}
	for columnVersion := 1; columnVersion <= 2; columnVersion++ {
		capture := f.start(transactionalMapping, nil)
		for range 4 {
			produceHeartbeat(10, columnVersion)
		}
		waitUntil(t, "the checkpoint has the last catalog", func() bool {
			require.False(t, capture.hasExited())
			state, err := f.client.GetStream(t.Context(), f.name)
			return err == nil && strings.Contains(string(state.SourceCheckpoint), fmt.Sprintf(`"position":%d,`, position))
		})
		capture.stop(syscall.SIGKILL)
	}
	produceHeartbeat(20, 3)
	f.start(transactionalMapping, nil).requireFailure(t, "was rewritten")
}
