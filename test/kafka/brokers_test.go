package kafka_test

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/bilmora/genpin/internal/cluster/clustertest"
)

// testDeposedLeader gives the brokers the request that KRaft's brokers forward to their controller.
func testDeposedLeader(_ *testing.T, f *fixture) {
	var isCutOff atomic.Bool
	f.broker.ControlKey(kmsg.ApiVersions.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		response := request.ResponseKind().(*kmsg.ApiVersionsResponse)
		versions := kversion.V3_9_0()
		versions.SetMaxKeyVersion(kmsg.DescribeQuorum.Int16(), 0)
		versions.EachMaxKeyVersion(func(key, version int16) {
			response.ApiKeys = append(response.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key, MaxVersion: version})
		})
		return response, nil, true
	})
	f.broker.ControlKey(kmsg.DescribeQuorum.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		response := request.ResponseKind().(*kmsg.DescribeQuorumResponse)
		if response.ErrorCode = kerr.ClusterAuthorizationFailed.Code; isCutOff.Load() {
			response.ErrorCode = kerr.RequestTimedOut.Code
		}
		return response, nil, true
	})
	f.produce("1", `{"minutes": 1}`)
	f.start("max_source_lag: 1s"+usageMapping, nil)
	f.requireFeatures("1", map[string]any{"minutes": 1.0})
	isCutOff.Store(true)
	f.waitForLag("does not reach Kafka's controller")
	isCutOff.Store(false)
	f.waitUntilFresh()
}

// K1830: a new leader's end offset proves nothing until it has shown that it has the applied records.
func testNewLeader(t *testing.T, f *fixture) {
	var isAnswering atomic.Bool
	var epochEnd atomic.Int64
	f.broker.ControlKey(kmsg.OffsetForLeaderEpoch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		part := kmsg.OffsetForLeaderEpochResponseTopicPartition{EndOffset: epochEnd.Load()}
		if !isAnswering.Load() {
			part.ErrorCode = kerr.KafkaStorageError.Code
		}
		response := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		response.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{
			{Topic: "usage", Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{part}},
		}
		return response, nil, true
	})
	electLeader := func() { require.NoError(t, f.broker.MoveTopicPartition("usage", 0, 1-f.broker.LeaderFor("usage", 0))) }
	epochEnd.Store(f.produce("1", `{"minutes": 1}`) + 1)
	capture := f.start("max_source_lag: 1s"+usageMapping, nil)
	f.requireFeatures("1", map[string]any{"minutes": 1.0})
	electLeader()
	f.waitForLag("with its new leader")
	isAnswering.Store(true)
	f.waitUntilFresh()
	epochEnd.Store(0)
	electLeader()
	capture.waitForOutput(t, "was truncated to offset 0")
}

func testUnrelatedBroker(t *testing.T, f *fixture) {
	for partition := range int32(2) {
		require.NoError(t, f.broker.MoveTopicPartition("usage", partition, 0))
	}
	var leaderCount, otherCount atomic.Int64
	f.broker.ControlKey(kmsg.Metadata.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		if f.broker.CurrentNode() == 0 {
			leaderCount.Add(1)
		} else {
			otherCount.Add(1)
		}
		return nil, nil, false
	})
	f.start(usageMapping, nil)
	f.waitUntilFresh()
	waitUntil(t, "20 consecutive descriptions have gone to the leader", func() bool {
		if otherCount.Swap(0) > 0 {
			leaderCount.Store(0)
		}
		return leaderCount.Load() >= 20
	})
}

func testRemovedTopic(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	capture := f.start(usageMapping, nil)
	f.waitUntilFresh()
	capture.stop(syscall.SIGKILL)
	require.NoError(t, f.broker.CreateTopic("usage-v2", 1, nil))
	f.start(strings.Replace(usageMapping, "usage", "usage-v2", 1), nil).requireFailure(t, "topic usage has left the mapping")
}

func testDroppedColumn(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1, "faxes": 1}`)
	f.start(usageMapping, nil)
	f.waitUntilFresh()
	drop := exec.Command(clustertest.GetBinary(t), "schema", "drop-column", f.name, "faxes", "--config", f.configPath)
	output, err := drop.CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.produce("1", `{"minutes": 2}`)
	f.produce("2", `{"minutes": 2, "faxes": 1}`)
	f.requireFeatures("1", map[string]any{"minutes": 2.0})
	f.requireFeatures("2", map[string]any{"minutes": 2.0})
}

func testUnusualAvroSchema(t *testing.T, f *fixture) {
	const fields = `{"name": "minutes", "type": "int"}`
	schemas := startRegistry(t, `{"type": "record", "name": "Usage", "fields": [`+fields+`]}`)
	schemas.texts[0] = `{"type": "record", "name": "Usage", "namespace": "my-shop", "fields": [` + fields +
		`, {"name": "größe", "type": ["string", "null"], "default": null}]}`
	f.produce("1", schemas.encode(t, 0, map[string]any{"minutes": 1})+"\x02")
	f.start("format: avro"+strings.Replace(usageMapping, "all", "[minutes]", 1), []string{"GENPIN_SCHEMA_REGISTRY_URL=" + schemas.url})
	f.requireFeatures("1", map[string]any{"minutes": 1.0})
}

func testSnapshotAfterRetention(t *testing.T, f *fixture) {
	const logTopic = "shop.transaction"
	require.NoError(t, f.broker.CreateTopic(logTopic, 1, nil))
	f.produceTo(logTopic, 0, "", formatNotification("STARTED", 1, ""))
	var offsets kadm.Offsets
	offsets.AddOffset(logTopic, 0, 1, -1)
	_, err := kadm.NewClient(f.producer).DeleteRecords(t.Context(), offsets)
	require.NoError(t, err)
	produceEnd := func(position int) {
		f.produceTo(logTopic, 0, "", fmt.Sprintf(`{"status": "END", "id": "%[1]d:%[1]d", "ts_ms": 10000}`, position))
	}
	produceEnd(100)
	f.start(transactionalMapping, nil).requireFailure(t, "so that it takes a new snapshot")

	f.produceTo(logTopic, 0, "", formatNotification("STARTED", 2, ""))
	f.produce("", formatEnvelope("r", "null", `{"id": 1, "note": "read"}`, `, "lsn": 150`, `, "ts_ms": 2`))
	f.produceTo(logTopic, 0, "", formatNotification("TABLE_SCAN_COMPLETED", 2,
		`"scanned_collection": "public.usage", "status": "SUCCEEDED", "total_rows_scanned": "1"`))
	produceEnd(200)
	capture := f.start(transactionalMapping, nil)
	waitUntil(t, "the snapshot is saved", func() bool {
		require.False(t, capture.hasExited())
		state, err := f.client.GetStream(t.Context(), f.name)
		return err == nil && strings.Contains(string(state.SourceCheckpoint), `"applied":200`)
	})
}
