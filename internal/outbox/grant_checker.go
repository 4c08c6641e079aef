package outbox

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/security"
)

// grantChecker is AppendService within the limits of the caller's token. The node that a client calls checks them, and
// a forwarded call has no token. A method that it lacks is unimplemented, so none can be added without its check.
type grantChecker struct {
	genpinv1.UnimplementedAppendServiceServer
	server genpinv1.AppendServiceServer
	cuts   cutlog.Log
}

func callIfAdmitted[Request, Response any](
	ctx context.Context, write security.Write, method func(context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	if err := security.GetGrant(ctx).AdmitWrite(ctx, write); err != nil {
		return nil, err
	}
	return method(ctx, request)
}

// hasOtherData is Write.HasOnlyGroups for a call that no token with feature_groups may make.
func hasOtherData([]string) bool { return false }

func areEventsInGroups(events []*genpinv1.Event, groups []string) bool {
	return !slices.ContainsFunc(events, func(event *genpinv1.Event) bool { return !slices.Contains(groups, schema.GetEventGroup(event)) })
}

func describeAppend(request *genpinv1.AppendRequest) security.Write {
	write := security.Write{Stream: request.Stream, EventCount: len(request.Part.GetEvents())}
	for _, transaction := range request.Transactions {
		write.EventCount += len(transaction.GetEvents())
	}
	write.ComputeCharge = func() int { return ingest.ComputeCharge(request.SizeVT(), ingest.CountEvents(request)) }
	write.HasOnlyGroups = func(groups []string) bool {
		isOutside := func(transaction *genpinv1.Transaction) bool {
			return !areEventsInGroups(transaction.GetEvents(), groups)
		}
		return areEventsInGroups(request.Part.GetEvents(), groups) && !slices.ContainsFunc(request.Transactions, isOutside)
	}
	return write
}

// Append implements AppendService.
func (c grantChecker) Append(ctx context.Context, request *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	return callIfAdmitted(ctx, describeAppend(request), c.server.Append, request)
}

type appendCall = grpc.BidiStreamingServer[genpinv1.AppendRequest, genpinv1.AppendResponse]

type checkedAppendCall struct {
	appendCall
	grant *security.Grant
}

func (c checkedAppendCall) Recv() (*genpinv1.AppendRequest, error) {
	request, err := c.appendCall.Recv()
	if err != nil {
		return nil, err
	}
	return request, c.grant.AdmitWrite(c.Context(), describeAppend(request))
}

// StreamAppends implements AppendService.
func (c grantChecker) StreamAppends(call appendCall) error {
	return c.server.StreamAppends(checkedAppendCall{call, security.GetGrant(call.Context())})
}

func describeErasure(size, entityCount int) security.Write {
	computeCharge := func() int { return ingest.ComputeCharge(size, entityCount) }
	return security.Write{HasOnlyGroups: hasOtherData, EventCount: entityCount, ComputeCharge: computeCharge}
}

// Erase implements AppendService. The server counts the entities towards the token's rate.
func (c grantChecker) Erase(ctx context.Context, request *genpinv1.EraseRequest) (*genpinv1.AppendResponse, error) {
	return callIfAdmitted(ctx, describeErasure(0, 0), c.server.Erase, request)
}

// OpenStream implements AppendService. A followed stream can fail the reads of its write set, so that must be the token's.
func (c grantChecker) OpenStream(ctx context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	write := security.Write{Stream: request.Stream, HasOnlyGroups: func(groups []string) bool {
		declared := request.WriteSet
		if declared == nil {
			return !request.FollowsSource
		}
		isOutside := func(group string) bool { return !slices.Contains(groups, group) }
		onlyGroups := &genpinv1.WriteSet{FeatureGroups: declared.FeatureGroups}
		return declared.SizeVT() == onlyGroups.SizeVT() && !slices.ContainsFunc(declared.FeatureGroups, isOutside)
	}}
	return callIfAdmitted(ctx, write, c.server.OpenStream, request)
}

// GetStream implements AppendService.
func (c grantChecker) GetStream(ctx context.Context, request *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	return callIfAdmitted(ctx, security.Write{Stream: request.Stream}, c.server.GetStream, request)
}

// DeleteStream implements AppendService.
func (c grantChecker) DeleteStream(ctx context.Context, request *genpinv1.DeleteStreamRequest) (*genpinv1.DeleteStreamResponse, error) {
	return callIfAdmitted(ctx, security.Write{Stream: request.Stream}, c.server.DeleteStream, request)
}

// CreateSourceMarker implements AppendService.
func (c grantChecker) CreateSourceMarker(
	ctx context.Context, request *genpinv1.CreateSourceMarkerRequest,
) (*genpinv1.CreateSourceMarkerResponse, error) {
	return c.server.CreateSourceMarker(ctx, request)
}

// GetSchema implements AppendService.
func (c grantChecker) GetSchema(ctx context.Context, request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	return c.server.GetSchema(ctx, request)
}

// ListItems implements AppendService.
func (c grantChecker) ListItems(request *genpinv1.ListItemsRequest, call grpc.ServerStreamingServer[genpinv1.ListItemsResponse]) error {
	write := security.Write{IsOutsideStreams: true, HasOnlyGroups: hasOtherData}
	if err := security.GetGrant(call.Context()).AdmitWrite(call.Context(), write); err != nil {
		return err
	}
	return c.server.ListItems(request, call)
}

// ExportShard implements AppendService. It is administration, to which no limit applies.
func (c grantChecker) ExportShard(request *genpinv1.ExportShardRequest, call grpc.ServerStreamingServer[genpinv1.ExportShardResponse]) error {
	return c.server.ExportShard(request, call)
}

func describeBackfill(store genpinv1.Store, name, replacedGroup string, events []*genpinv1.Event) security.Write {
	return security.Write{Stream: name, EventCount: len(events), HasOnlyGroups: func(groups []string) bool {
		isReplacementPermitted := replacedGroup == "" || slices.Contains(groups, replacedGroup)
		return store == genpinv1.Store_STORE_FEATURE && isReplacementPermitted && areEventsInGroups(events, groups)
	}}
}

// releaseBackfillState returns state only to a caller that may use its backfill. A call can return a backfill that its
// admission has not seen: one that it resumes, or one that has ended.
func releaseBackfillState(ctx context.Context, state *genpinv1.BackfillState, err error) (*genpinv1.BackfillState, error) {
	if err != nil {
		return nil, err
	}
	write := describeBackfill(state.Store, state.Name, state.ReplacedGroup, nil)
	write.Owner = state.Owner
	if err := security.GetGrant(ctx).AdmitWrite(ctx, write); err != nil {
		return nil, err
	}
	return state, nil
}

// BeginBackfill implements AppendService.
func (c grantChecker) BeginBackfill(ctx context.Context, request *genpinv1.BeginBackfillRequest) (*genpinv1.BackfillState, error) {
	// A forwarded call has its owner already.
	if grant := security.GetGrant(ctx); !grant.IsUnlimited() || request.Owner == "" {
		request.Owner = grant.GetOwnerName()
	}
	state, err := callIfAdmitted(ctx, describeBackfill(request.Store, request.Name, request.ReplacedGroup, nil), c.server.BeginBackfill, request)
	return releaseBackfillState(ctx, state, err)
}

// admitBackfillCall checks a call that names its backfill by beginGeneration. One that is not the store's latest has
// ended, and the call can only get its final state. chunk is nil for a call without events.
func (c grantChecker) admitBackfillCall(ctx context.Context, store genpinv1.Store, beginGeneration uint64, chunk *genpinv1.BackfillChunk) (err error) {
	grant := security.GetGrant(ctx)
	if grant.IsUnlimited() {
		return nil
	}
	head := c.cuts.GetHead()
	if head.GetGeneration() < beginGeneration {
		if head, err = c.cuts.SyncHead(ctx); err != nil {
			return err
		}
	}
	if head.GetGeneration() < beginGeneration {
		return apierror.NewInvalidField("begin_generation", beginGeneration, "the newest generation is %d", head.GetGeneration())
	}
	write := security.Write{IsOutsideStreams: true}
	if backfill := sequencer.FindBackfill(c.cuts.GetHeadCut(), store); backfill.GetBeginGeneration() == beginGeneration {
		write = describeBackfill(store, backfill.GetName(), backfill.GetReplacedGroup(), chunk.GetEvents())
		write.Owner = backfill.GetOwner()
	}
	write.LiveStream = chunk.GetLiveStream()
	write.ComputeCharge = func() int { return ingest.ComputeCharge(chunk.SizeVT(), write.EventCount) }
	return grant.AdmitWrite(ctx, write)
}

// StageBackfillChunk implements AppendService.
func (c grantChecker) StageBackfillChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	if err := c.admitBackfillCall(ctx, chunk.Store, chunk.BeginGeneration, chunk); err != nil {
		return nil, err
	}
	state, err := c.server.StageBackfillChunk(ctx, chunk)
	return releaseBackfillState(ctx, state, err)
}

// EndBackfill implements AppendService.
func (c grantChecker) EndBackfill(ctx context.Context, request *genpinv1.EndBackfillRequest) (*genpinv1.BackfillState, error) {
	if err := c.admitBackfillCall(ctx, request.Store, request.BeginGeneration, nil); err != nil {
		return nil, err
	}
	state, err := c.server.EndBackfill(ctx, request)
	return releaseBackfillState(ctx, state, err)
}
