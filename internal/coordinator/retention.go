package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

// This file carries across a restart what retention needs: the window of the outstanding leases, and the ages of the publications.

const (
	windowFileName     = "retention-window"
	ageRequestTimeout  = time.Second
	ageRequestInterval = 100 * time.Millisecond
)

// getLocalWindow applies a shortened setting only once the leases of the previous one have expired. It is all that a
// member has below format version 5.
func (c *coordinator) getLocalWindow() time.Duration {
	if c.getTime() <= c.longestWindow {
		return c.longestWindow
	}
	return c.node.Config.GetRetentionWindow()
}

// getWindow returns how long this member retains a superseded generation.
func (c *coordinator) getWindow() time.Duration {
	return max(c.getLocalWindow(), c.stateMachine.getWindows().retention)
}

func (c *coordinator) computeAllowedFloor() uint64 {
	return min(c.stateMachine.computeFloor(c.getTime(), c.getWindow()), c.stateMachine.getNamedSnapshots().list.getMaxFloor())
}

func (c *coordinator) getWindowPath() string {
	return c.node.FS.PathJoin(c.node.Directory, windowFileName)
}

func (c *coordinator) saveWindow() error {
	if err := wal.WriteFile(c.node.FS, c.getWindowPath(), []byte(c.node.Config.GetRetentionWindow().String())); err != nil {
		return fmt.Errorf("save the retention window: %w", err)
	}
	return nil
}

// loadLongestWindow reads the previous window, and saves the configured one if that is longer.
func (c *coordinator) loadLongestWindow() error {
	saved, err := wal.ReadFile(c.node.FS, c.getWindowPath())
	if err == nil {
		c.longestWindow, err = time.ParseDuration(string(saved))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.node.Logger.Warn("replacing the unreadable retention window with the configured one", "error", err)
	}
	if window := c.node.Config.GetRetentionWindow(); window > c.longestWindow {
		c.longestWindow = window
		return c.saveWindow()
	}
	return nil
}

// recordShorterWindow saves the configured window once the previous one has passed. A failure only makes the next start wait again.
func (c *coordinator) recordShorterWindow(ctx context.Context) {
	if c.longestWindow > c.node.Config.GetRetentionWindow() && wait.Sleep(ctx, c.longestWindow) == nil {
		if err := c.saveWindow(); err != nil {
			c.node.Logger.Warn("the previous retention window stays recorded", "error", err)
		}
	}
}

// ListPublicationAges implements CoordinatorMemberService.
func (s *memberService) ListPublicationAges(context.Context, *coordinatorpb.ListPublicationAgesRequest) (*coordinatorpb.ListPublicationAgesResponse, error) {
	historyID, publications := s.coordinator.stateMachine.listPublications()
	response, now := &coordinatorpb.ListPublicationAgesResponse{HistoryId: historyID}, s.coordinator.getTime()
	for _, publication := range publications {
		response.Publications = append(response.Publications, &coordinatorpb.PublicationAge{Generation: publication.generation, AgeNs: int64(now - publication.time)})
	}
	return response, nil
}

// copyPublicationTimes asks peer until it answers, or this member's own times cover the window.
func (c *coordinator) copyPublicationTimes(ctx context.Context, peer string) {
	ctx, cancel := context.WithTimeout(ctx, c.longestWindow)
	defer cancel()
	response, err := c.fetchPublicationAges(ctx, peer)
	for ; err != nil; response, err = c.fetchPublicationAges(ctx, peer) {
		if wait.Sleep(ctx, ageRequestInterval) != nil {
			return
		}
	}
	// Counting from the response's arrival makes the times late, which is safe.
	now := c.getTime()
	var publications []timedGeneration
	for _, publication := range response.Publications {
		publications = append(publications, timedGeneration{publication.Generation, now - time.Duration(publication.AgeNs)})
	}
	if len(publications) > 0 {
		c.stateMachine.copyPublications(response.HistoryId, publications)
	}
}

func (c *coordinator) fetchPublicationAges(ctx context.Context, peer string) (*coordinatorpb.ListPublicationAgesResponse, error) {
	connection, err := c.node.Dial(peer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, ageRequestTimeout)
	defer cancel()
	return coordinatorpb.NewCoordinatorMemberServiceClient(connection).ListPublicationAges(ctx, &coordinatorpb.ListPublicationAgesRequest{})
}
