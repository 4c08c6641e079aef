package leadership

import (
	"math/bits"
	"time"

	"github.com/bilmora/genpin/internal/timing"
)

// LinkSet is a set of a role's links. A link is a member's connection to a group of nodes that a leader needs, such as
// the coordinators. Each role numbers its links from 0, in the same way on every member.
type LinkSet uint64

// NewLinkSet returns the set with one link. Indexes from 64 on share their bit with a lower one.
func NewLinkSet(index int) LinkSet { return 1 << (index % 64) }

// Links is the state of a member's links. The zero value is the best.
//
// Invariant: Cut ⊆ Slow ⊆ Delayed.
type Links struct {
	// Cut links reach no node of their group. The group itself may be down.
	Cut LinkSet
	// Slow links have a round trip above the profile's slow one, and Delayed links above half of that.
	Slow    LinkSet
	Delayed LinkSet
}

// AddCutLink records that the link with index reaches no node.
func (l *Links) AddCutLink(index int) {
	link := NewLinkSet(index)
	l.Cut |= link
	l.Slow |= link
	l.Delayed |= link
}

// AddLink records the round trip to the nearest node of the link with index.
func (l *Links) AddLink(index int, roundTrip time.Duration, profile timing.Profile) {
	if roundTrip > profile.GetSlowRoundTrip() {
		l.Slow |= NewLinkSet(index)
	}
	if roundTrip > profile.GetSlowRoundTrip()/2 {
		l.Delayed |= NewLinkSet(index)
	}
}

// Fitness is what a member knows of its own ability to lead. Without sites, the zero value is the best.
type Fitness struct {
	// IsImpaired is set while the member cannot do a leader's work, for example because its disk is nearly full.
	IsImpaired bool
	Links      Links
	Reach      Reach
}

// Defect is a way in which one member is less fit than another. A higher value is more severe.
type Defect int

// The defects.
const (
	NoDefect Defect = iota
	// DistantSite is a site that is less suited to a leader than the other member's.
	DistantSite
	// SlowLink is a link that is slow, while the other member's is not even delayed. The gap keeps two members near
	// the threshold from taking turns.
	SlowLink
	// CutLink is a link that is cut, while the other member's is not.
	CutLink
	// UnreachableSite is a site that only the other member reaches.
	UnreachableSite
	// Impairment is IsImpaired, while the other member is not impaired.
	Impairment
)

var defectDescriptions = [...]string{
	NoDefect: "no defect", DistantSite: "a distant site", SlowLink: "a slow link", CutLink: "a cut link",
	UnreachableSite: "an unreachable site", Impairment: "an impairment",
}

func (d Defect) String() string { return defectDescriptions[d] }

// FindDefect returns the most severe defect of f relative to other, unless other has one relative to f that is as severe.
// So a fault that they share is none.
//
// Invariant: the defects among any members form no cycle. The gap between slow and delayed links is not transitive, so
// a move for a slow link must lower the number of slow links, and one for distance must not raise it.
func (f Fitness) FindDefect(other Fitness) Defect {
	defect := f.findOwnDefect(other)
	slowLinkGain := bits.OnesCount64(uint64(f.Links.Slow)) - bits.OnesCount64(uint64(other.Links.Slow))
	if defect <= other.findOwnDefect(f) || defect == SlowLink && slowLinkGain <= 0 || defect == DistantSite && slowLinkGain < 0 {
		return NoDefect
	}
	return defect
}

// CanReplace reports whether a member with f may take over from a leader that it need not be fitter than.
func (f Fitness) CanReplace(leader Fitness) bool {
	return !f.IsImpaired && f.FindDefect(leader) <= DistantSite
}

func (f Fitness) findOwnDefect(other Fitness) Defect {
	switch {
	case f.IsImpaired && !other.IsImpaired:
		return Impairment
	case f.Reach.reachesFewerSitesThan(other.Reach):
		return UnreachableSite
	case f.Links.Cut&^other.Links.Cut != 0:
		return CutLink
	case f.Links.Slow&^other.Links.Delayed != 0:
		return SlowLink
	case f.Reach.SiteCount <= other.Reach.StableSiteCount && f.Reach.isFartherThan(other.Reach):
		return DistantSite
	default:
		return NoDefect
	}
}
