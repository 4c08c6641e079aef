package capture

import (
	"context"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// ListOtherSources returns the other streams that follow a source.
func (s *Sink) ListOtherSources(ctx context.Context) (streams []*genpinv1.StreamState, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.CallTimeout)
	defer cancel()
	status, err := s.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, coordinator := range status.Coordinators {
		// Only a leader that has read the outbox knows all of them, and then also the stream of this sink.
		isComplete := false
		for _, source := range coordinator.Sources {
			if source.Stream == s.Mapping.Name {
				isComplete = true
				continue
			}
			stream, err := s.Client.GetStream(ctx, source.Stream)
			if err == nil {
				streams = append(streams, stream)
			} else if apierror.GetReason(err) != apierror.StreamNotFound {
				return nil, fmt.Errorf("check which items stream %q writes: %w", source.Stream, err)
			}
		}
		if isComplete {
			return streams, nil
		}
	}
	return nil, fmt.Errorf("%w: no coordinator lists the streams that follow a source", ErrTransient)
}
