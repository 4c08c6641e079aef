package gateway

import (
	"context"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/fence"
	"github.com/bilmora/genpin/internal/schema"
)

func (s *adminService) forwardSnapshotRequest(ctx context.Context, request *coordinatorpb.ChangeSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	return forwardToCoordinator(ctx, s, coordinatorpb.NewSnapshotControlServiceClient, coordinatorpb.SnapshotControlServiceClient.ChangeSnapshots, request)
}

// changeSnapshots forwards request with a condition.
func (s *adminService) changeSnapshots(ctx context.Context, request *coordinatorpb.ChangeSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	if request.Condition != nil {
		return s.forwardSnapshotRequest(ctx, request)
	}
	listSnapshots := func(ctx context.Context) (*genpinv1.NamedSnapshotList, error) { return s.ListSnapshots(ctx, nil) }
	return fence.ChangeSnapshots(ctx, listSnapshots, func(condition *genpinv1.ChangeCondition) (*genpinv1.NamedSnapshotList, error) {
		request.Condition = condition
		return s.forwardSnapshotRequest(ctx, request)
	})
}

// CreateSnapshot implements AdminService.
func (s *adminService) CreateSnapshot(ctx context.Context, request *genpinv1.CreateSnapshotRequest) (*genpinv1.NamedSnapshot, error) {
	list, err := s.changeSnapshots(ctx, &coordinatorpb.ChangeSnapshotsRequest{Creation: request, Condition: request.Condition})
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(list.Snapshots, func(snapshot *genpinv1.NamedSnapshot) bool { return snapshot.Name == request.Name })
	if index < 0 || list.Snapshots[index].LeaseToken != request.LeaseToken {
		return nil, apierror.New(apierror.LeaseExpired, "an earlier attempt has created snapshot %q, which has since ended or was replaced", request.Name)
	}
	return list.Snapshots[index], nil
}

// ListSnapshots implements AdminService.
func (s *adminService) ListSnapshots(ctx context.Context, _ *genpinv1.ListSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	return s.forwardSnapshotRequest(ctx, &coordinatorpb.ChangeSnapshotsRequest{})
}

// DeleteSnapshot implements AdminService.
func (s *adminService) DeleteSnapshot(ctx context.Context, request *genpinv1.DeleteSnapshotRequest) (*genpinv1.NamedSnapshotList, error) {
	if err := schema.CheckName("name", request.Name); err != nil {
		return nil, err
	}
	return s.changeSnapshots(ctx, &coordinatorpb.ChangeSnapshotsRequest{DeletedName: request.Name, Condition: request.Condition})
}
