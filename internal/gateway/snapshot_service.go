package gateway

import (
	"context"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/schema"
)

func (s *adminService) changeSnapshots(ctx context.Context, request *coordinatorpb.ChangeSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	return forwardToCoordinator(ctx, s, coordinatorpb.NewSnapshotControlServiceClient, coordinatorpb.SnapshotControlServiceClient.ChangeSnapshots, request)
}

// CreateSnapshot implements AdminService.
func (s *adminService) CreateSnapshot(ctx context.Context, request *genpinv1.CreateSnapshotRequest) (*genpinv1.NamedSnapshot, error) {
	list, err := s.changeSnapshots(ctx, &coordinatorpb.ChangeSnapshotsRequest{Creation: request})
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(list.Snapshots, func(snapshot *genpinv1.NamedSnapshot) bool { return snapshot.Name == request.Name })
	return list.Snapshots[index], nil
}

// ListSnapshots implements AdminService.
func (s *adminService) ListSnapshots(ctx context.Context, _ *genpinv1.ListSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	return s.changeSnapshots(ctx, &coordinatorpb.ChangeSnapshotsRequest{})
}

// DeleteSnapshot implements AdminService.
func (s *adminService) DeleteSnapshot(ctx context.Context, request *genpinv1.DeleteSnapshotRequest) (*genpinv1.NamedSnapshotList, error) {
	if err := schema.CheckName("name", request.Name); err != nil {
		return nil, err
	}
	return s.changeSnapshots(ctx, &coordinatorpb.ChangeSnapshotsRequest{DeletedName: request.Name})
}
