package cutlog

import (
	"context"
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// readCutsTimeout bounds one call to a node of set 0.
const readCutsTimeout = time.Second

// Remote is the Log of a node outside set 0. Its node receives new cuts from the sequencer's leader, and adds them.
type Remote struct{ *cache }

// NewRemote returns an empty log.
func NewRemote(config Config) *Remote {
	remote := &Remote{}
	remote.cache = newCache(config, remote)
	return remote
}

// AddCuts makes each cut of list the head in turn.
func (r *Remote) AddCuts(list *outboxpb.CutList) error {
	for _, cut := range list.Cuts {
		if err := r.addCut(cut, list.HeadSchema, list.HeadLineage); err != nil {
			return err
		}
	}
	return nil
}

func (r *Remote) readOlderCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	callContext, cancel := context.WithTimeout(ctx, r.config.Router.GetTiming().Extend(readCutsTimeout, 4))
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

// RequireHeadCheck returns nil, because only the sequencer's members know its term.
func (*Remote) RequireHeadCheck() error { return nil }

func (r *Remote) syncGeneration(ctx context.Context, requiresHeadCheck bool) (uint64, error) {
	return r.fetchLeaderGeneration(ctx, requiresHeadCheck, func() bool { return true })
}
