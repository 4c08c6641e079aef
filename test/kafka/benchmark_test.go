package kafka_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

var recordCount = flag.Int("records", 2_000_000, "the number of records of BenchmarkCapture")

const (
	// columnCount includes the id. Of the others, a fifth are integers, and the rest floats.
	columnCount = 50
	// rowVariantCount is the number of different rows, apart from their ids.
	rowVariantCount = 4096
	entityCount     = 500_000
	// transactionRecordCount is the size of each of Debezium's transactions.
	transactionRecordCount = 10
	benchmarkPartitions    = 6
)

func isIntegerColumn(column int) bool { return column%5 == 0 }

// newRowEncoder returns a function that gives the value of a record in JSON or in Avro, and the environment for it.
func newRowEncoder(b *testing.B, isAvro bool) (encode func(index, id int) []byte, environment []string) {
	random := rand.New(rand.NewPCG(1, 2))
	var fields []string
	for column := 1; column < columnCount; column++ {
		fields = append(fields, fmt.Sprintf(`{"name": "column_%02d", "type": %q}`,
			column, map[bool]string{true: "long", false: "float"}[isIntegerColumn(column)]))
	}
	// The id is last, so that it can be appended to a variant.
	fields = append(fields, `{"name": "id", "type": "long"}`)
	schemas := startRegistry(b, `{"type": "record", "name": "Usage", "fields": [`+strings.Join(fields, ",")+`]}`)
	variants := make([]string, rowVariantCount)
	for index := range variants {
		values := map[string]any{"id": int64(0)}
		text := "{"
		for column := 1; column < columnCount; column++ {
			name := fmt.Sprintf("column_%02d", column)
			if values[name] = random.Float32() * 1000; isIntegerColumn(column) {
				values[name] = random.Int64N(100_000)
			}
			text += fmt.Sprintf("%q:%v,", name, values[name])
		}
		if variants[index] = text + `"id":`; isAvro {
			variants[index] = strings.TrimSuffix(schemas.encode(b, 0, values), "\x00")
		}
	}
	return func(index, id int) []byte {
		value := []byte(variants[index%rowVariantCount])
		if isAvro {
			return binary.AppendVarint(value, int64(id))
		}
		return append(strconv.AppendInt(value, int64(id), 10), '}')
	}, []string{"GENPIN_SCHEMA_REGISTRY_URL=" + schemas.url}
}

// formatEnvelopeSchema returns the part of the schema in each record of Kafka Connect's JSON that describes the rows.
func formatEnvelopeSchema() string {
	row := `"type":"struct","fields":[{"type":"int64","optional":false,"field":"id"}`
	for column := 1; column < columnCount; column++ {
		row += fmt.Sprintf(`,{"type":%q,"optional":true,"field":"column_%02d"}`,
			map[bool]string{true: "int64", false: "float"}[isIntegerColumn(column)], column)
	}
	return fmt.Sprintf(`{"type":"struct","fields":[{%[1]s],"field":"before"},{%[1]s],"field":"after"}]}`, row)
}

// BenchmarkCapture measures how fast one process, from its start, makes a backlog in Apache Kafka visible.
// Run it with -benchtime 1x.
func BenchmarkCapture(b *testing.B) {
	for _, variant := range []string{"json", "avro", "debezium", "debezium-schemas"} {
		b.Run(variant, func(b *testing.B) {
			servers := startBroker(b)
			servers.createTopic("usage", benchmarkPartitions, nil)
			servers.createTopic("shop.transaction", 1, nil)
			producer, err := kgo.NewClient(kgo.SeedBrokers(servers.brokerAddress),
				kgo.ProducerBatchCompression(kgo.Lz4Compression()))
			require.NoError(b, err)
			defer producer.Close()
			produce := func(topic string, key, value []byte) {
				producer.Produce(b.Context(), &kgo.Record{Topic: topic, Key: key, Value: value}, func(_ *kgo.Record, err error) {
					assert.NoError(b, err)
				})
			}
			produceEnd := func(position, changeCount int) {
				produce("shop.transaction", nil, fmt.Appendf(nil, `{"status":"END","id":"%[1]d:%[1]d","ts_ms":%d,`+
					`"data_collections":[{"data_collection":"public.usage","event_count":%d}]}`,
					position, time.Now().UnixMilli(), changeCount))
			}
			produce("shop.transaction", nil, []byte(formatNotification("STARTED", 1, "")))
			produce("shop.transaction", nil, []byte(formatNotification("TABLE_SCAN_COMPLETED", 1,
				`"scanned_collection": "public.usage", "status": "SUCCEEDED", "total_rows_scanned": "0"`)))
			encodeRow, environment := newRowEncoder(b, variant == "avro")
			envelopeSchema := formatEnvelopeSchema()
			for index := range *recordCount {
				id := index % entityCount
				value := encodeRow(index, id)
				if strings.HasPrefix(variant, "debezium") {
					position := index/transactionRecordCount + 2
					number := index%transactionRecordCount + 1
					value = []byte(formatEnvelope("u", "null", string(value),
						fmt.Sprintf(`,"lsn":%[1]d,"sequence":"[\"%[1]d\",\"%[1]d\"]"`, position-1),
						fmt.Sprintf(`,"transaction":{"id":"%d:1","data_collection_order":%d}`, position, number)))
					if number == 1 {
						produce("shop.transaction", nil, fmt.Appendf(nil, `{"status":"BEGIN","id":"%d:1"}`, position))
						produceEnd(position, min(transactionRecordCount, *recordCount-index))
					}
				}
				if variant == "debezium-schemas" {
					value = fmt.Appendf(nil, `{"schema":%s,"payload":%s}`, envelopeSchema, value)
				}
				produce("usage", fmt.Appendf(nil, `{"id":%d}`, id), value)
			}
			require.NoError(b, producer.Flush(b.Context()))
			f := &fixture{genpinCluster: startCluster(b, cluster.Shape{PartitionCount: 1}, false), t: b, name: "usage"}
			mappingText := map[string]string{
				"json": usageMapping, "avro": "format: avro" + usageMapping,
				"debezium": strings.Replace(transactionalMapping, "[note]", "all", 1),
			}[strings.TrimSuffix(variant, "-schemas")]
			ctx, cancel := context.WithCancel(b.Context())
			var heartbeats sync.WaitGroup
			defer heartbeats.Wait()
			defer cancel()
			heartbeats.Go(func() {
				for position := *recordCount + 2; wait.Sleep(ctx, 100*time.Millisecond) == nil; position++ {
					produceEnd(position, 0)
				}
				assert.NoError(b, producer.Flush(b.Context()))
			})

			b.ResetTimer()
			capture := f.startCapture(b, "name: usage\n"+strings.ReplaceAll(mappingText, "NAME", "usage"), environment,
				"--brokers", servers.brokerAddress)
			features, err := f.readFresh(strconv.Itoa((*recordCount - 1) % entityCount))
			b.StopTimer()
			require.NoError(b, err)
			require.Len(b, features, columnCount-1)
			capture.stop(syscall.SIGTERM)
			state := capture.command.ProcessState
			b.ReportMetric(float64(*recordCount)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(float64((state.UserTime()+state.SystemTime()).Microseconds())/float64(*recordCount), "CPU-µs/event")
			b.ReportMetric(float64(state.SysUsage().(*syscall.Rusage).Maxrss)/1024, "peak-MiB")
		})
	}
}
