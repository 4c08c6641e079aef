package kafka_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestRecords(t *testing.T) {
	t.Parallel()
	genpin := startCluster(t, cluster.Shape{PartitionCount: 1}, false)
	for name, run := range map[string]func(*testing.T, *fixture){
		"updates_and_tombstones":  testUpdatesAndTombstones,
		"bad_records":             testBadRecords,
		"record_without_key":      testRecordWithoutKey,
		"replaced_items":          testReplacedItems,
		"restart":                 testRestart,
		"read_committed":          testReadCommitted,
		"new_partition":           testNewPartition,
		"move_across_restart":     testMoveAcrossRestart,
		"compacted_end":           testCompactedEnd,
		"lost_offsets":            testLostOffsets,
		"recreated_topic":         testRecreatedTopic,
		"broker_outage":           testBrokerOutage,
		"changed_mapping":         testChangedMapping,
		"deposed_leader":          testDeposedLeader,
		"unrelated_broker":        testUnrelatedBroker,
		"removed_topic":           testRemovedTopic,
		"dropped_column":          testDroppedColumn,
		"unusual_avro_schema":     testUnusualAvroSchema,
		"retention":               testSnapshotAfterRetention,
		"avro":                    testAvro,
		"avro_envelope":           testAvroEnvelope,
		"independent_envelopes":   testIndependentEnvelopes,
		"missing_metadata":        testMissingMetadata,
		"stop_and_snapshot":       testStopAndSnapshot,
		"catalog_after_restart":   testCatalogAfterRestart,
		"new_leader":              testNewLeader,
		"unproven_snapshot":       testUnprovenSnapshot,
		"rewrite_during_snapshot": testRewriteDuringSnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, newFixture(t, genpin))
		})
	}
	t.Run("tls_and_sasl", func(t *testing.T) {
		t.Parallel()
		testTLSAndSASL(t, genpin)
	})
}

func testUpdatesAndTombstones(_ *testing.T, f *fixture) {
	f.produce("1", `{"id": 1, "minutes": 5, "plan": null}`)
	f.produceTo("usage", 1, `{"id":2}`, `{"minutes": 0.25}`)
	f.start(usageMapping, nil)
	f.requireFeatures("1", map[string]any{"minutes": 5.0})
	f.requireFeatures("2", map[string]any{"minutes": 0.25})
	f.produce("1", `{"id": 1.0, "plan": "gold", "roaming": true, "cells": [1, 2]}`)
	f.produceTo("usage", 1, `"2"`, "")
	f.requireFeatures("1", map[string]any{"minutes": nil, "plan": "gold", "roaming": true, "cells": "[1,2]"})
	f.requireFeatures("2", nil)
}

func testBadRecords(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	capture := f.start(usageMapping, nil, "--skip-bad-records", "usage:0:3")
	f.requireFeatures("1", map[string]any{"minutes": 1.0})
	f.produce("1", `{"minutes": 2, "secret": "unfinished`)
	f.produce("2", `{"minutes": "many"}`)
	f.produce("", "\x00\x01 neither key nor value")
	f.produce("3", fmt.Sprintf(`{%q: 1}`, strings.Repeat("x", 300)))
	f.produce("4", `{"minutes": 4}`)
	f.requireFeatures("4", map[string]any{"minutes": 4.0})
	f.requireInvalid("1", "topic usage, partition 0, offset 1")
	f.requireInvalid("2", "minutes")
	f.requireInvalid("3", "the name of a field")
	require.Contains(t, f.listMarkedRecords(), "topic usage, partition 0, offset 3")
	capture.waitForOutput(t, "marked an item as invalid")
	require.NotContains(t, capture.getOutput(), "unfinished")
	f.produce("1", `{"minutes": 3}`)
	f.requireFeatures("1", map[string]any{"minutes": 3.0})
}

func testRecordWithoutKey(t *testing.T, f *fixture) {
	const mappingText = "max_source_lag: 1s" + usageMapping
	f.produce("1", `{"minutes": 1}`)
	capture := f.start(mappingText, nil)
	f.waitUntilFresh()
	f.produce("", `{"id": 1, "minutes": 2`)
	f.waitForLag("--skip-bad-records usage:0:1")
	capture.stop(syscall.SIGKILL)
	f.start(mappingText, nil, "--skip-bad-records", "usage:1").requireFailure(t, "expected TOPIC:PARTITION:OFFSET")
	f.start(mappingText, nil, "--skip-bad-records", "usage:0:1")
	f.requireFeatures("1", map[string]any{"minutes": 1.0})
	f.produce("", `{"id": 1, "minutes": 3`)
	f.waitForLag("--skip-bad-records usage:0:2")
}

func testReplacedItems(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	f.produce("2", `{"minutes": 2}`)
	capture := f.start(usageMapping, nil)
	f.waitUntilFresh()
	capture.stop(syscall.SIGKILL)
	require.NoError(t, f.broker.DeleteRecords("usage", 0, 1))
	require.NoError(t, f.client.DeleteStream(t.Context(), f.name))
	capture = f.start(usageMapping, nil, "--replace-existing-items")
	f.requireFeatures("1", nil)
	capture.stop(syscall.SIGKILL)
	f.produce("3", `{"minutes": 3}`)
	f.start(usageMapping, nil, "--replace-existing-items")
	f.requireFeatures("2", map[string]any{"minutes": 2.0})
	f.requireFeatures("3", map[string]any{"minutes": 3.0})
}

func testRestart(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	first := f.start(usageMapping, nil)
	f.waitUntilFresh()
	before, err := f.readEntity("1", waitTimeout)
	require.NoError(t, err)
	first.stop(syscall.SIGKILL)
	f.produce("2", `{"minutes": 2}`)
	second := f.start(usageMapping, nil)
	f.requireFeatures("2", map[string]any{"minutes": 2.0})
	f.start(usageMapping, nil)
	second.requireFailure(t, "another capture")
	f.waitUntilFresh()
	after, err := f.readEntity("1", waitTimeout)
	require.NoError(t, err)
	require.Equal(t, before.Features[0].WrittenGeneration, after.Features[0].WrittenGeneration, "it was applied twice")
}

func testReadCommitted(t *testing.T, f *fixture) {
	f.start("max_source_lag: 1s"+usageMapping, nil)
	f.waitUntilFresh()
	transactional := f.newProducer(kgo.TransactionalID("usage"), kgo.TransactionTimeout(waitTimeout))
	for index, outcome := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort} {
		require.NoError(t, transactional.BeginTransaction())
		produced := &kgo.Record{Topic: "usage", Value: fmt.Appendf(nil, `{"id": 1, "minutes": %d}`, index)}
		require.NoError(t, transactional.ProduceSync(t.Context(), produced).FirstErr())
		f.waitForLag("topic usage, partition 0")
		require.NoError(t, transactional.EndTransaction(t.Context(), outcome))
		f.requireFeatures("1", map[string]any{"minutes": 0.0})
	}
}

func testNewPartition(t *testing.T, f *fixture) {
	addPartition := func() {
		_, err := kadm.NewClient(f.producer).CreatePartitions(t.Context(), 1, "usage")
		require.NoError(t, err)
		f.producer = f.newProducer()
	}
	capture := f.start(usageMapping, nil)
	f.produce("1", `{"minutes": 1}`)
	f.waitUntilFresh()
	addPartition()
	f.produceTo("usage", 2, "1", `{"minutes": 2}`)
	f.requireFeatures("1", map[string]any{"minutes": 2.0})

	// Key 1 moves to the new partition, and key 2 between old ones. Key 1's older records take several fetches.
	capture.stop(syscall.SIGKILL)
	f.producer = f.newProducer(kgo.ProducerBatchCompression(kgo.NoCompression()))
	for range 6 {
		f.produceTo("usage", 2, "1", `{"minutes": 3}`+strings.Repeat(" ", 700_000))
	}
	f.produceTo("usage", 2, "2", `{"minutes": 3}`)
	f.produceTo("usage", 2, "3", `{"minutes": 3}`)
	addPartition()
	f.produceTo("usage", 3, "1", `{"minutes": 4}`)
	f.produceTo("usage", 0, `{"id": 2}`, "")
	f.start(usageMapping, nil)
	f.requireInvalid("1", "Kafka does not say which is newer")
	f.requireInvalid("2", "Kafka does not say which is newer")
	f.requireFeatures("3", map[string]any{"minutes": 3.0})
	f.produceTo("usage", 3, "1", `{"minutes": 4}`)
	f.requireFeatures("1", map[string]any{"minutes": 4.0})
}

// testMoveAcrossRestart has capture apply the newer record of a key, and read the older one only after a restart.
func testMoveAcrossRestart(t *testing.T, f *fixture) {
	capture := f.start(usageMapping, nil)
	f.waitUntilFresh()
	blocking := f.newProducer(kgo.TransactionalID("usage"), kgo.TransactionTimeout(waitTimeout))
	require.NoError(t, blocking.BeginTransaction())
	blocker := &kgo.Record{Topic: "usage", Value: []byte(`{"id": 9}`)}
	require.NoError(t, blocking.ProduceSync(t.Context(), blocker).FirstErr())
	f.produceTo("usage", 0, "1", `{"minutes": 1}`)
	f.produceTo("usage", 1, "1", `{"minutes": 2}`)
	waitUntil(t, "the newer record is visible", func() bool {
		response, err := f.readEntity("1", waitTimeout)
		return err == nil && len(response.Features) > 0
	})
	capture.stop(syscall.SIGKILL)
	require.NoError(t, blocking.EndTransaction(t.Context(), kgo.TryAbort))
	f.start(usageMapping, nil)
	f.requireInvalid("1", "Kafka does not say which is newer")
}

func testLostOffsets(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	capture := f.start(usageMapping, nil)
	f.waitUntilFresh()
	capture.stop(syscall.SIGKILL)
	f.produce("1", `{"minutes": 2}`)
	f.produce("2", `{"minutes": 3}`)
	require.NoError(t, f.broker.DeleteRecords("usage", 0, 2))
	f.start(usageMapping, nil).requireFailure(t, "offsets 1 to 1 of topic usage, partition 0 were deleted")
	f.waitForLag("")

	require.NoError(t, f.client.DeleteStream(t.Context(), f.name))
	f.start(usageMapping, nil).waitForOutput(t, "first records were deleted")
	f.requireFeatures("2", map[string]any{"minutes": 3.0})
}

func testRecreatedTopic(t *testing.T, f *fixture) {
	f.produce("1", `{"minutes": 1}`)
	capture := f.start("max_source_lag: 1s"+usageMapping, nil)
	f.waitUntilFresh()
	require.NoError(t, f.broker.DeleteTopic("usage"))
	require.NoError(t, f.broker.CreateTopic("usage", 2, nil))
	f.producer = f.newProducer()
	f.produce("1", `{"minutes": 2}`)
	f.produce("1", `{"minutes": 3}`)
	const cause = "topic usage was deleted or created anew"
	capture.waitForOutput(t, cause)
	f.waitForLag(cause)
	capture.stop(syscall.SIGKILL)
	f.start(usageMapping, nil).requireFailure(t, cause)
	response, err := f.readEntity("1", waitTimeout)
	require.NoError(t, err)
	require.Equal(t, 1.0, response.Features[0].Values.AsMap()["minutes"])
}

func testBrokerOutage(t *testing.T, f *fixture) {
	capture := f.start("max_source_lag: 1s"+usageMapping, nil)
	f.produce("1", `{"minutes": 1}`)
	f.waitUntilFresh()
	f.broker.ShufflePartitionLeaders()
	f.produce("1", `{"minutes": 2}`)
	f.requireFeatures("1", map[string]any{"minutes": 2.0})
	f.broker.Close()
	f.waitForLag("reconnecting")
	require.False(t, capture.hasExited())
}

func testChangedMapping(t *testing.T, f *fixture) {
	running := f.start(usageMapping, nil)
	f.waitUntilFresh()
	f.start(strings.Replace(usageMapping, "all", "[minutes]", 1), nil).requireFailure(t, "mapping of topic usage differs")
	f.start(strings.Replace(usageMapping, "usage", "usgae", 1), nil).requireFailure(t, "topic usgae does not exist")
	f.waitUntilFresh()
	require.False(t, running.hasExited(), "a refused capture must not fence the running one")
}
