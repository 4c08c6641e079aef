// Package membership describes who belongs to the cluster, as immutable values.
//
// The coordinators, and each outbox set, have a View. The cluster file gives version 1. Every later version is
// committed in the log of that group or set (package replication), and then spreads from node to node. Only committed
// views leave a log, so of two views of a group the higher version is right, whoever reports it.
//
// A change takes two versions. The first marks members as joining or leaving, and the Raft groups follow it. The second
// is committed once all of them have: it makes a joining member active, and drops a leaving one. So a view always lists
// every member that may vote or lead.
//
// An outbox set may also have observers, which get its log and never vote. One is added or removed in a single version,
// and never changes its state, so no quorum and no recovery depends on it. A View lists them only where it says so.
package membership

import (
	"cmp"
	"fmt"
	"slices"
)

// ID identifies a member within its group, on disk and in Raft messages. It never changes, and 0 is no member.
type ID = uint64

// MaxID lets a set of members be stored in 64 bits.
const MaxID ID = 63

// State is a member's progress through a change.
type State int32

// The states of a member. The values are stored.
const (
	// StateActive means that the member votes, unless a group has demoted it while it is silent.
	StateActive State = iota
	// StateJoining means that the member does not vote in all groups yet.
	StateJoining
	// StateLeaving means that the member may still vote in some group.
	StateLeaving
	// StateObserving means that the member is an observer.
	StateObserving
)

// IsChanging reports whether s is StateJoining or StateLeaving.
func (s State) IsChanging() bool { return s == StateJoining || s == StateLeaving }

func (s State) String() string {
	switch s {
	case StateJoining:
		return "joining"
	case StateLeaving:
		return "leaving"
	case StateObserving:
		return "observing"
	default:
		return "active"
	}
}

// Member is one node of a group, or a gateway, whose ID is 0.
type Member struct {
	ID   ID
	Name string
	// Address is where other nodes reach the member's gRPC services.
	Address string
	// Site is the member's data centre. It is empty in a cluster that has only one.
	Site  string
	State State
	// SuccessorID is the member that replaces a leaving one, or 0.
	SuccessorID ID
}

// IsObserver reports whether m has StateObserving.
func (m Member) IsObserver() bool { return m.State == StateObserving }

// View is one version of a group's members. The zero value has none.
//
// Invariant: names are unique and not empty, and ids are unique and from 1 to MaxID.
type View struct {
	version uint64
	// historyID is that of the cluster which committed the view, or 0 in version 1.
	historyID uint64
	members   []Member
	// founders has the members of version 1: the name of id n at index n-1, and "" for an unused id.
	founders []string
	// removed has the former members, the latest last.
	removed []Member
	// lastID is the id that was assigned last.
	lastID ID
	// gateways has those that were added or removed by a Change, the latest last. A removed one has StateLeaving.
	gateways []Member
}

// NewView returns the view of a group that was created with members. Their order has no effect on identity or quorums;
// callers use it to spread their load.
func NewView(version uint64, members []Member) (View, error) {
	view := View{version: version, members: slices.Clone(members)}
	if err := validateMembers(members); err != nil {
		return View{}, err
	}
	for _, member := range members {
		for ID(len(view.founders)) < member.ID {
			view.founders = append(view.founders, "")
		}
		view.founders[member.ID-1] = member.Name
		view.lastID = max(view.lastID, member.ID)
	}
	return view, nil
}

func validateMembers(members []Member) error {
	for index, member := range members {
		isRepeated := slices.ContainsFunc(members[:index], func(other Member) bool {
			return other.ID == member.ID || other.Name == member.Name
		})
		switch {
		case member.Name == "":
			return fmt.Errorf("member %d has no name", member.ID)
		case isRepeated:
			return fmt.Errorf("member %q with id %d has a duplicate name or id", member.Name, member.ID)
		case member.ID == 0 || member.ID > MaxID:
			return fmt.Errorf("member %q has id %d, expected 1 to %d", member.Name, member.ID, MaxID)
		}
	}
	return nil
}

// NewInitialView returns version 1 of a group, and numbers members from 1 in the order of their names. So nodes agree
// on the ids without a message, and existing logs keep theirs.
func NewInitialView(members []Member) (View, error) {
	names := slices.Sorted(slices.Values(View{members: members}.ListNames()))
	numbered := slices.Clone(members)
	for index, member := range numbered {
		numbered[index].ID = ID(slices.Index(names, member.Name) + 1)
	}
	return NewView(1, numbered)
}

// GetVersion returns a number that increases with each change of the group.
func (v View) GetVersion() uint64 { return v.version }

// GetHistoryID returns the history of the cluster that has committed v, or 0. Versions are ordered only within one.
func (v View) GetHistoryID() uint64 { return v.historyID }

// IsInitial reports whether v comes from a cluster file. Two such views may differ, because the files may.
func (v View) IsInitial() bool { return v.version <= 1 }

// IsChanging reports whether a member is joining or leaving.
func (v View) IsChanging() bool {
	return slices.ContainsFunc(v.members, func(member Member) bool { return member.State.IsChanging() })
}

// CountMembers returns the size of the group, including joining and leaving members.
func (v View) CountMembers() int { return len(v.ListMembers()) }

// CountActiveMembers returns the number of members with StateActive.
func (v View) CountActiveMembers() int {
	return len(slices.DeleteFunc(v.ListMembers(), func(member Member) bool { return member.State != StateActive }))
}

// ListMembers returns the members in the order of NewView. Added members follow.
func (v View) ListMembers() []Member { return slices.DeleteFunc(v.ListAllMembers(), Member.IsObserver) }

// ListAllMembers is ListMembers with the observers.
func (v View) ListAllMembers() []Member { return slices.Clone(v.members) }

// ListPreferredMembers returns the members that new work should go to: the active ones, or all if there is none.
func (v View) ListPreferredMembers() []Member {
	active := slices.DeleteFunc(v.ListMembers(), func(member Member) bool { return member.State != StateActive })
	if len(active) == 0 {
		return v.ListMembers()
	}
	return active
}

// ListNames returns the names in the order of ListMembers.
func (v View) ListNames() (names []string) {
	for _, member := range v.members {
		if !member.IsObserver() {
			names = append(names, member.Name)
		}
	}
	return names
}

// ListPeerNames is ListNames without ownName.
func (v View) ListPeerNames(ownName string) []string {
	return slices.DeleteFunc(v.ListNames(), func(name string) bool { return name == ownName })
}

// ListIDs returns the ids in ascending order, with those of the observers.
func (v View) ListIDs() (ids []ID) {
	for _, member := range v.members {
		ids = append(ids, member.ID)
	}
	slices.Sort(ids)
	return ids
}

// ListFounders returns the members of version 1: the name of id n at index n-1, and "" for an unused id. The result is
// the same for all versions of a group, so logs and peers compare it to identify the group.
func (v View) ListFounders() []string { return slices.Clone(v.founders) }

// FindByName returns the zero Member if the group has no such member or observer.
func (v View) FindByName(name string) Member {
	return findMember(v.members, func(member Member) bool { return member.Name == name })
}

// FindByID returns the zero Member if the group has no such member or observer.
func (v View) FindByID(id ID) Member {
	return findMember(v.members, func(member Member) bool { return member.ID == id })
}

// FindRemoved returns the former member with that name, or the zero Member.
func (v View) FindRemoved(name string) Member {
	return findMember(v.removed, func(member Member) bool { return member.Name == name })
}

// IsFormerID reports whether id has belonged to a member that has left. It is false for one that a later version adds.
func (v View) IsFormerID(id ID) bool {
	// removed lacks a member whose name was added again.
	return v.FindByID(id).ID == 0 && (id <= v.lastID || v.GetName(id) != "")
}

// GetName returns the name of a present or former member, or "".
func (v View) GetName(id ID) string {
	return findMember(slices.Concat(v.members, v.removed), func(member Member) bool { return member.ID == id }).Name
}

// WithAddresses returns v with the addresses, and any sites, that source has for the same names.
func (v View) WithAddresses(source View) View {
	v.members = slices.Clone(v.members)
	for index, member := range v.members {
		if other := source.FindByName(member.Name); other.ID != 0 {
			v.members[index].Address = other.Address
			v.members[index].Site = cmp.Or(other.Site, member.Site)
		}
	}
	return v
}

func findMember(members []Member, isMatch func(Member) bool) Member {
	if index := slices.IndexFunc(members, isMatch); index >= 0 {
		return members[index]
	}
	return Member{}
}
