package recorder

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	maxSourceLifetime = 20 * time.Second
	maxSourceStall    = 3 * time.Second
	// maxSourceLag is below maxSourceStall, so that the longest stalls fail reads.
	maxSourceLag = 2 * time.Second
	// maxSourceBacklog is the number of commits at which a source waits for its follower.
	maxSourceBacklog = 256
)

// runSources follows one simulated source after another. Between them, no source adds to the staleness.
func (c *client) runSources(ctx, load context.Context) error {
	for index := 0; c.waitForUpgrade(load) && load.Err() == nil; index++ {
		lifetime := time.Duration((1 + c.random.Float64()) / 2 * float64(maxSourceLifetime))
		p := &producer{client: c, stream: fmt.Sprint("source-", index)}
		state := &genpinv1.StreamState{}
		request := &genpinv1.OpenStreamRequest{
			Stream: p.stream, FollowsSource: true, MaxSourceLag: durationpb.New(maxSourceLag),
			WriteSet: &genpinv1.WriteSet{FeatureGroups: groupNames, EdgeTypes: edgeTypes, Nodes: true, Documents: true},
		}
		if err := c.callUntilSuccess(ctx, history.OpenStream, request, state); err != nil {
			return err
		}
		p.adoptState(state)
		sourceLoad, stopSource := context.WithTimeout(load, lifetime)
		commits := make(chan *genpinv1.Transaction, maxSourceBacklog)
		go c.newClient().runSource(sourceLoad, commits)
		err := p.followSource(ctx, sourceLoad, commits)
		stopSource()
		if err != nil {
			return err
		}
		if err := p.deleteStream(ctx); err != nil {
			return err
		}
		_ = wait.Sleep(load, lifetime/2)
	}
	return nil
}

// runSource commits transactions until load ends, and then closes commits. A commit is recorded once its follower can read it.
func (c *client) runSource(load context.Context, commits chan<- *genpinv1.Transaction) {
	defer close(commits)
	for c.pause(load, 3) {
		transaction := c.drawTransaction(c.getSharedSpace())
		sent := c.writer.GetTime()
		select {
		case commits <- transaction:
			c.writer.WriteCall(history.SourceCommit, "the source", sent, transaction, nil, nil)
		case <-load.Done():
		}
	}
}

// followSource appends every commit with a marker that precedes the read of the source. It sometimes stalls after that read.
func (p *producer) followSource(ctx, load context.Context, commits <-chan *genpinv1.Transaction) error {
	for isOpen := true; isOpen; {
		marker := &genpinv1.CreateSourceMarkerResponse{}
		if err := p.callUntilSuccess(ctx, history.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{}, marker); err != nil {
			return err
		}
		var transactions []*genpinv1.Transaction
		transactions, isOpen = drainCommits(commits)
		if p.drawChance(0.01) {
			_ = wait.Sleep(load, time.Duration(p.random.Float64()*float64(maxSourceStall)))
		}
		if err := p.appendCommits(ctx, transactions, marker.Marker); err != nil {
			return err
		}
		p.pause(load, 2)
	}
	return nil
}

func drainCommits(commits <-chan *genpinv1.Transaction) (transactions []*genpinv1.Transaction, isOpen bool) {
	for {
		select {
		case transaction, isOpen := <-commits:
			if !isOpen {
				return transactions, false
			}
			transactions = append(transactions, transaction)
		default:
			return transactions, true
		}
	}
}

// appendCommits returns once the stream holds transactions. Unlike the other producers, it repeats fenced ones.
func (p *producer) appendCommits(ctx context.Context, transactions []*genpinv1.Transaction, marker uint64) error {
	for {
		request := p.buildCheckpointRequest()
		request.Transactions = transactions
		request.SourceMarker = marker
		if len(transactions) > 0 {
			request.SourceCheckpoint = encodeCheckpoint(getEndSequence(request) - 1)
		}
		p.nextSequence = getEndSequence(request)
		p.pending = append(p.pending, request)
		p.fenced = nil
		if err := p.flushPending(ctx); err != nil || len(p.fenced) == 0 {
			return err
		}
	}
}

func (p *producer) deleteStream(ctx context.Context) error {
	for {
		failure := p.callOnce(history.DeleteStream, &genpinv1.DeleteStreamRequest{Stream: p.stream}, &genpinv1.DeleteStreamResponse{}, callTimeout)
		if failure == nil || failure.Reason == "STREAM_NOT_FOUND" {
			return nil
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("delete stream %s: %w", p.stream, failure)
		}
	}
}
