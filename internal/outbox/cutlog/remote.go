package cutlog

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// readCutsTimeout bounds one call to a node of set 0.
const readCutsTimeout = time.Second

// Remote is the Log of a node outside set 0. Its node receives new cuts from the sequencer's leader, and adds them.
type Remote struct {
	*cache
	// isLeaderAwaitingArchive is is_awaiting_archive of the latest SyncHead call.
	isLeaderAwaitingArchive atomic.Bool
}

// NewRemote returns an empty log.
func NewRemote(config Config) *Remote {
	remote := &Remote{}
	remote.cache = newCache(config, remote)
	return remote
}

// AddCut makes a committed cut the head. headSchema is the schema in effect at cut. If it is nil, cut must follow the
// current head.
func (r *Remote) AddCut(cut *outboxpb.Cut, headSchema *genpinv1.Schema) error {
	return r.addCut(cut, headSchema)
}

// FetchCuts is ReadCuts from a node of set 0, also for cuts that are in memory.
func (r *Remote) FetchCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	callContext, cancel := context.WithTimeout(ctx, readCutsTimeout)
	defer cancel()
	request := &outboxpb.ReadCutsRequest{FirstGeneration: first, MaxCount: uint32(maxCount)}
	list, err := router.CallOnce(r.config.Route, func(client router.Client) (*outboxpb.CutList, error) {
		return client.ReadCuts(callContext, request)
	})
	cuts := list.GetCuts()
	historyID := r.GetHead().GetHistoryId()
	isExpected := len(cuts) > 0 && cuts[0].Generation == first && cuts[0].HistoryId == historyID
	if err == nil && !isExpected {
		err = fmt.Errorf("the response does not begin with generation %d of history %d", first, historyID)
	}
	return cuts, r.config.Route.ConvertError(ctx, err)
}

// CheckArchiveWait implements Log.
func (r *Remote) CheckArchiveWait() error { return checkArchiveWait(r.isLeaderAwaitingArchive.Load()) }

func (r *Remote) checkExtensible(*outboxpb.Cut) error { return r.CheckArchiveWait() }

func (r *Remote) syncGeneration(ctx context.Context, requiresHeadCheck bool) (uint64, error) {
	observe := func(response *genpinv1.SyncHeadResponse) {
		r.isLeaderAwaitingArchive.Store(response.GetIsAwaitingArchive())
	}
	return r.fetchLeaderGeneration(ctx, requiresHeadCheck, func() bool { return true }, observe)
}

func (r *Remote) readOlderCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	return r.FetchCuts(ctx, first, maxCount)
}
