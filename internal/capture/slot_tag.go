package capture

import (
	"context"
	"math/rand/v2"

	"github.com/jackc/pglogrepl"
)

// slotTagPeriod is the distance between the positions that capture confirms. The slot is behind the saved position by less than that.
const slotTagPeriod = 64 << 10

// slotTag identifies the slot of one stream, because a slot stores nothing of its consumer but a position, and after a
// loss of WAL positions are used twice. It is a random odd position, or 0 for none. Capture confirms only the tag plus
// multiples of slotTagPeriod. WAL records are aligned, so a slot that was created or advanced by hand is at an even
// position. Two streams confirm the same positions with a probability of 2/slotTagPeriod.
type slotTag pglogrepl.LSN

// newSlotTag returns a tag that is at least position, and less than slotTagPeriod beyond it.
func newSlotTag(position pglogrepl.LSN) slotTag {
	return slotTag(position|1) + 2*rand.N[slotTag](slotTagPeriod/2)
}

// getConfirmablePosition returns the last position with tag t up to saved, or 0, which confirms nothing.
func (t slotTag) getConfirmablePosition(saved pglogrepl.LSN) pglogrepl.LSN {
	if t == 0 || saved < pglogrepl.LSN(t) {
		return 0
	}
	return saved - (saved-pglogrepl.LSN(t))%slotTagPeriod
}

// matchesPosition reports whether capture can have confirmed position with tag t.
func (t slotTag) matchesPosition(position pglogrepl.LSN) bool {
	return position != 0 && t.getConfirmablePosition(position) == position
}

// isConfirmedByAnotherCapture reports whether position has a tag that the stream of c cannot have used. Its earlier
// tags, and earlier versions of capture, have confirmed only positions up to its tag or its DivergedPosition.
func (c checkpoint) isConfirmedByAnotherCapture(position pglogrepl.LSN) bool {
	return c.slotTag != 0 && position%2 == 1 && position > max(pglogrepl.LSN(c.slotTag), c.DivergedPosition) && !c.slotTag.matchesPosition(position)
}

// ensureSlotTag gives a tag to a checkpoint without one, and extends the WAL to it, so that the slot of an idle source gets it too.
func (a *attempt) ensureSlotTag(ctx context.Context) error {
	state := &a.writer.checkpoint
	if state.slotTag != 0 {
		return nil
	}
	state.slotTag = newSlotTag(state.Position)
	return a.source.commitMessage(ctx, int(pglogrepl.LSN(state.slotTag)-state.Position))
}
