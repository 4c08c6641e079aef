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

// From format version 5 on, the windows are replicated state, because the nodes' settings can differ.
// Invariant: a gateway grants only leases that fit the window which a leader has announced, and the committed window
// stays at least that long until they have expired.

const (
	// windowPrefix begins a command that sets the windows, or a snapshot of the state that has them. They follow in
	// 16 bytes, and then the rest of the state.
	windowPrefix = "genpin window\x00"
	// windowPollInterval is how often a leader compares the window with the gateways' settings.
	windowPollInterval = 100 * time.Millisecond
)

// windows are the settings on which the gateways and the coordinators must agree.
type windows struct {
	// retention is lease_ttl + grant_window + margin. grant is grant_window, for which AnnounceSources waits.
	retention, grant time.Duration
}

func (w windows) extend(other windows) windows {
	return windows{max(w.retention, other.retention), max(w.grant, other.grant)}
}

func encodeWindows(w windows, rest []byte) []byte {
	data := binary.LittleEndian.AppendUint64([]byte(windowPrefix), uint64(w.retention))
	return append(binary.LittleEndian.AppendUint64(data, uint64(w.grant)), rest...)
}

// applyWindows sets the windows if data begins with them, and returns the rest of data.
func (l *stateMachine) applyWindows(data []byte) (rest []byte, _ error) {
	rest, hasWindows := bytes.CutPrefix(data, []byte(windowPrefix))
	if !hasWindows {
		return data, nil
	}
	if len(rest) < 16 {
		return nil, errors.New("the windows have fewer than 16 bytes")
	}
	l.windows.Store(&windows{time.Duration(binary.LittleEndian.Uint64(rest)), time.Duration(binary.LittleEndian.Uint64(rest[8:]))})
	return rest[16:], nil
}

// getWindows returns the committed windows, or the zero value.
func (l *stateMachine) getWindows() windows {
	if committed := l.windows.Load(); committed != nil {
		return *committed
	}
	return windows{}
}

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

// announceWindows sets the windows of the next answers to gateways, and returns those that should be committed.
func (c *coordinator) announceWindows(l *leadership) windows {
	configured := windows{c.node.Config.GetRetentionWindow(), c.node.Config.GrantWindow}
	committed := c.stateMachine.getWindows()
	if committed == (windows{}) {
		// Until the first commit, each member goes by its own settings.
		l.windows.Store(&configured)
		return configured.extend(windows{retention: c.getLocalWindow()})
	}
	required, now := configured.extend(c.gateways.findLongestWindows()), c.getTime()
	next := windows{l.retentionPolicy.advance(committed.retention, required.retention, now), l.grantPolicy.advance(committed.grant, required.grant, now)}
	l.windows.Store(&windows{l.retentionPolicy.announced, l.grantPolicy.announced})
	return next
}

// maintainWindows follows the settings of the gateways until ctx ends.
func (c *coordinator) maintainWindows(ctx context.Context, l *leadership) {
	for wait.SleepAligned(ctx, windowPollInterval) == nil {
		next := c.announceWindows(l)
		if next == c.stateMachine.getWindows() || l.announcement.Load().publication.FormatVersion < format.V5 {
			continue
		}
		// The next iteration repeats a failed proposal.
		if proposal, err := c.group.ProposeInTerm(ctx, l.term, encodeWindows(next, nil)); err == nil {
			_, _ = proposal.Wait(ctx)
		}
	}
}
