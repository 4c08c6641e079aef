package outbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/storekit"
)

// shardScanner reads the existing rows of one shard from a replica's checkpoint, which every store adapter can produce.
type shardScanner struct {
	node  *node.Node
	cuts  cutlog.Log
	shard *genpinv1.ShardIdentity
	// visit gets the newest version of each row.
	visit func(storekit.Version) error

	// schema is that of the rows' generation. It is set before the first visit.
	schema *schema.Index
	// key and subkey identify the row of the previous version.
	key    []byte
	subkey []byte
}

// scanRows visits the rows of minGeneration, which is not 0, or of a descendant.
func (s *shardScanner) scanRows(ctx context.Context, minGeneration uint64) error {
	// That ends the transfer if visit fails.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replica, err := s.findReplica(ctx, minGeneration)
	if err != nil {
		return err
	}
	request := &genpinv1.FetchCheckpointRequest{
		HistoryId: s.cuts.GetHeadCut().GetHistoryId(), AfterGeneration: minGeneration - 1, Shard: &s.shard.Shard,
	}
	if err = s.readCheckpoint(ctx, replica, request); err == nil {
		return nil
	}
	failure := apierror.FromError(err)
	if failure.Reason == "" && failure.Code != codes.Unimplemented {
		failure = apierror.New(apierror.StoreUnavailable, "cannot read the items of %s: %v", replica.Node, err)
	}
	return failure.WithShard(s.shard.Store, int(s.shard.Shard))
}

// findReplica returns a random one of the shard's replicas that have minGeneration, so that retries try others.
func (s *shardScanner) findReplica(ctx context.Context, minGeneration uint64) (*genpinv1.ReplicaIdentity, error) {
	for _, coordinator := range s.node.GetMembers().Coordinators.ListMembers() {
		var candidates []*genpinv1.ReplicaIdentity
		for _, replica := range s.listReplicas(ctx, coordinator.Name) {
			identity := replica.Report.GetIdentity()
			isOfShard := identity.GetStore() == s.shard.Store && identity.GetShard() == s.shard.Shard
			if isOfShard && replica.IsConnected && replica.Report.DurableGeneration >= minGeneration {
				candidates = append(candidates, identity)
			}
		}
		if len(candidates) > 0 {
			return candidates[rand.IntN(len(candidates))], nil
		}
	}
	failure := apierror.New(apierror.StoreLagging, "no replica is known to have generation %d", minGeneration)
	return nil, failure.WithShard(s.shard.Store, int(s.shard.Shard))
}

// listReplicas returns nothing unless the coordinator answers and leads.
func (s *shardScanner) listReplicas(ctx context.Context, coordinator string) []*genpinv1.ReplicaStatus {
	connection, err := s.node.Dial(coordinator)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.node.Timing.GetPeerTimeout())
	defer cancel()
	status, _ := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
	return status.GetReplicas()
}

func (s *shardScanner) readCheckpoint(ctx context.Context, replica *genpinv1.ReplicaIdentity, request *genpinv1.FetchCheckpointRequest) error {
	connection, err := s.node.DialNode(replica.Node, replica.Address)
	if err != nil {
		return err
	}
	call, err := genpinv1.NewCheckpointServiceClient(connection).FetchCheckpoint(ctx, request)
	if err != nil {
		return err
	}
	reader, err := checkpoint.NewReader(checkpoint.NewTransferReader(call), s.shard)
	if err != nil {
		return err
	}
	// The lineage is read after the checkpoint's state, so it has every jump over that generation.
	if generation := reader.State.Generation; s.cuts.GetLineage().HasSkipped(generation) {
		return fmt.Errorf("it has generation %d, which a rollback has discarded", generation)
	}
	s.schema = schema.NewIndex(reader.State.GetControl().GetSchema())
	for {
		chunk, err := reader.ReadChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = storekit.VisitVersions(chunk, s.addVersion)
		}
		if err != nil {
			return err
		}
	}
}

// addVersion visits a row if its first version in the checkpoint, which is its newest, is a put.
func (s *shardScanner) addVersion(version storekit.Version) error {
	if bytes.Equal(version.Key, s.key) && bytes.Equal(version.Subkey, s.subkey) {
		return nil
	}
	s.key = append(s.key[:0], version.Key...)
	s.subkey = append(s.subkey[:0], version.Subkey...)
	if version.Delete {
		return nil
	}
	return s.visit(version)
}
