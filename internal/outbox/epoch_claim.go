package outbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

// claimInterval separates a member's attempts to claim an epoch, and the first attempts of different members. One member
// with the backup location suffices, and each further success would waste an epoch number.
const claimInterval = 500 * time.Millisecond

// epochClaimer obtains the backup location's part of the head check whenever this node leads after a cold start.
type epochClaimer struct {
	groups *groups

	mutex sync.Mutex
	// failures has each member's latest error while a claim is outstanding.
	failures map[string]error
}

func (c *epochClaimer) run(ctx context.Context) error {
	m := c.groups.sequencer
	for ctx.Err() == nil {
		leadership, changed := m.group.WatchLeadership()
		leadershipContext, cancel := context.WithCancel(ctx)
		var claiming sync.WaitGroup
		// An empty log has nothing to check: its first cut is the genesis record.
		if leadership.IsLeader && m.cuts.GetHeadCut() != nil && m.cuts.RequireHeadCheck() != nil {
			claiming.Go(func() { c.claimForLeader(leadershipContext, leadership.Term) })
		}
		_ = wait.Receive(ctx, changed)
		cancel()
		claiming.Wait()
	}
	return nil
}

// claimForLeader returns once the head check has the backup location's part, or ctx has ended.
func (c *epochClaimer) claimForLeader(ctx context.Context, term uint64) {
	m := c.groups.sequencer
	head := m.cuts.GetHeadCut()
	// Each group recovers from its own most complete member. Disks that are refused for a partition must stay unchanged.
	for c.groups.checkPartitions(ctx, head) != nil {
		if wait.Sleep(ctx, claimInterval) != nil {
			return
		}
	}
	members := m.node.GetMembers().OutboxSets[0].ListNames()
	ownIndex := slices.Index(members, m.node.Name)
	members = slices.Concat(members[ownIndex:], members[:ownIndex])
	request := &outboxpb.ClaimEpochRequest{
		HistoryId: head.HistoryId, HeadGeneration: head.Generation, FormatVersion: head.FormatVersion,
	}
	claimant, claim := c.claimAtAnyMember(ctx, term, members, request)
	if claim == nil {
		return
	}
	if claim.ArchivedGeneration <= head.Generation {
		others := slices.DeleteFunc(members, func(member string) bool { return member == claimant })
		claim.ArchivedGeneration = max(claim.ArchivedGeneration, c.readNewestArchivedGeneration(ctx, others, request))
	}
	if ctx.Err() == nil {
		m.updateHeadCheck(term, func(check *sequencer.HeadCheck) { check.RecordClaim(head, claim) })
		wait.Notify(m.workSignal)
	}
}

// readNewestArchivedGeneration asks each of members once. The claimant may have mounted an old copy of the backup
// location, which has the marker too, so every member that can read its location must be heard.
func (c *epochClaimer) readNewestArchivedGeneration(
	ctx context.Context, members []string, claimRequest *outboxpb.ClaimEpochRequest,
) uint64 {
	request := proto.CloneOf(claimRequest)
	request.IsReadOnly = true
	ctx, cancel := context.WithTimeout(ctx, backupLocationTimeout)
	defer cancel()
	generations := make([]uint64, len(members)+1)
	var callers sync.WaitGroup
	for index, member := range members {
		callers.Go(func() {
			if response, err := c.callMember(ctx, member, request); err == nil {
				generations[index] = response.ArchivedGeneration
			}
		})
	}
	callers.Wait()
	return slices.Max(generations)
}

// claimAtAnyMember returns the first member that has read its backup location, and its answer. That is nil if ctx has
// ended first.
func (c *epochClaimer) claimAtAnyMember(
	ctx context.Context, term uint64, members []string, request *outboxpb.ClaimEpochRequest,
) (claimant string, firstClaim *outboxpb.ClaimEpochResponse) {
	m := c.groups.sequencer
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	recordAnswer := func(member string, claim *outboxpb.ClaimEpochResponse, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			cancel()
			claimant = member
			firstClaim = claim
			return
		}
		if c.failures[member] == nil {
			m.node.Logger.Warn("cannot claim an epoch in backup_url", "member", member, "error", err)
		}
		c.failures[member] = err
		if len(c.failures) == len(members) {
			m.updateHeadCheck(term, (*sequencer.HeadCheck).RecordLocationFailure)
		}
	}
	var callers sync.WaitGroup
	for index, member := range members {
		callers.Go(func() {
			delay := time.Duration(index) * claimInterval
			// The timeout grows, so that a slow location passes too.
			for timeout := backupLocationTimeout; wait.Sleep(ctx, delay) == nil; delay = claimInterval {
				attemptContext, cancelAttempt := context.WithTimeout(ctx, timeout)
				claim, err := c.callMember(attemptContext, member, request)
				if attemptContext.Err() != nil {
					timeout *= 2
				}
				cancelAttempt()
				recordAnswer(member, claim, err)
			}
		})
	}
	callers.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.failures)
	return claimant, firstClaim
}

// callMember does not dial this node, whose address may be reachable only for others.
func (c *epochClaimer) callMember(
	ctx context.Context, member string, request *outboxpb.ClaimEpochRequest,
) (*outboxpb.ClaimEpochResponse, error) {
	n := c.groups.sequencer.node
	if member == n.Name {
		return claimEpoch(ctx, n, request)
	}
	connection, err := n.Dial(member)
	if err != nil {
		return nil, err
	}
	response, err := outboxpb.NewOutboxPeerServiceClient(connection).ClaimEpoch(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, n.ExchangeViews(ctx, member)
}

// describeFailures returns OutboxStatus.archive_error.
func (c *epochClaimer) describeFailures() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var descriptions []string
	for _, member := range slices.Sorted(maps.Keys(c.failures)) {
		cause := apierror.FromError(c.failures[member]).Message
		descriptions = append(descriptions, fmt.Sprintf("%s cannot claim an epoch: %s", member, cause))
	}
	return strings.Join(descriptions, "; ")
}

// claimEpoch reads this node's backup location, and claims the next epoch there unless the archive is ahead of the head.
// It also adopts the recorded views, which end the leadership of disks from before the set grew.
func claimEpoch(ctx context.Context, n *node.Node, request *outboxpb.ClaimEpochRequest) (*outboxpb.ClaimEpochResponse, error) {
	if err := n.MergeRecordedViews(ctx); err != nil {
		return nil, err
	}
	config := n.Config
	history, err := backup.OpenHistory(ctx, config.BackupURL, config.ClusterID, request.HistoryId)
	if err != nil {
		return nil, err
	}
	defer history.Close()
	hasEpochs := request.FormatVersion >= format.V4
	archived, err := history.FindNewestArchivedGeneration(ctx, len(config.Outbox.Sets))
	// The first release wrote neither a marker nor an archive.
	if errors.Is(err, backup.ErrUnmarked) && !hasEpochs && token.IsFirstReleaseHistory(request.HistoryId) {
		err = nil
	}
	response := &outboxpb.ClaimEpochResponse{ArchivedGeneration: archived}
	if err != nil || archived > request.HeadGeneration || !hasEpochs || request.IsReadOnly {
		return response, err
	}
	lastEpoch, err := history.FindLastEpoch(ctx)
	if err != nil {
		return nil, err
	}
	// A location that an operator has marked anew lacks the earlier claims.
	response.Epoch = max(lastEpoch, lineage.GetEpoch(request.HeadGeneration)) + 1
	if response.Epoch > lineage.MaxEpoch {
		return nil, fmt.Errorf("the next epoch is %d, but the limit is %d", response.Epoch, lineage.MaxEpoch)
	}
	return response, history.CreateEpoch(ctx, response.Epoch, request.HeadGeneration)
}
