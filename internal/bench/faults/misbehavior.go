package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// foreignEdgeType and foreignPrefix keep a misbehaving client's graph apart from the model's.
	foreignEdgeType = "foreign"
	foreignPrefix   = "foreign-"
	// Its transactions have up to this many events, or bytes.
	foreignEventCount = 10_000
	foreignBytes      = 8 << 20
	// memorySampleInterval is the period of the gateways' memory samples beside a misbehaving client.
	memorySampleInterval = 500 * time.Millisecond
)

// offense is one round of a misbehaving client. It returns an error if the cluster does not treat it as documented.
// It starts no further work once end is closed.
type offense func(ctx context.Context, end <-chan struct{}) error

// misbehavingClients has, by name, the functions that write a client's data and return its offense.
var misbehavingClients = map[string]func(*offender, context.Context) (offense, error){
	"deleted-edges":     (*offender).prepareDeletedEdges,
	"old-lease":         (*offender).prepareOldLease,
	"large-children":    (*offender).prepareLargeChildren,
	"large-pages":       (*offender).prepareLargePages,
	"large-k":           (*offender).prepareLargeK,
	"stalled-stream":    (*offender).prepareStalledStream,
	"stalled-http":      (*offender).prepareStalledHTTP,
	"waiting-reads":     (*offender).prepareWaitingReads,
	"oversized-appends": (*offender).prepareOversizedAppends,
	"repeated-filter":   (*offender).prepareRepeatedFilter,
}

// offender is a client that makes costly or invalid requests, on its own connections.
type offender struct {
	*execution
	client *client.Client
	// sessionToken covers all its writes.
	sessionToken string
}

// runMisbehavingClient repeats a client's offense for a scaled duration, at least once, and measures the other reads meanwhile.
func (e *execution) runMisbehavingClient(ctx context.Context, a arguments) (err error) {
	o := &offender{execution: e}
	if o.client, err = client.New(e.ClientOptions); err != nil {
		return err
	}
	defer o.client.Close()
	offend, err := misbehavingClients[a.words[0]](o, ctx)
	if err != nil {
		return fmt.Errorf("prepare: %w", err)
	}
	if err := e.beginMeasurement(ctx, a); err != nil {
		return err
	}
	period, endPeriod := context.WithTimeout(ctx, scaleDuration(a.duration, e.timeFactor))
	defer endPeriod()
	defer e.monitorGatewayMemory(ctx)()
	for isFirst := true; err == nil && (isFirst || period.Err() == nil); isFirst = false {
		err = offend(ctx, period.Done())
	}
	return cmp.Or(err, e.endMeasurement(ctx, a))
}

func (e *execution) monitorGatewayMemory(ctx context.Context) (stop func()) {
	sample := func() {
		for _, residentBytes := range e.MeasureRSS(ctx, e.Config.Gateways) {
			e.recordFigure("highest_gateway_rss_bytes", float64(residentBytes))
		}
	}
	untilStop, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for wait.Sleep(untilStop, memorySampleInterval) == nil {
			sample()
		}
		sample()
	})
	return func() {
		cancel()
		monitor.Wait()
	}
}

// recordCall reports the time of the client's slowest call.
func (o *offender) recordCall(startTime time.Time) {
	o.recordFigure("slowest_offending_call_ms", stats.ToMilliseconds(time.Since(startTime)))
}

// appendEvents saves the events for 0 to count-1, and waits until they are published.
func (o *offender) appendEvents(ctx context.Context, count int, buildEvents func(index int) []*genpinv1.Event) error {
	var events []*genpinv1.Event
	byteCount := 0
	for index := range count {
		for _, event := range buildEvents(index) {
			events = append(events, event)
			byteCount += event.SizeVT()
		}
		if len(events) < foreignEventCount && byteCount < foreignBytes && index < count-1 {
			continue
		}
		receipt, err := o.client.Append(ctx, events...)
		if err != nil {
			return err
		}
		o.sessionToken = receipt.SessionToken
		if err := o.waitForGeneration(ctx, receipt.Generation); err != nil {
			return err
		}
		events = nil
		byteCount = 0
	}
	return nil
}

func newNodeEvent(id string, textBytes int) *genpinv1.Event {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{"text": structpb.NewStringValue(strings.Repeat("x", textBytes))}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "foreign", Properties: properties}}}
}

func newEdgeEvent(sourceID, targetID string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: sourceID, Type: foreignEdgeType, TargetId: targetID}}}
}

func (o *offender) newWalkRequest(startID string, hopCount int) *genpinv1.GetContextRequest {
	walk := &genpinv1.WalkQuery{StartNodeId: startID, EdgeTypes: slices.Repeat([]string{foreignEdgeType}, hopCount)}
	return &genpinv1.GetContextRequest{Walk: walk, SessionToken: o.sessionToken}
}

func (o *offender) read(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	defer o.recordCall(time.Now())
	ctx, cancel := context.WithTimeout(ctx, limits.MaxReadTimeout)
	defer cancel()
	return o.client.GetContext(ctx, request)
}

// checkWalk reads every page of a walk, which must have expectedCount steps.
func (o *offender) checkWalk(ctx context.Context, request *genpinv1.GetContextRequest, expectedCount int) error {
	stepCount := 0
	for {
		response, err := o.read(ctx, request)
		if err != nil {
			return fmt.Errorf("walk from %s, after %d steps: %w", request.Walk.StartNodeId, stepCount, err)
		}
		stepCount += len(response.Walk.GetSteps())
		if response.Walk.GetNextPageToken() == "" {
			break
		}
		request = o.newWalkRequest(request.Walk.StartNodeId, len(request.Walk.EdgeTypes))
		request.SessionToken = ""
		request.Walk.PageToken = response.Walk.NextPageToken
	}
	if stepCount != expectedCount {
		return fmt.Errorf("the walk from %s has %d steps: expected %d", request.Walk.StartNodeId, stepCount, expectedCount)
	}
	return nil
}

// runConcurrently calls run with the indexes 0 to count-1, and returns the first error.
func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

func (o *offender) getGateway(index int) *cluster.Node {
	return o.Config.Gateways[index%len(o.Config.Gateways)]
}
