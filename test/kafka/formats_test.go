package kafka_test

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hamba/avro/v2"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

const password = "correct-horse"

// registry serves schemas by their indexes, as Confluent's API does, to the user "capture".
type registry struct {
	url           string
	texts         []string
	schemas       []avro.Schema
	isUnavailable atomic.Bool
}

func startRegistry(t testing.TB, schemaTexts ...string) *registry {
	r := &registry{texts: schemaTexts}
	for _, text := range schemaTexts {
		parsed, err := avro.ParseWithCache(text, "", &avro.SchemaCache{})
		require.NoError(t, err)
		r.schemas = append(r.schemas, parsed)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		id, err := strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/schemas/ids/"))
		var body any = []string{"AVRO"}
		switch _, given, _ := request.BasicAuth(); {
		case given != password:
			writer.WriteHeader(http.StatusUnauthorized)
		case r.isUnavailable.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case err == nil && id < len(schemaTexts):
			body = map[string]string{"schema": r.texts[id]}
		case request.URL.Path != "/schemas/types":
			writer.WriteHeader(http.StatusNotFound)
			body = map[string]any{"error_code": 40403, "message": "Schema not found"}
		}
		_ = json.NewEncoder(writer).Encode(body) // The client may have gone.
	}))
	t.Cleanup(server.Close)
	r.url = strings.Replace(server.URL, "//", "//capture:"+password+"@", 1)
	return r
}

func (r *registry) encode(t testing.TB, id uint32, value any) string {
	encoded, err := avro.Marshal(r.schemas[id], value)
	require.NoError(t, err)
	return string(binary.BigEndian.AppendUint32([]byte{0}, id)) + string(encoded)
}

func testAvro(t *testing.T, f *fixture) {
	const fields = `{"name": "minutes", "type": ["null", "float"]},
		{"name": "fee", "type": {"type": "bytes", "logicalType": "decimal", "precision": 6, "scale": 2}}`
	schemas := startRegistry(t, `"long"`, `{"type": "record", "name": "Usage", "fields": [`+fields+`]}`,
		`{"type": "record", "name": "Usage", "fields": [`+fields+`,
			{"name": "seen", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}`)
	environment := []string{"GENPIN_SCHEMA_REGISTRY_URL=" + schemas.url}
	f.produce(schemas.encode(t, 0, int64(1)),
		schemas.encode(t, 1, map[string]any{"minutes": nil, "fee": big.NewRat(-5, 4)}))
	f.start(usageMapping, environment).requireFailure(t, `set "format: avro"`)
	const avroMapping = "max_source_lag: 1s\nformat: avro" + usageMapping
	f.start(avroMapping, nil).requireFailure(t, "set $GENPIN_SCHEMA_REGISTRY_URL")
	refused := f.start(avroMapping, []string{strings.Replace(environment[0], "@", "-wrong@", 1)})
	refused.requireFailure(t, "status 401")
	capture := f.start(avroMapping, environment)
	f.requireFeatures("1", map[string]any{"minutes": nil, "fee": -1.25})

	schemas.isUnavailable.Store(true)
	f.produce("2", schemas.encode(t, 2, map[string]any{
		"minutes": float32(0.5), "fee": big.NewRat(0, 1), "seen": time.UnixMilli(1500).UTC(),
	}))
	f.waitForLag("status 503")
	schemas.isUnavailable.Store(false)
	f.requireFeatures("2", map[string]any{"minutes": 0.5, "fee": 0.0, "seen": "1970-01-01 00:00:01.5+00"})

	f.produce("3", "\x00\x00\x00\x00\x09unknown")
	f.produce(schemas.encode(t, 0, int64(1)), "")
	f.waitForLag("--skip-bad-records usage:0:2")
	capture.stop(syscall.SIGKILL)
	f.start(avroMapping, environment, "--skip-bad-records", "usage:0:2")
	f.requireInvalid("3", "no schema with the record's id")
	f.requireFeatures("1", nil)
	require.NotContains(t, refused.getOutput()+capture.getOutput(), password)
}

// envelopeAvroSchema has the properties that Confluent's converter gives to Debezium's types.
const envelopeAvroSchema = `{"type": "record", "name": "Envelope", "namespace": "shop.public.usage", "fields": [
	{"name": "before", "default": null, "type": ["null", {"type": "record", "name": "Value", "fields": [
		{"name": "id", "type": {"type": "int", "connect.default": 0}, "default": 0},
		{"name": "fee", "type": {"type": "bytes", "scale": 2, "precision": 6, "logicalType": "decimal",
			"connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"}}},
		{"name": "rate", "type": {"type": "record", "name": "VariableScaleDecimal", "namespace": "io.debezium.data",
			"fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}],
			"connect.name": "io.debezium.data.VariableScaleDecimal"}},
		{"name": "limit", "type": "io.debezium.data.VariableScaleDecimal"},
		{"name": "seen", "default": 0, "type": [{"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}, "null"]}
	]}]},
	{"name": "after", "default": null, "type": ["null", "Value"]},
	{"name": "source", "type": {"type": "record", "name": "Source", "fields": [{"name": "connector", "type": "string"}]}},
	{"name": "op", "type": "string"}]}`

func testAvroEnvelope(t *testing.T, f *fixture) {
	schemas := startRegistry(t, envelopeAvroSchema)
	decimal := map[string]any{"scale": 1, "value": []byte{15}}
	row := map[string]any{"shop.public.usage.Value": map[string]any{
		"id": 1, "fee": big.NewRat(199, 10), "rate": decimal, "limit": decimal, "seen": map[string]any{"long": int64(1)},
	}}
	produce := func(operation string, before, after any) {
		f.produce(`{"id": 1}`, schemas.encode(t, 0, map[string]any{
			"before": before, "after": after, "op": operation, "source": map[string]any{"connector": "postgresql"},
		}))
	}
	produce("c", nil, row)
	f.start("format: avro\n"+strings.Replace(independentMapping, "[note]", "all", 1),
		[]string{"GENPIN_SCHEMA_REGISTRY_URL=" + schemas.url})
	f.requireFeatures("1", map[string]any{"fee": 19.9, "rate": 1.5, "limit": 1.5, "seen": "1970-01-01 00:00:00.000001"})
	produce("d", row, nil)
	f.requireFeatures("1", nil)
}

func testTLSAndSASL(t *testing.T, genpin *genpinCluster) {
	// Its certificate is valid for 127.0.0.1.
	server := httptest.NewTLSServer(nil)
	server.Close()
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(authorityPath, authority, 0o600))
	f := newFixture(t, genpin, kfake.TLS(&tls.Config{Certificates: server.TLS.Certificates}), kfake.EnableSASL(),
		kfake.Superuser("SCRAM-SHA-512", "capture", password), kfake.Superuser("SCRAM-SHA-256", "capture", password),
		kfake.Superuser("PLAIN", "capture", password))
	roots := server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	f.producer = f.newProducer(kgo.DialTLSConfig(&tls.Config{RootCAs: roots}),
		kgo.SASL(scram.Auth{User: "capture", Pass: password}.AsSha512Mechanism()))
	environment := []string{"GENPIN_KAFKA_USER=capture", "GENPIN_KAFKA_PASSWORD=" + password}

	f.start(usageMapping, environment, "--kafka-tls", "--kafka-sasl=plain").requireFailure(t, "certificate")
	f.start(usageMapping, nil, "--kafka-tls", "--kafka-sasl=plain").requireFailure(t, "$GENPIN_KAFKA_PASSWORD")
	refused := f.start(usageMapping, append(environment, environment[1]+"-wrong"),
		"--kafka-ca", authorityPath, "--kafka-sasl=scram-sha-512")
	refused.waitForOutput(t, "connect to Kafka")
	refused.stop(syscall.SIGKILL)
	require.NotContains(t, refused.getOutput(), password)
	for index, mechanism := range []string{"plain", "scram-sha-256", "SCRAM-SHA-512"} {
		f.produce("1", `{"minutes": `+strconv.Itoa(index)+`}`)
		capture := f.start(usageMapping, environment, "--kafka-ca", authorityPath, "--kafka-sasl", mechanism)
		f.requireFeatures("1", map[string]any{"minutes": float64(index)})
		capture.stop(syscall.SIGKILL)
	}
}
