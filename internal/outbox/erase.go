package outbox

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/clusterstatus"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wait"
)

// The delay between the polls of the graph hosts doubles from minPreparationDelay to maxPreparationDelay.
const (
	minPreparationDelay = 5 * time.Millisecond
	maxPreparationDelay = 500 * time.Millisecond
)

// erasureCall is what the attempts of one Erase call have in common.
type erasureCall struct {
	digest []byte
	marker uint64
}

// Erase implements AppendService. All calls with the same ids go to one partition, whose log orders them.
func (s *appendService) Erase(ctx context.Context, request *genpinv1.EraseRequest) (*genpinv1.AppendResponse, error) {
	converted, err := ingest.ConvertEraseRequest(request)
	if err != nil {
		return nil, err
	}
	head, err := s.groups.cuts.SyncHead(ctx)
	if err == nil {
		err = s.admission.checkSourceMarker(ctx, request.SourceMarker)
	}
	if err == nil {
		// head fences a request without a marker, so it must precede this wait for the token's rate.
		err = security.GetGrant(ctx).AdmitWrite(ctx, describeErasure(request.SizeVT(), len(request.EntityIds)))
	}
	if err != nil {
		return nil, err
	}
	release, err := s.admission.admitRequest(&s.admission.queuedErasureBytes, converted.SizeVT(), len(request.EntityIds))
	if err != nil {
		return nil, err
	}
	defer release()
	if err := format.Require(head.FormatVersion, format.V5, "source_marker"); err != nil {
		if request.SourceMarker != 0 {
			return nil, err
		}
		if err := s.prepareErasure(ctx, request, converted); err != nil {
			return nil, err
		}
		return s.appendPrepared(ctx, converted)
	}
	call := &erasureCall{partition.ComputeErasureDigest(request.EntityIds), cmp.Or(request.SourceMarker, head.Generation)}
	target := s.groups.partitionRoutes[binary.BigEndian.Uint64(call.digest)%uint64(s.node.Config.Outbox.PartitionCount)]
	forwarded := &genpinv1.EraseRequest{EntityIds: request.EntityIds, SourceMarker: call.marker}
	response, address, err := router.CallUnary(ctx, target.Route, forwarded, func() (*genpinv1.AppendResponse, error) {
		if err := s.prepareErasure(ctx, request, converted); err != nil {
			return nil, err
		}
		return s.appendErasure(ctx, target.partition, converted, call)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.Erase)
	if err == nil {
		response.LeaderAddress = cmp.Or(response.LeaderAddress, address)
	} else if request.SourceMarker == 0 && apierror.GetReason(err) == apierror.StaleRequest {
		// Only the caller knows whether it still needs this attempt, so this node does not take a new marker.
		err = apierror.New(apierror.OutboxUnavailable, "the erasure has waited since generation %d, and was not applied; repeat the call", call.marker)
	}
	return response, err
}

// appendErasure appends request, unless member has an erasure that makes call a duplicate.
func (s *appendService) appendErasure(
	ctx context.Context, member *partitionMember, request *genpinv1.AppendRequest, call *erasureCall,
) (*genpinv1.AppendResponse, error) {
	release, err := s.admission.admitAppend(request)
	if err != nil {
		return nil, err
	}
	defer release()
	planLocked := func(term *leaderTerm, _ *genpinv1.AppendRequest, dataSize uint64) appendPlan {
		if isDuplicate, refusal := term.CheckErasure(call.digest, call.marker); isDuplicate || refusal != nil {
			return appendPlan{refusal: refusal}
		}
		header := term.NewHeader(nil, dataSize)
		// Erase has waited until the head contains call.marker.
		header.Erasure = &outboxpb.ErasureRecord{Digest: call.digest, HeadGeneration: member.cuts.GetHead().Generation}
		return appendPlan{header: header}
	}
	pending, err := s.startEncodedAppend(ctx, member, request, newEventEncoding(request), planLocked)
	if err != nil {
		return nil, err
	}
	pending.erasure = call
	return pending.waitForResponse(ctx)
}

// checkErasure returns the error with which the encoding of converted, a result of ConvertEraseRequest, would fail.
func (s *appendService) checkErasure(ctx context.Context, converted *genpinv1.AppendRequest) error {
	encoder := ingest.AcquireEncoder(s.layout, s.admission.budget)
	defer encoder.Release()
	return s.admission.CheckSchema(ctx, func(rules ingest.Rules) *apierror.Error { return encoder.CheckErasure(rules, converted) })
}

// prepareErasure calls waitForScans, unless the call is refused.
func (s *appendService) prepareErasure(ctx context.Context, call *genpinv1.EraseRequest, converted *genpinv1.AppendRequest) error {
	if err := s.checkErasure(ctx, converted); err != nil {
		return err
	}
	return s.waitForScans(ctx, call.EntityIds)
}

// prepareErasureEvents is prepareErasure for the erase_entity events of a one-off append. The append does not need the
// scans, so they get half of the time until its deadline. A stream's requests do not wait: each would delay all later ones.
func (s *appendService) prepareErasureEvents(ctx context.Context, request *genpinv1.AppendRequest) error {
	if request.Stream != "" {
		return nil
	}
	var entityIDs []string
	for _, transaction := range request.Transactions {
		for _, event := range transaction.GetEvents() {
			if erased := event.GetEraseEntity(); erased != nil {
				entityIDs = append(entityIDs, erased.Id)
			}
		}
	}
	if len(entityIDs) == 0 {
		return nil
	}
	if err := ingest.CheckAppend(request); err != nil {
		return err
	}
	release, err := s.admission.admitRequest(&s.admission.queuedErasureBytes, request.SizeVT(), ingest.CountEvents(request))
	if err != nil {
		return err
	}
	defer release()
	encoder := ingest.AcquireEncoder(s.layout, s.admission.budget)
	err = s.admission.CheckSchema(ctx, func(rules ingest.Rules) *apierror.Error { return encoder.EncodeAppend(rules, request, 0) })
	encoder.Release()
	if err != nil {
		return err
	}
	scanContext := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		scanContext, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	_ = s.waitForScans(scanContext, entityIDs) // Its only error is that of scanContext.
	return grpcstatus.FromContextError(ctx.Err()).Err()
}

// waitForScans returns once no graph host in sync is still searching for the entities' rows. It ignores a host that it
// cannot find or reach: that one searches when it applies the erasure, and falls behind meanwhile.
func (s *appendService) waitForScans(ctx context.Context, entityIDs []string) error {
	request := &genpinv1.PrepareErasureRequest{EntityIds: entityIDs}
	hosts := map[string]*genpinv1.ReplicaStatus{}
	for _, replica := range clusterstatus.FetchLeader(ctx, s.node).GetReplicas() {
		identity := replica.Report.GetIdentity()
		if identity.GetStore() == genpinv1.Store_STORE_GRAPH && replica.IsConnected && !hosts[identity.Node].GetIsInSync() {
			hosts[identity.Node] = replica
		}
	}
	for delay := minPreparationDelay; ; delay = min(2*delay, maxPreparationDelay) {
		var isScanning atomic.Bool
		var calls sync.WaitGroup
		for _, host := range hosts {
			calls.Go(func() {
				if s.prepareHost(ctx, host.Report.Identity, request) && host.IsInSync {
					isScanning.Store(true)
				}
			})
		}
		calls.Wait()
		if !isScanning.Load() {
			return nil
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return grpcstatus.FromContextError(err).Err()
		}
	}
}

// prepareHost reports whether the host has answered that it is still searching.
func (s *appendService) prepareHost(
	ctx context.Context, host *genpinv1.ReplicaIdentity, request *genpinv1.PrepareErasureRequest,
) (isScanning bool) {
	connection, err := s.node.DialNode(host.Node, host.Address)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.node.Timing.Extend(clusterstatus.Timeout, 4))
	defer cancel()
	response, _ := genpinv1.NewErasureServiceClient(connection).PrepareErasure(ctx, request)
	return response.GetIsScanning()
}
