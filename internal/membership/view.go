// Package membership describes who belongs to the cluster's Raft groups, as immutable values.
//
// The cluster file gives the first view of each group. The roles take members only from a view, so that a later version
// can replace it.
package membership

import (
	"fmt"
	"slices"
)

// ID identifies a member within its group, on disk and in Raft messages. It never changes, and 0 is no member.
type ID = uint64

// MaxID lets a set of members be stored in 64 bits.
const MaxID ID = 63

// Member is one node of a group.
type Member struct {
	ID   ID
	Name string
	// Address is where other nodes reach the member's gRPC services.
	Address string
	// Site is the member's data centre. It is empty in a cluster that has only one.
	Site string
}

// View is one version of a group's members. The zero value has none.
//
// Invariant: names are unique and not empty, and ids are unique and from 1 to MaxID.
type View struct {
	version uint64
	members []Member
}

// NewView returns a view with the given ids. The order of members has no effect on identity or quorums; callers use it
// to spread their load.
func NewView(version uint64, members []Member) (View, error) {
	for index, member := range members {
		isRepeated := slices.ContainsFunc(members[:index], func(other Member) bool {
			return other.ID == member.ID || other.Name == member.Name
		})
		switch {
		case member.Name == "":
			return View{}, fmt.Errorf("member %d has no name", member.ID)
		case isRepeated:
			return View{}, fmt.Errorf("member %q with id %d has a duplicate name or id", member.Name, member.ID)
		case member.ID == 0 || member.ID > MaxID:
			return View{}, fmt.Errorf("member %q has id %d, expected 1 to %d", member.Name, member.ID, MaxID)
		}
	}
	return View{version: version, members: slices.Clone(members)}, nil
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

// CountMembers returns the size of the group.
func (v View) CountMembers() int { return len(v.members) }

// ListMembers returns the members in the order of NewView.
func (v View) ListMembers() []Member { return slices.Clone(v.members) }

// ListNames returns the names in the order of NewView.
func (v View) ListNames() (names []string) {
	for _, member := range v.members {
		names = append(names, member.Name)
	}
	return names
}

// ListPeerNames is ListNames without ownName.
func (v View) ListPeerNames(ownName string) []string {
	return slices.DeleteFunc(v.ListNames(), func(name string) bool { return name == ownName })
}

// ListIDs returns the ids in ascending order.
func (v View) ListIDs() (ids []ID) {
	for _, member := range v.members {
		ids = append(ids, member.ID)
	}
	slices.Sort(ids)
	return ids
}

// ListNamesByID returns the name of id n at index n-1, and "" for an unused id. Two views have equal results if and only
// if they give the same ids to the same names, so logs and peers compare this form.
func (v View) ListNamesByID() []string {
	var names []string
	for _, member := range v.members {
		for ID(len(names)) < member.ID {
			names = append(names, "")
		}
		names[member.ID-1] = member.Name
	}
	return names
}

// FindByName returns the zero Member if the group has no such member.
func (v View) FindByName(name string) Member {
	return v.findMember(func(member Member) bool { return member.Name == name })
}

// FindByID returns the zero Member if the group has no such member.
func (v View) FindByID(id ID) Member {
	return v.findMember(func(member Member) bool { return member.ID == id })
}

func (v View) findMember(isMatch func(Member) bool) Member {
	if index := slices.IndexFunc(v.members, isMatch); index >= 0 {
		return v.members[index]
	}
	return Member{}
}

// Cluster has the views of all groups. The Raft groups of one outbox set share a view.
type Cluster struct {
	Coordinators View
	// OutboxSets is indexed by set. Set 0 has the sequencer.
	OutboxSets []View
}

// ListOutboxMembers returns the members of every outbox set, in set order.
func (c Cluster) ListOutboxMembers() (members []Member) {
	for _, set := range c.OutboxSets {
		members = append(members, set.members...)
	}
	return members
}
