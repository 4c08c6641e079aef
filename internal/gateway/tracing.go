package gateway

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/metadata"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/node"
)

const (
	traceparentHeader   = "traceparent"
	maxTraceparentBytes = 256
	traceFlushTimeout   = time.Second
)

// tracer exports spans for the reads that their callers sample. It creates them after a read has ended, from
// the times that the loop keeps anyway, so tracing costs other reads nothing. A nil tracer does nothing.
type tracer struct {
	provider *sdktrace.TracerProvider
	spans    trace.Tracer
	clock    clock
}

// newTracer returns nil unless the OpenTelemetry environment variables ask for OTLP export.
func newTracer(ctx context.Context, n *node.Node, clock clock) (*tracer, error) {
	exporterName := os.Getenv("OTEL_TRACES_EXPORTER")
	hasEndpoint := cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT")) != ""
	if strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") || exporterName == "none" || exporterName == "" && !hasEndpoint {
		return nil, nil
	}
	if exporterName != "" && exporterName != "otlp" {
		return nil, fmt.Errorf("OTEL_TRACES_EXPORTER is %q: expected otlp or none", exporterName)
	}
	var exporter sdktrace.SpanExporter
	var err error
	switch protocol := cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL"), os.Getenv("OTEL_EXPORTER_OTLP_PROTOCOL")); protocol {
	case "grpc":
		exporter, err = otlptracegrpc.New(ctx)
	case "", "http/protobuf":
		exporter, err = otlptracehttp.New(ctx)
	default:
		err = fmt.Errorf("OTEL_EXPORTER_OTLP_PROTOCOL is %q: expected grpc or http/protobuf", protocol)
	}
	if err != nil {
		return nil, err
	}
	identity, err := resource.New(ctx,
		resource.WithAttributes(attribute.String("service.name", "genpin-gateway"), attribute.String("service.instance.id", n.Name)),
		resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(identity))
	return &tracer{clock: clock, provider: provider, spans: provider.Tracer("github.com/bilmora/genpin/internal/gateway")}, nil
}

// getTraceparent returns the traceparent of a unary gRPC call, or "".
func getTraceparent(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, traceparentHeader); len(values) > 0 {
		return values[0]
	}
	return ""
}

// recordRead exports a span for a completed read and one for each store that it used. They hold no ids or values.
func (t *tracer) recordRead(r *read.Read) {
	if t == nil || r.Traceparent == "" {
		return
	}
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{traceparentHeader: r.Traceparent})
	if !trace.SpanContextFromContext(ctx).IsSampled() {
		return
	}
	epoch := t.clock.getEpoch()
	ctx, readSpan := t.spans.Start(ctx, "genpin.v1.ReadService/GetContext", trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(epoch.Add(r.Span.Start)))
	for i, times := range r.StoreSpans {
		if times.Start == 0 {
			continue
		}
		store := string(cluster.StoreKinds[i])
		_, storeSpan := t.spans.Start(ctx, store+" store", trace.WithSpanKind(trace.SpanKindClient),
			trace.WithTimestamp(epoch.Add(times.Start)), trace.WithAttributes(attribute.String("genpin.store", store)))
		if r.Err != nil && r.Err.Metadata[apierror.KeyStore] == store {
			setSpanError(storeSpan, r.Err)
			times.End = r.Span.End
		}
		storeSpan.End(trace.WithTimestamp(epoch.Add(cmp.Or(times.End, r.Span.End))))
	}
	if r.Err != nil {
		setSpanError(readSpan, r.Err)
	} else {
		readSpan.SetAttributes(attribute.Int64("genpin.generation", int64(r.Generation)))
	}
	readSpan.End(trace.WithTimestamp(epoch.Add(max(r.Span.End, r.Span.Start))))
}

func setSpanError(span trace.Span, err *apierror.Error) {
	reason := cmp.Or(string(err.Reason), err.Code.String())
	span.SetStatus(codes.Error, reason)
	span.SetAttributes(attribute.String("error.type", reason))
}

// close exports the remaining spans, as far as a short timeout allows.
func (t *tracer) close() {
	if t != nil {
		ctx, cancel := context.WithTimeout(context.Background(), traceFlushTimeout)
		defer cancel()
		_ = t.provider.Shutdown(ctx) // traces are not worth a failed exit
	}
}
