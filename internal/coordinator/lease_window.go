package coordinator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/wait"
)

// From format version 5 on, the retention window is replicated state, because the nodes' settings can differ.
// Invariant: a gateway grants only leases that fit the window which a leader has announced, and the committed window
// stays at least that long until they have expired.

const (
	// windowPrefix begins a command that sets the window, or a snapshot of the state that has one. The window follows in
	// 8 bytes, and then the rest of the state.
	windowPrefix = "genpin window\x00"
	// windowPollInterval is how often a leader compares the window with the gateways' settings.
	windowPollInterval = 100 * time.Millisecond
)

func encodeWindow(window time.Duration, rest []byte) []byte {
	return append(binary.LittleEndian.AppendUint64([]byte(windowPrefix), uint64(window)), rest...)
}

// applyWindow sets the window if data begins with one, and returns the rest of data.
func (l *stateMachine) applyWindow(data []byte) (rest []byte, _ error) {
	rest, hasWindow := bytes.CutPrefix(data, []byte(windowPrefix))
	if !hasWindow {
		return data, nil
	}
	if len(rest) < 8 {
		return nil, errors.New("the retention window has fewer than 8 bytes")
	}
	l.window.Store(int64(binary.LittleEndian.Uint64(rest)))
	return rest[8:], nil
}

// getWindow returns the committed window, or 0.
func (l *stateMachine) getWindow() time.Duration { return time.Duration(l.window.Load()) }

// windowPolicy decides which window one leader announces and proposes. It is a pure state machine.
type windowPolicy struct {
	announced time.Duration
	// loweredAt is a time since which no leader has announced a longer window.
	loweredAt time.Duration
}

// advance sets announced, and returns the window that should be committed. required is the longest setting of this
// member and the gateways. A longer window is committed before it is announced, and a shorter one the other way round.
func (p *windowPolicy) advance(committed, required, now time.Duration) time.Duration {
	next := min(committed, required)
	if p.announced == 0 || next < p.announced {
		p.loweredAt = now
	}
	p.announced = next
	if required < committed && now-p.loweredAt <= committed {
		return committed
	}
	return required
}

// announceWindow sets the window of the next answers to gateways, and returns the one that should be committed.
func (c *coordinator) announceWindow(l *leadership) time.Duration {
	configured := c.node.Config.GetRetentionWindow()
	committed := c.stateMachine.getWindow()
	if committed == 0 {
		// Until the first commit, each member retains by its own setting.
		l.window.Store(int64(configured))
		return max(configured, c.getLocalWindow())
	}
	next := l.windowPolicy.advance(committed, max(configured, c.gateways.findLongestWindow()), c.getTime())
	l.window.Store(int64(l.windowPolicy.announced))
	return next
}

// maintainWindow follows the settings of the gateways until ctx ends.
func (c *coordinator) maintainWindow(ctx context.Context, l *leadership) {
	for wait.SleepAligned(ctx, windowPollInterval) == nil {
		next := c.announceWindow(l)
		if next == c.stateMachine.getWindow() || l.announcement.Load().publication.FormatVersion < format.V5 {
			continue
		}
		// The next iteration repeats a failed proposal.
		if proposal, err := c.group.ProposeInTerm(ctx, l.term, encodeWindow(next, nil)); err == nil {
			_, _ = proposal.Wait(ctx)
		}
	}
}
