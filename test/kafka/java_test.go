package kafka_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
)

const jarsVariable = "GENPIN_KAFKA_JARS"

// javaServers are an Apache Kafka broker and a standalone Kafka Connect worker with Debezium's connector.
type javaServers struct {
	t                 testing.TB
	directory         string
	brokerAddress     string
	workerAddress     string
	broker, connector *process
	// The broker's listener at proxiedAddress tells its clients to connect to proxyAddress.
	proxiedAddress, proxyAddress string
	// offsetInterval spaces the worker's saves of its offsets.
	offsetInterval time.Duration
}

// startBroker starts a broker whose new topics have three partitions.
func startBroker(t testing.TB) *javaServers {
	_, err := exec.LookPath("java")
	if jars, _ := filepath.Glob(filepath.Join(os.Getenv(jarsVariable), "kafka_*.jar")); len(jars) == 0 {
		err = errors.New("$" + jarsVariable + " is not their directory")
	}
	clustertest.RequireDependency(t, err, "Java 17 and the dependencies of test/kafka/pom.xml")
	addresses := reserveAddresses(t, 5)
	s := &javaServers{t: t, directory: t.TempDir(), brokerAddress: addresses[0], workerAddress: addresses[2]}
	s.proxiedAddress, s.proxyAddress = addresses[3], addresses[4]
	s.offsetInterval = time.Hour
	s.writeFile("broker.properties", fmt.Sprintf(`process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://%[1]s,CONTROLLER://%[2]s,PROXIED://%[3]s
advertised.listeners=PLAINTEXT://%[1]s,PROXIED://%[4]s
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,PROXIED:PLAINTEXT
controller.listener.names=CONTROLLER
controller.quorum.voters=1@%[2]s
log.dirs=data
num.partitions=3
log.index.size.max.bytes=65536
log.cleaner.backoff.ms=100
log.cleaner.dedupe.buffer.size=4194304
broker.heartbeat.interval.ms=500
broker.session.timeout.ms=4000
initial.broker.registration.timeout.ms=300000
`, s.brokerAddress, addresses[1], s.proxiedAddress, s.proxyAddress))
	output, err := s.newJavaCommand("kafka.tools.StorageTool", "format",
		"--cluster-id", "Z2VucGluLWthZmthLXRlcw", "--config", "broker.properties").CombinedOutput()
	require.NoError(t, err, "%s", output)
	s.restartBroker()
	return s
}

func (s *javaServers) writeFile(name, content string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, name), []byte(content), 0o600))
}

func (s *javaServers) newJavaCommand(arguments ...string) *exec.Cmd {
	options := []string{
		"-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Djava.io.tmpdir=" + s.directory,
		"-Djava.net.preferIPv4Stack=true", "-Dorg.slf4j.simpleLogger.showDateTime=true",
		"-cp", filepath.Join(os.Getenv(jarsVariable), "*"),
	}
	command := exec.Command("java", append(options, arguments...)...)
	command.Dir = s.directory
	return command
}

// startJava starts a server, and logs the end of its output if the test fails.
func (s *javaServers) startJava(mainClass string, arguments ...string) *process {
	server := startProcess(s.t, s.newJavaCommand(append([]string{mainClass}, arguments...)...), io.Discard)
	s.t.Cleanup(func() {
		if output := server.getOutput(); s.t.Failed() {
			s.t.Logf("%s:\n%s", mainClass, output[max(len(output)-8000, 0):])
		}
	})
	return server
}

func (s *javaServers) restartBroker() {
	s.broker = s.startJava("kafka.Kafka", "broker.properties")
	s.broker.waitForOutput(s.t, "Kafka Server started")
}

func (s *javaServers) createTopic(name string, partitionCount int32, settings map[string]*string) {
	kafkaClient, err := kgo.NewClient(kgo.SeedBrokers(s.brokerAddress))
	require.NoError(s.t, err)
	defer kafkaClient.Close()
	// On a busy machine, the controller can take the broker for lost for a moment.
	waitUntil(s.t, "topic "+name+" is created", func() bool {
		_, err := kadm.NewClient(kafkaClient).CreateTopic(s.t.Context(), partitionCount, 1, settings, name)
		return err == nil || errors.Is(err, kerr.TopicAlreadyExists)
	})
}

// startConnector starts a worker that by default saves its offsets only when its task stops. After SIGKILL, the next
// one therefore repeats everything since then. The connector's settings are those of docs/capture-kafka.md,
// except for those that overrides has.
func (s *javaServers) startConnector(sourceURL string, overrides ...string) {
	source, err := url.Parse(sourceURL)
	require.NoError(s.t, err)
	password, _ := source.User.Password()
	s.writeFile("worker.properties", fmt.Sprintf(`bootstrap.servers=%s
listeners=http://%s
key.converter=org.apache.kafka.connect.json.JsonConverter
value.converter=org.apache.kafka.connect.json.JsonConverter
value.converter.replace.null.with.default=false
offset.storage.file.filename=offsets
offset.flush.interval.ms=%d
offset.flush.timeout.ms=60000
task.shutdown.graceful.timeout.ms=60000
plugin.discovery=service_load
producer.compression.type=lz4
`, s.brokerAddress, s.workerAddress, s.offsetInterval.Milliseconds()))
	s.writeFile("connector.properties", fmt.Sprintf(`name=shop
connector.class=io.debezium.connector.postgresql.PostgresConnector
database.hostname=%s
database.port=%s
database.user=postgres
database.password=%s
database.dbname=postgres
plugin.name=pgoutput
topic.prefix=shop
poll.interval.ms=50
slot.retry.delay.ms=1000
slot.max.retries=100
`, source.Hostname(), source.Port(), password)+readDocumentedSettings(s.t)+strings.Join(overrides, "\n"))
	s.connector = s.startJava("org.apache.kafka.connect.cli.ConnectStandalone",
		"worker.properties", "connector.properties")
}

// readDocumentedSettings returns the connector's settings for JSON from docs/capture-kafka.md.
func readDocumentedSettings(t testing.TB) string {
	manual, err := os.ReadFile("../../docs/capture-kafka.md")
	require.NoError(t, err)
	_, settings, _ := strings.Cut(string(manual), "```properties\n")
	settings, _, isFound := strings.Cut(settings, "value.converter.")
	require.True(t, isFound)
	return settings
}

// stopConnectorCleanly ends the connector's task, which saves its offsets, and then kills the worker. After SIGTERM, the
// worker can wait forever for its REST server, before it has stopped the task.
func (s *javaServers) stopConnectorCleanly() {
	s.callWorker(http.MethodPut, "stop")
	require.FileExists(s.t, filepath.Join(s.directory, "offsets"))
	s.connector.stop(syscall.SIGKILL)
}

// restartTask also saves the offsets.
func (s *javaServers) restartTask() { s.callWorker(http.MethodPost, "tasks/0/restart") }

// callWorker repeats a request about the connector until it succeeds.
func (s *javaServers) callWorker(method, path string) {
	address := "http://" + s.workerAddress + "/connectors/shop/" + path
	httpClient := &http.Client{Timeout: waitTimeout}
	waitUntil(s.t, "the worker accepts "+path, func() bool {
		request, err := http.NewRequestWithContext(s.t.Context(), method, address, nil)
		require.NoError(s.t, err)
		response, err := httpClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusNoContent
	})
}

// reserveAddresses returns loopback addresses that stay reserved while their servers are stopped.
func reserveAddresses(t testing.TB, count int) (addresses []string) {
	reservation := &cluster.Config{}
	t.Cleanup(reservation.ReleasePorts)
	for range count {
		spec := &cluster.Node{}
		require.NoError(t, reservation.AssignPorts([]*cluster.Node{spec}))
		addresses = append(addresses, spec.Address)
	}
	return addresses
}
