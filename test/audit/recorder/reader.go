package recorder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// The four ways to choose a generation. Each has its own readers, so that one that waits does not stop the others.
const (
	modeNewest = iota
	modeSession
	modeBounded
	modeLease
	readModeCount
)

const (
	leaseSamplingInterval = 20 * time.Millisecond
	maxPageCount          = 8
	maxRecordedBatchSize  = 200
)

var stalenessBounds = []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second, time.Minute}

type lease struct {
	token    string
	received time.Duration
}

type reader struct {
	*client
	mode         int
	sessionToken string
}

func (c *client) runReader(load context.Context, mode int) {
	r := &reader{client: c, mode: mode}
	for c.pause(load, 1) {
		if c.drawChance(0.25) {
			r.readStream(1+r.random.Uint64N(8), 0)
		} else {
			r.readPages(load, r.drawRequest())
		}
	}
}

// readPages follows a walk's pages, each on a random gateway.
func (r *reader) readPages(load context.Context, request *genpinv1.GetContextRequest) {
	for range maxPageCount {
		response := &genpinv1.GetContextResponse{}
		if r.callOnce(history.GetContext, request, response, callTimeout) != nil {
			return
		}
		r.keepTokens(response)
		if response.Walk.GetNextPageToken() == "" || !r.pause(load, 0.5) {
			return
		}
		request.Walk.PageToken = response.Walk.NextPageToken
		request.SessionToken, request.LeaseToken, request.MaxStaleness = "", "", nil
	}
}

// readStream sends one batch of readCount reads over StreamContexts, and takes the results after receiveDelay. Of a large
// batch it records about maxRecordedBatchSize results.
func (r *reader) readStream(readCount uint64, receiveDelay time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout+receiveDelay)
	defer cancel()
	batch, unanswered := &genpinv1.ContextRequestBatch{}, map[uint64]*genpinv1.GetContextRequest{}
	for id := range readCount {
		unanswered[id] = r.drawRequest()
		batch.Requests = append(batch.Requests, &genpinv1.ContextRequest{Id: id, TimeoutMs: uint32(callTimeout.Milliseconds() / 2), Request: unanswered[id]})
	}
	target := pickElement(r.random, r.gateways)
	stream, err := genpinv1.NewReadServiceClient(target).StreamContexts(ctx)
	sent := r.writer.GetTime()
	if err != nil || stream.Send(batch) != nil || stream.CloseSend() != nil {
		return
	}
	time.Sleep(receiveDelay)
	samplingInterval := 1 + readCount/maxRecordedBatchSize
	for {
		results, err := stream.Recv()
		if err != nil {
			for id, request := range unanswered {
				if id%samplingInterval != 0 && !errors.Is(err, io.EOF) {
					continue
				}
				// io.EOF becomes codes.Unknown, which the checker rejects: the gateway omitted a result.
				r.writer.WriteCall(history.GetContext, target.Name, sent, request, nil, convertError(err))
			}
			return
		}
		for _, result := range results.Results {
			request, isExpected := unanswered[result.Id]
			if !isExpected {
				r.writer.Write(history.Record{Failure: fmt.Sprintf("%s sent a result with the unexpected id %d", target.Name, result.Id)})
				continue
			}
			delete(unanswered, result.Id)
			if result.Id%samplingInterval != 0 {
				continue
			}
			r.writer.WriteCall(history.GetContext, target.Name, sent, request, result.Response, convertResultError(result.Error))
			r.keepTokens(result.Response)
		}
	}
}

func (r *reader) keepTokens(response *genpinv1.GetContextResponse) {
	if response == nil {
		return
	}
	r.sessionToken = response.SessionToken
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.writer.GetTime()
	if response.LeaseDuration != nil && (len(r.leases) == 0 || now-r.leases[len(r.leases)-1].received > leaseSamplingInterval) {
		r.leases = append(r.leases, lease{response.LeaseToken, now})
	}
}

// drawLeaseToken prefers leases that are about to expire, and includes expired ones, which race with cleanup.
func (r *reader) drawLeaseToken() string {
	relativeAge := pickElement(r.random, []float64{r.random.Float64(), 0.9 + r.random.Float64()/10, 1 + r.random.Float64()})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.leases) == 0 {
		return ""
	}
	oldest := r.writer.GetTime() - time.Duration(relativeAge*float64(r.Header.LeaseTTL))
	return r.leases[sort.Search(len(r.leases)-1, func(index int) bool { return r.leases[index].received >= oldest })].token
}

func (r *reader) drawRequest() *genpinv1.GetContextRequest {
	r.mutex.Lock()
	space, receipt := r.newestOneOffSpace, r.newestReceipt
	r.mutex.Unlock()
	if r.drawChance(0.9) {
		space = r.getSharedSpace()
	}
	request := r.drawQueries(space)
	switch r.mode {
	case modeSession:
		request.SessionToken = pickElement(r.random, []string{r.sessionToken, receipt.GetSessionToken()})
	case modeBounded:
		request.MaxStaleness = durationpb.New(pickElement(r.random, stalenessBounds))
		request.SessionToken = pickElement(r.random, []string{"", "", r.sessionToken, r.sessionToken, receipt.GetSessionToken()})
	case modeLease:
		request.LeaseToken = r.drawLeaseToken()
	}
	return request
}

func (c *client) drawQueries(space keySpace) *genpinv1.GetContextRequest {
	id, request := space.formatNodeID(0, c.drawIndex(space.customerCount)), &genpinv1.GetContextRequest{}
	// Bit i selects part i. Most reads have all three.
	parts := min(1+c.random.IntN(16), 7)
	if parts&1 != 0 {
		request.Features = &genpinv1.FeatureQuery{EntityId: id, Packed: c.drawChance(0.1)}
		for _, index := range c.random.Perm(len(groupNames))[:c.random.IntN(len(groupNames))] {
			request.Features.Groups = append(request.Features.Groups, groupNames[index])
		}
	}
	if parts&2 != 0 {
		request.Walk = &genpinv1.WalkQuery{
			StartNodeId: id, EdgeTypes: edgeTypes[:pickElement(c.random, []int{0, 1, 2, 2, 2, 3})],
			PageSize: pickElement(c.random, []uint32{0, 0, 0, 0, 1, 4, 11}),
		}
	}
	if parts&4 != 0 {
		request.Documents = &genpinv1.DocumentQuery{Vector: c.drawVector(), K: pickElement(c.random, []uint32{0, 0, 1, 5, 60}), OmitText: c.drawChance(0.2)}
		if c.drawChance(0.3) {
			request.Documents.Filters = []*genpinv1.LabelFilter{{Name: "tier", Values: []string{fmt.Sprint(c.random.IntN(2)), "absent"}}}
		}
		if request.Walk != nil && c.drawChance(0.5) {
			property := &genpinv1.WalkProperty{Hop: uint32(c.random.IntN(len(request.Walk.EdgeTypes) + 1)), Property: "model"}
			request.Documents.Filters = append(request.Documents.Filters, &genpinv1.LabelFilter{Name: "model", FromWalk: property})
		}
	}
	c.addPredicates(request)
	c.addEntityReferences(request)
	c.addNoteQuery(request)
	return request
}

// runWatcher records the generations that one gateway announces.
func (r *Recorder) runWatcher(load context.Context, gateway connection) {
	for wait.Sleep(load, 5*retryDelay) == nil {
		// The timeout also ends a stream whose gateway has lost power.
		ctx, cancel := context.WithTimeout(load, 10*time.Second)
		request, sent := &genpinv1.WatchGenerationsRequest{}, r.writer.GetTime()
		stream, err := genpinv1.NewReadServiceClient(gateway).WatchGenerations(ctx, request)
		for err == nil {
			var response *genpinv1.WatchGenerationsResponse
			if response, err = stream.Recv(); err == nil {
				r.writer.WriteCall(history.WatchGenerations, gateway.Name, sent, request, response, nil)
			}
		}
		cancel()
	}
}
