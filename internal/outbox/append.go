package outbox

import (
	"cmp"
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/entry"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/token"
)

// pendingAppend is a request that the partition's leader has decided on. It holds no events.
type pendingAppend struct {
	decision
	startTime    time.Time
	isDuplicate  bool
	lastSequence uint64
}

// Append implements AppendService.
func (s *server) Append(ctx context.Context, request *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	release, err := s.admitAppend(request)
	if err != nil {
		return nil, err
	}
	defer release()
	target := s.selectPartition(request.Stream)
	response, address, err := routeUnary(ctx, s, target, request, func() (*genpinv1.AppendResponse, error) {
		pending, err := target.partition.startAppend(ctx, request)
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

// admitAppend checks everything of request except its events, then calls admitRequest.
func (s *server) admitAppend(request *genpinv1.AppendRequest) (release func(), err error) {
	eventCount := 0
	for _, transaction := range request.Transactions {
		eventCount += max(len(transaction.GetEvents()), 1)
	}
	const oneOffHint = "a one-off append has none; set stream"
	switch isOneOff := request.Stream == ""; {
	case eventCount > limits.MaxEventsPerRequest:
		err = apierror.NewLimitExceeded("transactions", eventCount, limits.MaxEventsPerRequest, "events")
	case isOneOff && request.Epoch != 0:
		err = apierror.NewInvalidField("epoch", request.Epoch, oneOffHint)
	case isOneOff && request.FirstSequence != 0:
		err = apierror.NewInvalidField("first_sequence", request.FirstSequence, oneOffHint)
	case isOneOff && len(request.SourceCheckpoint) > 0:
		err = apierror.NewInvalidField("source_checkpoint", string(request.SourceCheckpoint), oneOffHint)
	case isOneOff && eventCount == 0:
		err = apierror.NewInvalidField("transactions", "", "a one-off append needs at least one transaction")
	case isOneOff:
	case request.Epoch == 0:
		err = apierror.NewInvalidField("epoch", 0, "expected the epoch that OpenStream returned")
	case request.FirstSequence == 0:
		err = apierror.NewInvalidField("first_sequence", 0, "sequence numbers begin at 1")
	case eventCount == 0 && request.CheckpointSequence == 0:
		err = apierror.NewInvalidField("checkpoint_sequence", 0, "a request without transactions needs a number above that of the previous one")
	default:
		err = cmp.Or(checkName("stream", request.Stream), checkPosition("source_checkpoint", request.SourceCheckpoint))
	}
	if err != nil {
		return nil, err
	}
	return s.admitRequest(request.SizeVT())
}

// selectPartition returns the route of a stream's partition. One-off appends rotate over this set's
// partitions and prefer those that this node leads.
func (s *server) selectPartition(stream string) *route {
	if stream != "" {
		return s.partitionRoutes[cluster.GetStreamPartition(stream, s.node.Config.Outbox.PartitionCount)]
	}
	var member *partitionMember
	first := s.oneOffCount.Add(1)
	for i := range uint64(len(s.livePartitions)) {
		if member = s.livePartitions[(first+i)%uint64(len(s.livePartitions))]; member.group.GetTermState().IsLeader {
			break
		}
	}
	return member.getRoute()
}

// startAppend decides on request and proposes what is new in it. After an error nothing was proposed.
func (m *partitionMember) startAppend(ctx context.Context, request *genpinv1.AppendRequest) (*pendingAppend, error) {
	s := m.server
	pending := &pendingAppend{startTime: time.Now(), lastSequence: request.FirstSequence + uint64(len(request.Transactions)) - 1}
	if err := s.checkWritable(); err != nil {
		return nil, err
	}
	encoder := encoderPool.Get().(*encoder)
	defer encoder.release()
	for skippedCount := 0; ; {
		if err := s.encodeTransactions(ctx, encoder, request.Transactions, skippedCount); err != nil {
			return nil, err
		}
		term, err := m.lockTermForAppend(ctx)
		if err != nil {
			return nil, err
		}
		var record *genpinv1.StreamRecord
		var refusal error
		if request.Stream != "" {
			var duplicateCount int
			record, duplicateCount, refusal = term.PlanAppend(request)
			if record != nil && duplicateCount != skippedCount {
				m.leaderMutex.Unlock()
				skippedCount = duplicateCount
				continue
			}
			pending.isDuplicate = record == nil && refusal == nil
		}
		if pending.isDuplicate {
			s.metrics.duplicateRequests.Inc()
		} else if refusal == nil {
			if err = m.proposeLocked(term, term.NewHeader(record, encoder.GetSize()), &encoder.Builder); err == nil {
				s.metrics.recordProposal(false, encoder)
			}
		}
		pending.decision = m.unlockTerm(term, request.Stream, refusal)
		return pending, err
	}
}

// waitForResponse waits until a committed cut covers the request.
func (p *pendingAppend) waitForResponse(ctx context.Context) (*genpinv1.AppendResponse, error) {
	m, s := p.member, p.member.server
	if err := p.confirm(ctx); err != nil {
		return nil, err
	}
	response := &genpinv1.AppendResponse{Partition: uint32(m.index), Duplicate: p.isDuplicate}
	isOffsetExact := true
	if p.isDuplicate {
		m.stateMutex.RLock()
		stream := m.state.Streams[p.stream]
		if stream != nil {
			response.Offset, isOffsetExact = stream.FindOffset(p.lastSequence)
		}
		m.stateMutex.RUnlock()
		if stream == nil {
			return nil, partition.NewStreamNotFound(p.stream)
		}
	} else {
		response.Offset = p.offset
	}
	_, err := s.cuts.waitForOffset(ctx, m.index, response.Offset)
	if err != nil {
		return nil, m.getRoute().convertError(ctx, err)
	}
	generation, isGenerationExact, err := s.cuts.findGeneration(ctx, m.index, response.Offset)
	if err != nil {
		return nil, m.getRoute().convertError(ctx, err)
	}
	response.Generation, response.IsUpperBound = generation, !isOffsetExact || !isGenerationExact
	response.SessionToken = s.tokens.Encode(token.Session, generation, nil)
	s.node.Faults.Reach("outbox.before_acknowledgement")
	s.metrics.appendSeconds.Observe(time.Since(p.startTime).Seconds())
	return response, nil
}

// OpenStream implements AppendService.
func (s *server) OpenStream(ctx context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	if err := checkName("stream", request.Stream); err != nil {
		return nil, err
	}
	target := s.selectPartition(request.Stream)
	state, _, err := routeUnary(ctx, s, target, request, func() (*genpinv1.StreamState, error) {
		m := target.partition
		term, err := m.lockTerm(ctx)
		if err != nil {
			return nil, err
		}
		record, refusal := term.PlanOpen(request.Stream, request.RequestId)
		if refusal == nil {
			err = m.proposeLocked(term, term.NewHeader(record, 0), &entry.Builder{})
		}
		if decision := m.unlockTerm(term, request.Stream, refusal); err == nil {
			err = decision.confirm(ctx)
		}
		if err != nil {
			return nil, err
		}
		_, lastOffset := m.getStream(request.Stream)
		return m.waitForStreamState(ctx, record, lastOffset)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.OpenStream)
	return state, err
}

// GetStream implements AppendService.
func (s *server) GetStream(ctx context.Context, request *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	if err := checkName("stream", request.Stream); err != nil {
		return nil, err
	}
	target := s.selectPartition(request.Stream)
	state, _, err := routeUnary(ctx, s, target, request, func() (*genpinv1.StreamState, error) {
		m := target.partition
		// A term starts only if the partition has lost nothing.
		if _, err := m.lockTerm(ctx); err != nil {
			return nil, err
		}
		m.leaderMutex.Unlock()
		if err := m.waitForCommitted(ctx); err != nil {
			return nil, err
		}
		record, lastOffset := m.getStream(request.Stream)
		if record == nil {
			return nil, partition.NewStreamNotFound(request.Stream)
		}
		return m.waitForStreamState(ctx, record, lastOffset)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.GetStream)
	return state, err
}

// waitForStreamState returns record once a cut covers lastOffset. A producer treats the progress in
// it as acknowledged, so P7 applies.
func (m *partitionMember) waitForStreamState(ctx context.Context, record *genpinv1.StreamRecord, lastOffset uint64) (*genpinv1.StreamState, error) {
	if _, err := m.server.cuts.waitForOffset(ctx, m.index, lastOffset); err != nil {
		return nil, err
	}
	return m.newStreamState(record), nil
}

func (m *partitionMember) newStreamState(record *genpinv1.StreamRecord) *genpinv1.StreamState {
	return &genpinv1.StreamState{
		Stream: record.Name, Epoch: record.Epoch, NextSequence: record.NextSequence, SourceCheckpoint: record.Checkpoint,
		Partition: uint32(m.index), LeaderAddress: m.server.node.Spec.Address,
	}
}
