package kafka_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// usageMapping has NAME where a fixture puts its name.
const usageMapping = `
tables:
  - topic: usage
    key: [id]
    features: [{group: NAME, id: "NAME-{id}", columns: all}]
`

// fixture is a broker of its own, and a name for a stream, a feature group and ids in a shared cluster.
type fixture struct {
	*genpinCluster
	t        testing.TB
	name     string
	broker   *kfake.Cluster
	producer *kgo.Client
	// brokerAddresses are those of broker, or of Apache Kafka.
	brokerAddresses []string
}

// newFixture starts a broker whose topic "usage" has two partitions.
func newFixture(t testing.TB, genpin *genpinCluster, brokerOptions ...kfake.Opt) *fixture {
	broker, err := kfake.NewCluster(append(brokerOptions, kfake.NumBrokers(2), kfake.SeedTopics(2, "usage"))...)
	require.NoError(t, err)
	t.Cleanup(broker.Close)
	name := strings.ToLower(t.Name()[strings.LastIndex(t.Name(), "/")+1:])
	f := &fixture{genpinCluster: genpin, t: t, name: name, broker: broker, brokerAddresses: broker.ListenAddrs()}
	f.producer = f.newProducer()
	return f
}

func (f *fixture) newProducer(options ...kgo.Opt) *kgo.Client {
	producer, err := kgo.NewClient(append(options, kgo.SeedBrokers(f.brokerAddresses...),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))...)
	require.NoError(f.t, err)
	f.t.Cleanup(producer.Close)
	return producer
}

// produceTo writes a tombstone for an empty value. It returns the record's offset.
func (f *fixture) produceTo(topic string, partition int32, key, value string) int64 {
	f.t.Helper()
	produced := &kgo.Record{Topic: topic, Partition: partition, Key: []byte(key)}
	if value != "" {
		produced.Value = []byte(value)
	}
	require.NoError(f.t, f.producer.ProduceSync(f.t.Context(), produced).FirstErr())
	return produced.Offset
}

func (f *fixture) produce(key, value string) int64 { return f.produceTo("usage", 0, key, value) }

func (f *fixture) start(mappingText string, environment []string, flags ...string) *process {
	mappingText = fmt.Sprintf("name: %s\n%s", f.name, strings.ReplaceAll(mappingText, "NAME", f.name))
	flags = append(flags, "--brokers", strings.Join(f.brokerAddresses, ","))
	return f.startCapture(f.t, mappingText, environment, flags...)
}

func (f *fixture) readEntity(id string, maxStaleness time.Duration) (*genpinv1.GetContextResponse, error) {
	query := &genpinv1.FeatureQuery{EntityId: f.name + "-" + id, Groups: []string{f.name}}
	return f.read(f.t.Context(), &genpinv1.GetContextRequest{Features: query, MaxStaleness: durationpb.New(maxStaleness)})
}

// waitUntilFresh waits until everything before the call is visible.
func (f *fixture) waitUntilFresh() {
	f.t.Helper()
	f.requireFeatures("unused", nil)
}

// readFresh returns the features of an entity without its id, or nil, at a generation whose staleness says that it
// has everything before the call.
func (f *fixture) readFresh(id string) (features map[string]any, err error) {
	f.t.Helper()
	startTime := time.Now()
	// Until the stream has been opened, which precedes its first checkpoint, staleness leaves it out.
	waitUntil(f.t, "the stream has a checkpoint", func() bool {
		state, err := f.client.GetStream(f.t.Context(), f.name)
		return err == nil && len(state.SourceCheckpoint) > 0
	})
	var response *genpinv1.GetContextResponse
	waitUntil(f.t, "the stream is fresh", func() bool {
		response, err = f.readEntity(id, time.Since(startTime))
		return err == nil || apierror.GetReason(err) == apierror.InvalidItem
	})
	for _, group := range response.GetFeatures() {
		features = group.Values.AsMap()
		delete(features, "id")
	}
	return features, err
}

func (f *fixture) requireFeatures(id string, expected map[string]any) {
	f.t.Helper()
	features, err := f.readFresh(id)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, features)
}

func (f *fixture) requireInvalid(id, expectedCause string) {
	f.t.Helper()
	_, err := f.readFresh(id)
	require.ErrorContains(f.t, err, expectedCause)
}

// waitForLag waits until a default read fails, and names a status with expectedStatus.
func (f *fixture) waitForLag(expectedStatus string) {
	f.t.Helper()
	waitUntil(f.t, "a read fails with "+expectedStatus, func() bool {
		query := &genpinv1.FeatureQuery{EntityId: "unused", Groups: []string{f.name}}
		_, err := f.read(f.t.Context(), &genpinv1.GetContextRequest{Features: query})
		return apierror.GetReason(err) == apierror.SourceLagging && strings.Contains(err.Error(), expectedStatus)
	})
}

// listMarkedRecords returns the rows of the group's marks, after waitUntilFresh.
func (f *fixture) listMarkedRecords() (rows []string) {
	f.waitUntilFresh()
	generation, err := f.client.CreateSourceMarker(f.t.Context())
	require.NoError(f.t, err)
	require.NoError(f.t, f.client.ListInvalidItems(f.t.Context(), genpinv1.Store_STORE_FEATURE, generation,
		func(mark *genpinv1.MarkInvalid) error {
			if mark.Item.Group == f.name {
				rows = append(rows, mark.Row)
			}
			return nil
		}))
	slices.Sort(rows)
	return slices.Compact(rows)
}
