package kafka_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// TestMissingRecords has Apache Kafka's log cleaner and Debezium's records.
func TestMissingRecords(t *testing.T) {
	if testing.Short() {
		t.Skip("starts Java servers")
	}
	t.Parallel()
	servers := startBroker(t)
	genpin := startCluster(t, cluster.Shape{PartitionCount: 1}, false)
	t.Run("expired_tombstone", func(t *testing.T) { testExpiredTombstone(t, genpin, servers) })
	t.Run("compacted_update", func(t *testing.T) { testCompactedUpdate(t, genpin, servers) })
	t.Run("delayed_snapshot", func(t *testing.T) { testDelayedSnapshot(t, newFixture(t, genpin), servers) })
}

// newCompactedFixture creates a topic with one partition. The fixture's name is that of the topic.
func newCompactedFixture(t *testing.T, genpin *genpinCluster, servers *javaServers, topic string) *fixture {
	servers.createTopic(topic, 1, map[string]*string{
		"cleanup.policy": new("compact"), "segment.ms": new("50"), "min.cleanable.dirty.ratio": new("0"),
	})
	f := &fixture{genpinCluster: genpin, t: t, name: topic, brokerAddresses: []string{servers.brokerAddress}}
	f.producer = f.newProducer()
	return f
}

// waitForRemoval repeats a record, because the log cleaner leaves the last segment as it is.
func (f *fixture) waitForRemoval(offset int64, key, value string) {
	waitUntil(f.t, fmt.Sprint("compaction has removed offset ", offset), func() bool {
		f.produceTo(f.name, 0, key, value)
		reader := f.newProducer(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{f.name: {0: kgo.NewOffset().At(offset)}}))
		defer reader.Close()
		records := reader.PollFetches(f.t.Context()).Records()
		return len(records) > 0 && records[0].Offset > offset
	})
}

// testCompactedUpdate loses the only record that would delete the item of owner 1.
func testCompactedUpdate(t *testing.T, genpin *genpinCluster, servers *javaServers) {
	const key, mappingText = `{"id": 1}`, `debezium: {topic_prefix: shop, independent_records: true}
tables: [{table: usage, topic: NAME, features: [{group: NAME, id: "NAME-{owner}", columns: [id]}]}]`
	f := newCompactedFixture(t, genpin, servers, "owners")
	formatUpdate := func(oldOwner, newOwner int) string {
		const row = `{"id": 1, "owner": %d}`
		return formatEnvelope("u", fmt.Sprintf(row, oldOwner), fmt.Sprintf(row, newOwner), "", "")
	}
	f.produceTo(f.name, 0, key, formatUpdate(1, 1))
	capture := f.start(mappingText, nil)
	f.requireFeatures("1", map[string]any{})
	capture.stop(syscall.SIGKILL)
	f.waitForRemoval(f.produceTo(f.name, 0, key, formatUpdate(1, 2)), key, formatUpdate(2, 2))
	f.start(mappingText, nil).requireFailure(t, `the previous value of column "owner"`)
}

func testExpiredTombstone(t *testing.T, genpin *genpinCluster, servers *javaServers) {
	f := newCompactedFixture(t, genpin, servers, "usage")
	waitForRemoval := func(offset int64) { f.waitForRemoval(offset, "9", `{"minutes": 9}`) }
	const mappingText = "max_source_lag: 1s" + usageMapping
	f.produce("1", `{"minutes": 1}`)
	capture := f.start(mappingText, nil)
	f.waitUntilFresh()

	// Within the default delete.retention.ms, a missing record was replaced by a later one.
	capture.stop(syscall.SIGKILL)
	offset := f.produce("2", `{"minutes": 1}`)
	f.produce("2", `{"minutes": 2}`)
	waitForRemoval(offset)
	capture = f.start(mappingText, nil)
	f.requireFeatures("2", map[string]any{"minutes": 2.0})

	capture.stop(syscall.SIGKILL)
	_, err := kadm.NewClient(f.producer).AlterTopicConfigs(t.Context(),
		[]kadm.AlterConfig{{Name: "delete.retention.ms", Value: new("1")}}, "usage")
	require.NoError(t, err)
	waitForRemoval(f.produce("1", ""))
	f.start(mappingText, nil).requireFailure(t, "may have been a tombstone", "--replace-existing-items")
	f.waitForLag("may have been a tombstone")

	_, err = kadm.NewClient(f.producer).AlterTopicConfigs(t.Context(),
		[]kadm.AlterConfig{{Name: "delete.retention.ms", Value: new("86400000")}}, "usage")
	require.NoError(t, err)
	waitUntil(t, "the broker has the setting", func() bool {
		described, err := kadm.NewClient(f.producer).DescribeTopicConfigs(t.Context(), "usage")
		require.NoError(t, err)
		return slices.ContainsFunc(described[0].Configs, func(setting kadm.Config) bool {
			return setting.Key == "delete.retention.ms" && setting.MaybeValue() == "86400000"
		})
	})
	require.NoError(t, f.client.DeleteStream(t.Context(), f.name))
	f.start(mappingText, nil, "--replace-existing-items")
	f.requireFeatures("1", nil)
	f.requireFeatures("2", map[string]any{"minutes": 2.0})
}

const scoresMapping = `
max_source_lag: 1s
debezium: {topic_prefix: shop}
tables:
  - table: scores
    features: [{group: NAME, id: "NAME-{id}", columns: [scores]}]
`

// testDelayedSnapshot copies the connector's records to the fixture's broker. It holds back one row of the snapshot,
// which is not the last, as a partition that refuses writes would. The connector violates two documented settings.
func testDelayedSnapshot(t *testing.T, f *fixture, servers *javaServers) {
	const tableTopic, logTopic, rowCount = "shop.public.scores", "shop.transaction", 30
	database := postgrestest.Start(t)
	connection, err := pgx.Connect(t.Context(), database.URL)
	require.NoError(t, err)
	_, err = connection.Exec(t.Context(), fmt.Sprintf(`CREATE TABLE scores (id int PRIMARY KEY, scores real[]);
		ALTER TABLE scores ALTER scores SET STORAGE EXTERNAL;
		INSERT INTO scores SELECT i, '{1}' FROM generate_series(2, %d) i;
		INSERT INTO scores VALUES (1, array_fill(1, ARRAY[1000]))`, rowCount))
	require.NoError(t, err)
	servers.createTopic(tableTopic, 1, nil)
	servers.createTopic(logTopic, 1, nil)
	require.NoError(t, f.broker.CreateTopic(logTopic, 1, nil))
	require.NoError(t, f.broker.CreateTopic(tableTopic, 2, nil))
	servers.startConnector(database.URL, "event.converting.failure.handling.mode=warn", "snapshot.max.threads=2")

	reader, err := kgo.NewClient(kgo.SeedBrokers(servers.brokerAddress), kgo.ConsumeTopics(tableTopic, logTopic))
	require.NoError(t, err)
	defer reader.Close()
	delayed := make(chan *kgo.Record, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var copier sync.WaitGroup
	defer copier.Wait()
	defer cancel()
	copier.Go(func() {
		for ctx.Err() == nil {
			for source := range reader.PollFetches(ctx).RecordsAll() {
				copied := &kgo.Record{Topic: source.Topic, Key: source.Key, Value: source.Value, Headers: source.Headers}
				if source.Topic == tableTopic && source.Offset == 1 {
					copied.Partition = 1
					delayed <- copied
					continue
				}
				// A retry of the producer repeats a record.
				f.producer.ProduceSync(ctx, copied, new(*copied))
			}
		}
	})
	f.start(scoresMapping, nil)
	f.waitForLag(fmt.Sprintf("topic %s has %d of %d rows", tableTopic, rowCount-1, rowCount))
	_, err = f.readEntity("2", waitTimeout)
	require.Error(t, err)

	require.NoError(t, f.producer.ProduceSync(ctx, <-delayed).FirstErr())
	for id := 2; id <= rowCount; id += 7 {
		f.requireFeatures(strconv.Itoa(id), map[string]any{"scores": "[1.0]"})
	}
	_, err = connection.Exec(ctx, "UPDATE scores SET id = 100 WHERE id = 1")
	require.NoError(t, err)
	f.requireInvalid("100", "NULL or an unchanged TOAST value")
	f.requireFeatures("1", nil)
}
