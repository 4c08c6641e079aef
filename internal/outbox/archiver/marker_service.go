package archiver

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// MarkerService implements BackupLocationService. It needs only the node's own head, so it also works while the
// sequencer waits for the marker.
type MarkerService struct {
	outboxpb.UnimplementedBackupLocationServiceServer
	config Config
}

// NewMarkerService returns the service for the backup location of a.
func (a *Archiver) NewMarkerService() *MarkerService { return &MarkerService{config: a.config} }

// CheckMarker implements BackupLocationService.
func (s *MarkerService) CheckMarker(
	context.Context, *outboxpb.CheckMarkerRequest,
) (*outboxpb.CheckMarkerResponse, error) {
	response := &outboxpb.CheckMarkerResponse{}
	return response, s.callHistory(func(ctx context.Context, history *backup.History) error {
		err := history.CheckMarker(ctx)
		response.IsMarked = err == nil
		if errors.Is(err, backup.ErrUnmarked) {
			return nil
		}
		return err
	})
}

// WriteMarker implements BackupLocationService.
func (s *MarkerService) WriteMarker(
	context.Context, *outboxpb.WriteMarkerRequest,
) (*outboxpb.WriteMarkerResponse, error) {
	err := s.callHistory(func(ctx context.Context, history *backup.History) error { return history.WriteMarker(ctx) })
	if err != nil {
		return nil, err
	}
	s.config.Node.Logger.Info("an operator has marked backup_url")
	return &outboxpb.WriteMarkerResponse{}, nil
}

func (s *MarkerService) callHistory(request func(context.Context, *backup.History) error) error {
	head := s.config.Cuts.GetHeadCut()
	if head == nil {
		return apierror.New(apierror.OutboxUnavailable, "%s does not know the cluster's history yet",
			s.config.Node.Name)
	}
	if err := s.config.Archive.CallHistory(head.HistoryId, request); err != nil {
		return apierror.New(apierror.OutboxUnavailable, "%s cannot use backup_url: %v", s.config.Node.Name, err)
	}
	return nil
}
