package coordinator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/wait"
)

// From format version 5 on, the windows are replicated state, because the nodes' settings can differ.
// Invariant: a gateway grants only leases that fit the window which a leader has announced, and the committed window
// stays at least that long until they have expired. The same holds for each gateway's grant and its confirmations.

const (
	// windowPrefix begins a command that sets the windows, or a snapshot of the state that has them. They follow,
	// and then the rest of the state.
	windowPrefix = "genpin window\x00"
	// windowPollInterval is how often a leader compares the window with the gateways' settings.
	windowPollInterval = 100 * time.Millisecond
	// minGrantWindow lets a gateway answer until its grant is committed. A later leader may not know that gateway, so it
	// announces no source within this time of its election.
	minGrantWindow = 300 * time.Millisecond
)

// windows are the settings on which the gateways and the coordinators must agree. A value is immutable once it is shared.
type windows struct {
	// retention is lease_ttl + grant_window + margin.
	retention time.Duration
	// grants has, by name, for how long a gateway may answer from one confirmation, and so how long AnnounceSources
	// waits for it. Any other gateway has minGrantWindow.
	grants map[string]time.Duration
}

func (w windows) isEqual(other windows) bool {
	return w.retention == other.retention && maps.Equal(w.grants, other.grants)
}

func encodeWindows(w windows, rest []byte) []byte {
	data := binary.LittleEndian.AppendUint64([]byte(windowPrefix), uint64(w.retention))
	data = binary.LittleEndian.AppendUint64(data, uint64(len(w.grants)))
	for _, gateway := range slices.Sorted(maps.Keys(w.grants)) {
		data = binary.LittleEndian.AppendUint64(protowire.AppendString(data, gateway), uint64(w.grants[gateway]))
	}
	return append(data, rest...)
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
	decoded := windows{time.Duration(binary.LittleEndian.Uint64(rest)), map[string]time.Duration{}}
	grantCount, rest := binary.LittleEndian.Uint64(rest[8:]), rest[16:]
	for index := range grantCount {
		gateway, size := protowire.ConsumeString(rest)
		if size < 0 || len(rest) < size+8 {
			return nil, fmt.Errorf("the windows end within grant %d of %d", index, grantCount)
		}
		decoded.grants[gateway], rest = time.Duration(binary.LittleEndian.Uint64(rest[size:])), rest[size+8:]
	}
	l.windows.Store(&decoded)
	return rest, nil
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

// grantPolicy has the windowPolicy of each gateway whose grant is committed or required. It is a pure state machine.
type grantPolicy map[string]*windowPolicy

// advance is windowPolicy.advance for each gateway. A missing name stands for minGrantWindow.
func (p grantPolicy) advance(committed, required map[string]time.Duration, now time.Duration) (announced, proposed map[string]time.Duration) {
	for _, grants := range []map[string]time.Duration{committed, required} {
		for gateway := range grants {
			if p[gateway] == nil {
				p[gateway] = &windowPolicy{}
			}
		}
	}
	announced, proposed = map[string]time.Duration{}, map[string]time.Duration{}
	for gateway, policy := range p {
		if next := policy.advance(max(committed[gateway], minGrantWindow), max(required[gateway], minGrantWindow), now); next > minGrantWindow {
			announced[gateway], proposed[gateway] = policy.announced, next
		} else {
			delete(p, gateway)
		}
	}
	return announced, proposed
}

// announceWindows sets the windows of the next answers to gateways, and returns those that should be committed.
func (c *coordinator) announceWindows(l *leadership) windows {
	required := c.gateways.listRequestedWindows()
	required.retention = max(required.retention, c.node.Config.GetRetentionWindow())
	for _, gateway := range c.node.GetMembers().ListGateways() {
		required.grants[gateway.Name] = max(required.grants[gateway.Name], c.node.Config.GrantWindow)
	}
	committed, now := c.stateMachine.getWindows(), c.getTime()
	if committed.retention == 0 {
		// Until the first commit, each member goes by its own settings.
		l.windows.Store(&windows{retention: c.node.Config.GetRetentionWindow()})
		return windows{c.getLocalWindow(), required.grants}
	}
	announcedGrants, proposedGrants := l.grantPolicy.advance(committed.grants, required.grants, now)
	proposedRetention := l.retentionPolicy.advance(committed.retention, required.retention, now)
	l.windows.Store(&windows{l.retentionPolicy.announced, announcedGrants})
	return windows{proposedRetention, proposedGrants}
}

// getAnnouncedGrant returns ConfirmResponse.grant_window_ns for gateway, given what announceWindows has set.
func (c *coordinator) getAnnouncedGrant(announced *windows, gateway string) time.Duration {
	if announced.grants == nil {
		return c.node.Config.GrantWindow
	}
	return max(announced.grants[gateway], minGrantWindow)
}

// maintainWindows follows the settings of the gateways until ctx ends.
func (c *coordinator) maintainWindows(ctx context.Context, l *leadership) {
	for wait.SleepAligned(ctx, windowPollInterval) == nil {
		next := c.announceWindows(l)
		if next.isEqual(c.stateMachine.getWindows()) || l.announcement.Load().publication.FormatVersion < format.V5 {
			continue
		}
		// The next iteration repeats a failed proposal.
		if proposal, err := c.group.ProposeInTerm(ctx, l.term, encodeWindows(next, nil)); err == nil {
			_, _ = proposal.Wait(ctx)
		}
	}
}
