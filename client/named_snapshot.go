package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fence"
)

// CreateSnapshot keeps the generation of leaseToken readable for ttl, or with an empty one the newest. Any process can read
// it with the result's LeaseToken. Repeating the call with that token sets the snapshot's remaining time to ttl.
// ttl is at most a quarter of erasure_deadline. The snapshot fails earlier if its history outgrows a store's history_budget.
func (c *Client) CreateSnapshot(ctx context.Context, name, leaseToken string, ttl time.Duration) (*genpinv1.NamedSnapshot, error) {
	if leaseToken == "" {
		var err error
		if leaseToken, err = c.leaseNewestGeneration(ctx); err != nil {
			return nil, err
		}
	}
	return fence.ChangeSnapshots(ctx, c.ListSnapshots, func(condition *genpinv1.ChangeCondition) (*genpinv1.NamedSnapshot, error) {
		request := &genpinv1.CreateSnapshotRequest{Name: name, LeaseToken: leaseToken, Ttl: durationpb.New(ttl), Condition: condition}
		return callAdmin(ctx, c, genpinv1.AdminServiceClient.CreateSnapshot, request)
	})
}

// leaseNewestGeneration fails with SOURCE_LAGGING only if every read of that generation would. Any read gives a lease,
// and the lease fails the later reads of the lagging streams' data.
func (c *Client) leaseNewestGeneration(ctx context.Context) (leaseToken string, err error) {
	const id = "genpin.snapshot"
	tryRead := func(request *genpinv1.GetContextRequest) (isFinal bool) {
		if c.options.MaxStaleness != 0 {
			request.MaxStaleness = durationpb.New(0) // It asks for the newest generation.
		}
		var response *genpinv1.GetContextResponse
		response, err = c.GetContext(ctx, request)
		leaseToken = response.GetLeaseToken()
		return apierror.GetReason(err) != apierror.SourceLagging
	}
	if slices.ContainsFunc([]*genpinv1.GetContextRequest{
		{Features: &genpinv1.FeatureQuery{EntityId: id}},
		{Walk: &genpinv1.WalkQuery{StartNodeId: id}},
		{Documents: &genpinv1.DocumentQuery{Ids: []string{id}}},
	}, tryRead) {
		return leaseToken, err
	}
	schema, schemaErr := c.GetSchema(ctx)
	for _, group := range schema.GetFeatureGroups() {
		query := &genpinv1.FeatureQuery{EntityId: id, Groups: []string{group.Name}}
		if group.EndGeneration == 0 && tryRead(&genpinv1.GetContextRequest{Features: query}) {
			break
		}
	}
	return leaseToken, cmp.Or(schemaErr, err)
}

// ListSnapshots returns the named snapshots, including those that have failed and not yet expired.
func (c *Client) ListSnapshots(ctx context.Context) (*genpinv1.NamedSnapshotList, error) {
	return callAdmin(ctx, c, genpinv1.AdminServiceClient.ListSnapshots, &genpinv1.ListSnapshotsRequest{})
}

// FindSnapshot returns the snapshot called name. It fails with LEASE_EXPIRED if there is none, or if that has failed.
func (c *Client) FindSnapshot(ctx context.Context, name string) (*genpinv1.NamedSnapshot, error) {
	list, err := c.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range list.Snapshots {
		if snapshot.Name == name && snapshot.Failure != "" {
			return nil, apierror.New(apierror.LeaseExpired, "snapshot %q has failed: %s", name, snapshot.Failure)
		}
		if snapshot.Name == name {
			return snapshot, nil
		}
	}
	return nil, apierror.New(apierror.LeaseExpired, "no snapshot is named %q; it may have expired", name)
}

// DeleteSnapshot ends the snapshot called name, if there is one.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	_, err := fence.ChangeSnapshots(ctx, c.ListSnapshots, func(condition *genpinv1.ChangeCondition) (*genpinv1.NamedSnapshotList, error) {
		return callAdmin(ctx, c, genpinv1.AdminServiceClient.DeleteSnapshot, &genpinv1.DeleteSnapshotRequest{Name: name, Condition: condition})
	})
	return err
}

// ExportShard passes the rows of one shard to the function that beginAttempt returns, until that fails or ctx ends. After a
// failover it calls beginAttempt again, and repeats all rows. It gives up as ListItems does.
func (c *Client) ExportShard(
	ctx context.Context, request *genpinv1.ExportShardRequest, beginAttempt func() (visit func(*genpinv1.ExportShardResponse) error),
) error {
	pool, err := c.getOutboxPool(ctx)
	if err != nil {
		return err
	}
	return streamWithFailover(ctx, pool, genpinv1.AppendServiceClient.ExportShard, request, beginAttempt)
}
