package faults

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/limits"
)

// The clients in this file make legal reads whose cost depends on the data.
const (
	hubPathCount     = 500
	deletedEdgeCount = 250_000
	addedEdgeCount   = 1_000_000

	largeRootID     = foreignPrefix + "large"
	largeChildCount = 100
	largeChildBytes = 1_000_000
	largeWalkCount  = 500
)

// writeHub writes a root that reaches a hub by hubPathCount paths of two hops. A walk of three hops then scans the
// hub's edges once for each.
func (o *offender) writeHub(ctx context.Context) (rootID, hubID string, err error) {
	rootID = foreignPrefix + strconv.FormatUint(o.random.Uint64(), 36) + strconv.Itoa(int(o.GetElapsed()))
	hubID = rootID + "-hub"
	err = o.appendEvents(ctx, hubPathCount, func(index int) []*genpinv1.Event {
		id := rootID + "-" + strconv.Itoa(index)
		return []*genpinv1.Event{newNodeEvent(rootID, 0), newNodeEvent(hubID, 0), newNodeEvent(id, 0), newEdgeEvent(rootID, id), newEdgeEvent(id, hubID)}
	})
	return rootID, hubID, err
}

func (o *offender) addHubEdges(ctx context.Context, hubID string, edgeCount int) error {
	return o.appendEvents(ctx, edgeCount, func(index int) []*genpinv1.Event {
		return []*genpinv1.Event{newEdgeEvent(hubID, foreignPrefix+strconv.Itoa(index))}
	})
}

func (o *offender) prepareDeletedEdges(ctx context.Context) (offense, error) {
	rootID, hubID, err := o.writeHub(ctx)
	if err != nil {
		return nil, err
	}
	edgeCount := o.limitEdgeCount(deletedEdgeCount)
	if err := o.addHubEdges(ctx, hubID, edgeCount); err != nil {
		return nil, err
	}
	err = o.appendEvents(ctx, edgeCount, func(index int) []*genpinv1.Event {
		deletion := &genpinv1.DeleteEdge{SourceId: hubID, Type: foreignEdgeType, TargetId: foreignPrefix + strconv.Itoa(index)}
		return []*genpinv1.Event{{Change: &genpinv1.Event_DeleteEdge{DeleteEdge: deletion}}}
	})
	return func(ctx context.Context, _ <-chan struct{}) error {
		return o.checkWalk(ctx, o.newWalkRequest(rootID, 3), 2*hubPathCount)
	}, err
}

func (o *offender) prepareOldLease(ctx context.Context) (offense, error) {
	rootID, hubID, err := o.writeHub(ctx)
	if err != nil {
		return nil, err
	}
	request := o.newWalkRequest(rootID, 3)
	response, err := o.read(ctx, request)
	if err != nil {
		return nil, err
	}
	request.LeaseToken = response.LeaseToken
	return func(ctx context.Context, _ <-chan struct{}) error {
		return o.checkWalk(ctx, request, 2*hubPathCount)
	}, o.addHubEdges(ctx, hubID, o.limitEdgeCount(addedEdgeCount))
}

// writeLargeChildren writes a root whose walk has several pages of limits.MaxPageBytes, once in a run.
func (o *offender) writeLargeChildren(ctx context.Context) error {
	request := o.newWalkRequest(largeRootID, 0)
	response, err := o.read(ctx, request)
	if err != nil || response.Walk.GetStart() != nil {
		return err
	}
	return o.appendEvents(ctx, largeChildCount+1, func(index int) []*genpinv1.Event {
		if index == largeChildCount {
			return []*genpinv1.Event{newNodeEvent(largeRootID, 0)}
		}
		id := largeRootID + "-" + strconv.Itoa(index)
		return []*genpinv1.Event{newNodeEvent(id, largeChildBytes), newEdgeEvent(largeRootID, id)}
	})
}

func (o *offender) prepareLargeChildren(ctx context.Context) (offense, error) {
	return func(ctx context.Context, _ <-chan struct{}) error {
		return o.checkWalk(ctx, o.newWalkRequest(largeRootID, 1), largeChildCount)
	}, o.writeLargeChildren(ctx)
}

// prepareLargePages asks for largeWalkCount full pages in one small message. Any of them may be refused or time out.
func (o *offender) prepareLargePages(ctx context.Context) (offense, error) {
	return func(context.Context, <-chan struct{}) error {
		defer o.recordCall(time.Now())
		outcomes := make(chan error, largeWalkCount)
		read := client.EncodedRead{
			Request: o.newWalkRequest(largeRootID, 1), Timeout: limits.DefaultReadTimeout,
			Callback: func(_ []byte, err error) { outcomes <- err },
		}
		o.client.GetEncodedContexts(slices.Repeat([]client.EncodedRead{read}, largeWalkCount)...)
		for range largeWalkCount {
			if err := <-outcomes; err != nil && !isRefusalOrTimeout(err) {
				return fmt.Errorf("a walk with a large page: %w", err)
			}
		}
		return nil
	}, o.writeLargeChildren(ctx)
}

// prepareLargeK repeats one search for limits.MaxK documents without their text, which must always get the same answer.
func (o *offender) prepareLargeK(context.Context) (offense, error) {
	random := source.Random(o.random.Uint64())
	return func(ctx context.Context, _ <-chan struct{}) error {
		documents := o.Dataset.BuildRequest(o.Dataset.DrawQuery(&random)).Documents
		documents.K = limits.MaxK
		documents.OmitText = true
		request := &genpinv1.GetContextRequest{Documents: documents}
		first, err := o.read(ctx, request)
		if err != nil {
			return err
		}
		request.LeaseToken = first.LeaseToken
		for range 2 * len(o.Config.Gateways) {
			repeated, err := o.read(ctx, request)
			if err != nil {
				return err
			}
			if !slices.EqualFunc(first.Documents, repeated.Documents, func(a, b *genpinv1.Document) bool { return proto.Equal(a, b) }) {
				o.ReportViolation("P8", "generation %d: two searches for the same %d documents differ", first.Generation, limits.MaxK)
			}
		}
		return nil
	}, nil
}

// prepareRepeatedFilter searches with a filter that has one value limits.MaxFilterValues times.
func (o *offender) prepareRepeatedFilter(context.Context) (offense, error) {
	random := source.Random(o.random.Uint64())
	filter := &genpinv1.LabelFilter{Name: source.ModelName, Values: slices.Repeat([]string{"m1"}, limits.MaxFilterValues)}
	return func(ctx context.Context, _ <-chan struct{}) error {
		request := o.Dataset.BuildRequest(o.Dataset.DrawQuery(&random))
		request.Documents.Filters = []*genpinv1.LabelFilter{filter}
		response, err := o.read(ctx, request)
		if err == nil && len(response.Documents) == 0 {
			return fmt.Errorf("a filter that repeats the value %q matches no document", filter.Values[0])
		}
		return err
	}, nil
}

func isRefusalOrTimeout(err error) bool {
	failure := apierror.FromError(err)
	return failure.Reason == apierror.Overloaded || failure.Is(context.DeadlineExceeded)
}
