package outbox

import (
	"context"

	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outbox/upgrade"
)

// newFormatRaiser returns the Raiser of this member of the sequencer.
func newFormatRaiser(m *sequencerMember) *upgrade.Raiser {
	return &upgrade.Raiser{
		Node:     m.node,
		GetHead:  m.cuts.GetHeadCut,
		IsLeader: func() bool { return m.group.GetTermState().IsLeader },
		CommitVersion: func(ctx context.Context, version uint32) error {
			_, err := m.CommitCommand(ctx, func(draft *sequencer.Draft) error {
				draft.RaiseFormat(version)
				return nil
			})
			return err
		},
	}
}
