package outbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// shardScanner reads the existing rows of one shard from a replica's checkpoint, which every store adapter can produce.
type shardScanner struct {
	node  *node.Node
	cuts  cutlog.Log
	shard *genpinv1.ShardIdentity
	// visit gets the newest version of each row.
	visit func(storekit.Version) error

	// exactGeneration, unless it is 0, is the generation whose rows are visited instead.
	exactGeneration uint64

	// schema is that of the rows' generation. It is set before the first visit.
	schema *schema.Index
	// key and subkey identify the row of the previous version.
	key    []byte
	subkey []byte
}

// scanRows visits the rows of minGeneration, which is not 0, or of a descendant. After a split it reads the parts of the
// shard one after another, each at a generation of its own.
func (s *shardScanner) scanRows(ctx context.Context, minGeneration uint64) error {
	// That ends the transfer if visit fails.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas, err := s.findReplicas(ctx, minGeneration)
	for index := 0; err == nil && index < len(replicas); index++ {
		err = s.scanReplica(ctx, replicas[index], minGeneration)
	}
	return err
}

func (s *shardScanner) scanReplica(ctx context.Context, replica *genpinv1.ReplicaIdentity, minGeneration uint64) (err error) {
	request := &genpinv1.FetchCheckpointRequest{
		HistoryId: s.cuts.GetHeadCut().GetHistoryId(), AfterGeneration: minGeneration - 1,
		Shard: &replica.Shard, SplitCount: replica.SplitCount,
		// An export must rather fail than make the replica pause.
		HasOtherSource: s.exactGeneration != 0,
	}
	if err = s.readCheckpoint(ctx, replica, request); err == nil {
		return nil
	}
	failure := apierror.FromError(err)
	if failure.Reason == "" && failure.Code != codes.Unimplemented {
		failure = apierror.New(apierror.StoreUnavailable, "cannot read the items of %s: %v", replica.Node, err)
	}
	return failure.WithShard(s.shard.Store, int(replica.Shard))
}

// findReplicas returns, for each part of the shard, a random one of its replicas that have minGeneration, so that retries try others.
func (s *shardScanner) findReplicas(ctx context.Context, minGeneration uint64) ([]*genpinv1.ReplicaIdentity, error) {
	laggingShard := s.shard.Shard
	for _, coordinator := range s.node.GetMembers().Coordinators.ListMembers() {
		status := s.fetchStatus(ctx, coordinator.Name)
		candidatesByShard := map[uint32][]*genpinv1.ReplicaIdentity{}
		for _, replica := range status.GetReplicas() {
			identity := replica.Report.GetIdentity()
			if identity.GetStore() == s.shard.Store && replica.IsConnected && replica.Report.DurableGeneration >= minGeneration {
				candidatesByShard[identity.Shard] = append(candidatesByShard[identity.Shard], identity)
			}
		}
		var replicas []*genpinv1.ReplicaIdentity
		shard, end := cluster.GetShardID(s.shard).GetRange(status.FindStoreShards(s.shard.Store).GetSplitCount())
		for ; shard < end && len(candidatesByShard[shard]) > 0; shard++ {
			replicas = append(replicas, candidatesByShard[shard][rand.IntN(len(candidatesByShard[shard]))])
		}
		if shard == end {
			return replicas, nil
		}
		laggingShard = max(laggingShard, shard)
	}
	failure := apierror.New(apierror.StoreLagging, "no replica is known to have generation %d", minGeneration)
	return nil, failure.WithShard(s.shard.Store, int(laggingShard))
}

// fetchStatus returns nil unless the coordinator answers. Only the leader's status has replicas.
func (s *shardScanner) fetchStatus(ctx context.Context, coordinator string) *genpinv1.CoordinatorStatus {
	connection, err := s.node.Dial(coordinator)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.node.Timing.GetPeerTimeout())
	defer cancel()
	status, _ := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
	return status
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
	reader, err := checkpoint.NewReader(checkpoint.NewTransferReader(call), checkpoint.GetRelative(s.shard, cluster.GetShardID(replica)))
	if err != nil {
		return err
	}
	if err := checkCheckpointState(reader.State, request); err != nil {
		return err
	}
	// The lineage is read after the checkpoint's state, so it has every jump over that generation.
	if generation := reader.State.Generation; s.cuts.GetLineage().HasSkipped(generation) {
		return fmt.Errorf("it has generation %d, which a rollback has discarded", generation)
	}
	generation := cmp.Or(s.exactGeneration, reader.State.Generation)
	if generation < reader.State.Floor {
		return apierror.New(apierror.LeaseExpired, "generation %d is no longer retained; the oldest is %d", generation, reader.State.Floor)
	}
	s.schema = schema.NewIndex(schema.Project(reader.State.GetControl().GetSchema(), generation))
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

// checkCheckpointState refuses a checkpoint that does not answer request. A replica may have checked that only against the state that
// it remembers, while its database has failed over to older data.
func checkCheckpointState(state *genpinv1.ReplicaState, request *genpinv1.FetchCheckpointRequest) error {
	if state.HistoryId == request.HistoryId && state.Generation > request.AfterGeneration {
		return nil
	}
	return apierror.New(apierror.StoreLagging, "the checkpoint has generation %d of history %016x, expected one above %d of history %016x",
		state.Generation, state.HistoryId, request.AfterGeneration, request.HistoryId)
}

// addVersion visits a row if its first version in the checkpoint, which is its newest, is a put. Versions after
// exactGeneration do not count, nor do the exclusions of a backfill.
func (s *shardScanner) addVersion(version storekit.Version) error {
	isLater := s.exactGeneration != 0 && version.Generation > s.exactGeneration
	if isLater || bytes.Equal(version.Key, s.key) && bytes.Equal(version.Subkey, s.subkey) {
		return nil
	}
	s.key = append(s.key[:0], version.Key...)
	s.subkey = append(s.subkey[:0], version.Subkey...)
	if version.Delete || storewire.IsExclusionKey(version.Key) {
		return nil
	}
	return s.visit(version)
}
