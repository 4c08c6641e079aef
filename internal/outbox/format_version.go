package outbox

import (
	"context"
	"math/rand/v2"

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
				draft.UpgradeFormat(version, rand.Uint64())
				return nil
			})
			return err
		},
	}
}
