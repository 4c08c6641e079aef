package outbox

import (
	"cmp"
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
)

// pendingAppend is a request that the partition's leader has decided on. It holds no events.
type pendingAppend struct {
	decision
	startTime    time.Time
	isDuplicate  bool
	lastSequence uint64
	// hasSequence is false for a checkpoint or a part, which take no sequence number and so have no receipt.
	hasSequence bool
	// erasure is set for an Erase call.
	erasure *erasureCall
}

// appendService implements the methods of AppendService that take transactions.
type appendService struct {
	node                 *node.Node
	layout               *entry.Layout
	metrics              *metrics
	groups               *groups
	admission            *admission
	partPacer, loadPacer appendPacer
}

func newAppendService(env *environment, groups *groups, admission *admission) *appendService {
	return &appendService{
		node: env.node, layout: env.layout, metrics: env.metrics,
		groups: groups, admission: admission,
	}
}

// Append implements AppendService.
func (s *appendService) Append(ctx context.Context, request *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	if err := s.prepareErasureEvents(ctx, request); err != nil {
		return nil, err
	}
	return s.appendPrepared(ctx, request)
}

// appendPrepared is Append without the scans for erasures.
func (s *appendService) appendPrepared(ctx context.Context, request *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	release, err := s.admission.admitAppend(request)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := s.admission.checkForwardedAppend(ctx, request); err != nil {
		return nil, err
	}
	target := s.groups.selectPartition(request.Stream)
	response, address, err := router.CallUnary(ctx, target.Route, request, func() (*genpinv1.AppendResponse, error) {
		pending, err := s.startAppend(ctx, target.partition, request)
		if err != nil {
			return nil, err
		}
		return pending.waitForResponse(ctx)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.Append)
	if err == nil {
		response.LeaderAddress = cmp.Or(response.LeaderAddress, address)
	}
	return response, err
}

// startAppend decides on request and proposes what is new in it. After an error nothing was proposed.
func (s *appendService) startAppend(ctx context.Context, member *partitionMember, request *genpinv1.AppendRequest) (*pendingAppend, error) {
	return s.startEncodedAppend(ctx, member, request, newEventEncoding(request), member.planAppendLocked)
}

// encodeFunc encodes the mutations of a request's transactions from index first.
type encodeFunc func(encoder *ingest.Encoder, rules ingest.Rules, first int) *apierror.Error

func newEventEncoding(request *genpinv1.AppendRequest) encodeFunc {
	return func(encoder *ingest.Encoder, rules ingest.Rules, first int) *apierror.Error {
		return encoder.EncodeAppend(rules, request, first)
	}
}

// startEncodedAppend is startAppend with the mutations of encode, and the decision of planLocked.
func (s *appendService) startEncodedAppend(
	ctx context.Context, member *partitionMember, request *genpinv1.AppendRequest, encode encodeFunc,
	planLocked func(term *leaderTerm, request *genpinv1.AppendRequest, dataSize uint64) appendPlan,
) (*pendingAppend, error) {
	pending := &pendingAppend{startTime: time.Now(), lastSequence: request.FirstSequence}
	pending.hasSequence = len(request.Transactions) > 0 || request.Part.GetCommit()
	if request.Part == nil {
		pending.lastSequence += uint64(len(request.Transactions)) - 1
	}
	if err := s.admission.checkWritablePartition(member); err != nil {
		return nil, err
	}
	if err := s.admission.checkSourceMarker(ctx, request.SourceMarker); err != nil {
		return nil, err
	}
	if err := s.pacePart(ctx, len(request.Part.GetEvents())); err != nil {
		return nil, err
	}
	encoder := ingest.AcquireEncoder(s.layout, s.admission.budget)
	defer encoder.Release()
	for skippedCount := 0; ; {
		// After a drop, the schema refuses events that the stream already has, so this error applies only to new ones.
		encodingErr := s.admission.CheckSchema(ctx, func(rules ingest.Rules) *apierror.Error {
			return encode(encoder, rules, skippedCount)
		})
		if encodingErr != nil && request.Stream == "" {
			return nil, encodingErr
		}
		if encodingErr == nil {
			if err := s.paceInitialLoad(ctx, encoder.GetSize()); err != nil {
				return nil, err
			}
		}
		term, err := member.lockTermForAppend(ctx)
		if err != nil {
			return nil, err
		}
		plan := planLocked(term, request, encoder.GetSize())
		if plan.header != nil && plan.duplicateCount != skippedCount {
			// The body must hold only the new transactions.
			member.leaderMutex.Unlock()
			skippedCount = plan.duplicateCount
			continue
		}
		if encodingErr != nil && !plan.isDuplicate() {
			plan = appendPlan{refusal: encodingErr}
		}
		if plan.header != nil {
			err = member.proposeLocked(term, plan.header, &encoder.Builder)
		}
		pending.decision = member.unlockTerm(term, request.Stream, plan.refusal)
		switch {
		case err != nil:
			return nil, err
		case plan.awaitsParts:
			if err := pending.confirm(ctx); err != nil {
				return nil, err
			}
			continue
		case plan.header != nil:
			s.metrics.recordProposal(false, encoder)
		case plan.isDuplicate():
			pending.isDuplicate = true
			s.metrics.duplicateRequests.Inc()
		}
		return pending, nil
	}
}

// appendPlan is what a leader does with a request. The zero value is the plan for a duplicate.
type appendPlan struct {
	// header is that of the entry to propose, whose body leaves out the first duplicateCount transactions.
	header         *outboxpb.EntryHeader
	duplicateCount int
	refusal        error
	// awaitsParts is set for a commit whose parts are not all applied, so that their offsets are not known yet.
	awaitsParts bool
}

func (p appendPlan) isDuplicate() bool { return p.header == nil && p.refusal == nil && !p.awaitsParts }

// planAppendLocked decides on a request whose encoded body has dataSize.
func (m *partitionMember) planAppendLocked(term *leaderTerm, request *genpinv1.AppendRequest, dataSize uint64) appendPlan {
	if request.Stream == "" {
		return appendPlan{header: term.NewHeader(nil, dataSize)}
	}
	record, duplicateCount, refusal := term.PlanAppend(request)
	if record == nil {
		return appendPlan{refusal: refusal}
	}
	if !request.Part.GetCommit() {
		header := term.NewHeader(record, dataSize)
		header.IsPart = request.Part != nil
		return appendPlan{header: header, duplicateCount: duplicateCount}
	}
	m.stateMutex.RLock()
	parts, isApplied := m.state.FindStagedParts(term.GetRecord(request.Stream))
	m.stateMutex.RUnlock()
	if !isApplied {
		return appendPlan{awaitsParts: true}
	}
	header := term.NewHeader(record, dataSize+entry.SumPartSizes(parts))
	header.CommittedParts = parts
	return appendPlan{header: header}
}

// waitForResponse waits until a committed cut covers the request.
func (p *pendingAppend) waitForResponse(ctx context.Context) (*genpinv1.AppendResponse, error) {
	m := p.member
	if err := p.confirm(ctx); err != nil {
		return nil, err
	}
	response := &genpinv1.AppendResponse{Partition: uint32(m.index), Duplicate: p.isDuplicate}
	isOffsetExact := true
	switch {
	case p.isDuplicate && p.erasure != nil:
		m.stateMutex.RLock()
		response.Offset, isOffsetExact = m.state.FindErasureOffset(p.erasure.digest, p.erasure.marker)
		m.stateMutex.RUnlock()
	case p.isDuplicate:
		m.stateMutex.RLock()
		stream := m.state.Streams[p.stream]
		if stream != nil && p.hasSequence {
			response.Offset, isOffsetExact = stream.FindOffset(p.lastSequence)
		} else if stream != nil {
			response.Offset, isOffsetExact = stream.LastOffset, false
		}
		m.stateMutex.RUnlock()
		if stream == nil {
			return nil, m.refuseAfterCut(ctx, p.stream, partition.NewStreamNotFound(p.stream))
		}
	default:
		response.Offset = p.offset
	}
	_, err := m.cuts.WaitForOffset(ctx, m.index, response.Offset)
	if err != nil {
		return nil, m.route.ConvertErrorAfterCommit(ctx, err)
	}
	generation, isGenerationExact, err := m.cuts.FindGeneration(ctx, m.index, response.Offset)
	if err != nil {
		return nil, m.route.ConvertErrorAfterCommit(ctx, err)
	}
	response.Generation, response.IsUpperBound = generation, !isOffsetExact || !isGenerationExact
	response.SessionToken = m.tokens.Encode(token.Session, token.Content{HistoryID: m.cuts.GetHeadCut().GetHistoryId(), Generation: generation})
	m.node.Faults.Reach("outbox.before_acknowledgement")
	m.appendSeconds.Observe(time.Since(p.startTime).Seconds())
	return response, nil
}

// GetSchema implements AppendService.
func (s *appendService) GetSchema(ctx context.Context, _ *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	head, err := s.groups.cuts.SyncHead(ctx)
	if err != nil {
		return nil, err
	}
	return head.SchemaIndex.Schema, nil
}
