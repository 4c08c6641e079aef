package recorder

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	// paddingNodeType is the type of the nodes that only make a transaction large. Nothing reads them.
	paddingNodeType = "padding"
	paddingSize     = 1 << 20
	// spanPaddingCount padding nodes exceed the 8 MiB that one generation delivers.
	spanPaddingCount = 13
)

// runStagingProducer stages one transaction about every interval. Some are abandoned, and some race with a new epoch.
func (c *client) runStagingProducer(ctx, load context.Context, stream string, interval time.Duration, paddingCount int) error {
	if !c.waitForUpgrade(load) {
		return nil
	}
	p := &producer{client: c, stream: stream}
	if err := p.openStream(ctx); err != nil {
		return err
	}
	for wait.Sleep(load, time.Duration(c.random.Float64()*2*float64(interval))) == nil {
		if err := p.stageTransaction(ctx, paddingCount); err != nil {
			return err
		}
		p.fenced = nil
	}
	return nil
}

func (p *producer) stageTransaction(ctx context.Context, paddingCount int) error {
	m := p.allocateMarker()
	epoch := p.epoch
	partCount := uint64(max(paddingCount, 1+p.random.IntN(4)))
	for number := uint64(1); number <= partCount; number++ {
		part := p.drawPart(number, m)
		if p.stream == resumedStagingStream {
			part.ResumePosition = []byte(m.id)
		}
		if paddingCount > 0 {
			part.Events = append(part.Events, buildPutNode(fmt.Sprint("padding-", number), paddingNodeType, map[string]any{"text": strings.Repeat("x", paddingSize)}))
		}
		p.pending = append(p.pending, &genpinv1.AppendRequest{Stream: p.stream, Epoch: epoch, FirstSequence: p.nextSequence, Part: part})
		if len(p.pending) < 3 && p.drawChance(0.5) && number < partCount {
			continue // The part is pipelined with the next one.
		}
		if err := p.flushPending(ctx); err != nil || p.epoch != epoch {
			return err
		}
		if p.stream == resumedStagingStream && p.drawChance(0.5) {
			if isResumed, err := p.resumeTransaction(ctx, part); !isResumed {
				return err
			}
			epoch = p.epoch
		}
	}
	if p.drawChance(0.1) {
		return p.openStream(ctx)
	}
	// The checkpoint tells the checker which parts a commit belongs to, also when a later epoch repeats it.
	commit := &genpinv1.TransactionPart{Number: partCount + 1, Commit: true}
	p.pending = append(p.pending, &genpinv1.AppendRequest{Stream: p.stream, Epoch: epoch, FirstSequence: p.nextSequence, Part: commit, SourceCheckpoint: []byte(m.id)})
	p.nextSequence++
	if p.drawChance(0.15) {
		if err := p.raceWithFencing(ctx); err != nil {
			return err
		}
	}
	return p.flushPending(ctx)
}

// resumeTransaction starts a new epoch after the acknowledged lastPart. The parts are gone if they have been idle for too long,
// or if a delayed OpenStream has discarded them.
func (p *producer) resumeTransaction(ctx context.Context, lastPart *genpinv1.TransactionPart) (isResumed bool, err error) {
	state := &genpinv1.StreamState{}
	if err := p.callUntilSuccess(ctx, history.OpenStream, &genpinv1.OpenStreamRequest{Stream: p.stream, ResumeTransaction: true}, state); err != nil {
		return false, err
	}
	p.adoptState(state)
	if state.StagedPartCount == 0 {
		return false, nil
	}
	if state.StagedPartCount != lastPart.Number || !bytes.Equal(state.ResumePosition, lastPart.ResumePosition) {
		return false, fmt.Errorf("resumed {%v}, expected %d parts and resume_position %q", state, lastPart.Number, lastPart.ResumePosition)
	}
	return true, nil
}

func (c *client) drawPart(number uint64, m marker) *genpinv1.TransactionPart {
	part := &genpinv1.TransactionPart{Number: number}
	if number == 1 {
		part.Events = c.buildMarker(m)
	}
	part.Events = append(part.Events, c.drawEvents(c.getSharedSpace(), m)...)
	return part
}

// drawStagedRequests returns the parts and the commit of one transaction, as a client's producer is expected to send them.
func (c *client) drawStagedRequests(stream string, epoch, sequence uint64) []*genpinv1.AppendRequest {
	m := c.allocateMarker()
	partCount := uint64(1 + c.random.IntN(4))
	var requests []*genpinv1.AppendRequest
	for number := uint64(1); number <= partCount; number++ {
		requests = append(requests, &genpinv1.AppendRequest{Stream: stream, Epoch: epoch, FirstSequence: sequence, Part: c.drawPart(number, m)})
	}
	commit := &genpinv1.TransactionPart{Number: partCount + 1, Commit: true}
	return append(requests, &genpinv1.AppendRequest{Stream: stream, Epoch: epoch, FirstSequence: sequence, Part: commit, SourceCheckpoint: []byte(m.id)})
}

// removePadding returns request without its padding nodes, which would dominate the history.
func removePadding(request proto.Message) proto.Message {
	if appendRequest, isAppend := request.(*genpinv1.AppendRequest); !isAppend || appendRequest.Part == nil {
		return request
	}
	result := proto.Clone(request).(*genpinv1.AppendRequest)
	result.Part.Events = slices.DeleteFunc(result.Part.Events, func(event *genpinv1.Event) bool { return event.GetPutNode().GetType() == paddingNodeType })
	return result
}
