package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bilmora/genpin/internal/limits"
)

// Change adds a member, removes one, or does both, which replaces the removed one. Repeating it has no effect.
type Change struct {
	// Add is ignored if it has no name. Its ID and SuccessorID are always ignored, and so is any State but StateObserving.
	// The successor of an observer is one too.
	Add Member
	// Remove is a name, or "".
	Remove string
	// IsGateway means that Add and Remove name gateways, which the view of the coordinators records.
	IsGateway bool
	// HistoryID is that of the cluster. The node that commits the change sets it.
	HistoryID uint64
}

// Apply returns the next version of v, or v itself if it already reflects change.
func (v View) Apply(change Change) (View, error) {
	switch {
	case change.Add.Name == "" && change.Remove == "":
		return v, errors.New("the change names no member")
	case change.Add.Name == change.Remove:
		return v, fmt.Errorf("%q cannot replace itself; give the new member another name", change.Remove)
	}
	next := v
	next.members = slices.Clone(v.members)
	next.removed = slices.Clone(v.removed)
	next.gateways = slices.Clone(v.gateways)
	added := Member{Name: change.Add.Name, Address: change.Add.Address, Site: change.Add.Site}
	var err error
	predecessor := cmp.Or(v.FindByName(change.Remove), v.FindRemoved(change.Remove))
	switch {
	case change.IsGateway:
		err = next.changeGateways(added, change.Remove)
	case change.Add.IsObserver() || predecessor.IsObserver():
		err = next.changeObservers(added, predecessor, change.Remove)
	default:
		err = next.changeMembers(added, change.Remove)
	}
	if err != nil || slices.Equal(next.members, v.members) && slices.Equal(next.gateways, v.gateways) {
		return v, err
	}
	next.version++
	next.historyID = change.HistoryID
	return next, nil
}

func (v *View) changeMembers(added Member, removedName string) (err error) {
	var successorID ID
	if added.Name != "" {
		added.State = StateJoining
		if successorID, err = v.addMember(added); err != nil {
			return err
		}
	}
	if removedName != "" {
		if err := v.removeMember(removedName, successorID); err != nil {
			return err
		}
	}
	remainingCount := 0
	for _, member := range v.ListMembers() {
		if member.State != StateLeaving {
			remainingCount++
		}
	}
	if remainingCount == 0 || added.Name != "" && remainingCount > limits.MaxMemberCount {
		return fmt.Errorf("the group would have %d members, expected 1 to %d", remainingCount, limits.MaxMemberCount)
	}
	return nil
}

// changeObservers is changeMembers for observers. predecessor is the present or former member named removedName.
func (v *View) changeObservers(added, predecessor Member, removedName string) error {
	if removedName != "" && !predecessor.IsObserver() {
		return fmt.Errorf("an observer can replace only another one, and %q is none", removedName)
	}
	if added.Name != "" {
		added.State = StateObserving
		if _, err := v.addMember(added); err != nil {
			return err
		}
	}
	if index := slices.Index(v.members, predecessor); index >= 0 {
		v.members = slices.Delete(v.members, index, index+1)
		v.removed = append(v.removed, predecessor)
	}
	if count := len(v.members) - v.CountMembers(); count > limits.MaxMemberCount {
		return fmt.Errorf("the group would have %d observers, expected at most %d", count, limits.MaxMemberCount)
	}
	return nil
}

// addMember also cancels the removal of a leaving member. added has StateJoining or StateObserving.
func (v *View) addMember(added Member) (ID, error) {
	isAdded := func(member Member) bool { return member.Name == added.Name }
	// A cluster file that still has the name overrides the address, so a name keeps its address.
	if known := findMember(slices.Concat(v.members, v.removed), isAdded); known.ID != 0 && known.Address != added.Address {
		return 0, fmt.Errorf("the name %q belongs to the address %s; give the member at %s another name",
			added.Name, known.Address, added.Address)
	}
	if index := slices.IndexFunc(v.members, isAdded); index >= 0 {
		existing := &v.members[index]
		if existing.IsObserver() != added.IsObserver() {
			return 0, fmt.Errorf("%q is %s, and a member cannot become an observer or the reverse; add a node with another name",
				added.Name, existing.State)
		}
		if existing.State == StateLeaving {
			existing.State = StateJoining
			existing.SuccessorID = 0
		}
		return v.members[index].ID, nil
	}
	if len(v.members) >= int(MaxID) {
		return 0, fmt.Errorf("the group has %d members, of which most have yet to leave", len(v.members))
	}
	// Ids are assigned in a cycle, so that one is reused as late as possible.
	for added.ID = v.lastID%MaxID + 1; v.FindByID(added.ID).ID != 0; {
		added.ID = added.ID%MaxID + 1
	}
	v.lastID = added.ID
	v.members = append(v.members, added)
	v.removed = slices.DeleteFunc(v.removed, func(member Member) bool { return isAdded(member) || member.ID == added.ID })
	return added.ID, nil
}

// removeMember makes successorID replace the member that name was to replace. Without a successor, that member stays.
func (v *View) removeMember(name string, successorID ID) error {
	index := slices.IndexFunc(v.members, func(member Member) bool { return member.Name == name })
	if index < 0 && v.FindRemoved(name).ID != 0 {
		return nil
	}
	if index < 0 {
		return fmt.Errorf("the group has no member %q; it has %q", name, v.ListNames())
	}
	removed := &v.members[index]
	removed.State = StateLeaving
	removed.SuccessorID = successorID
	for index := range v.members {
		if predecessor := &v.members[index]; predecessor.SuccessorID == removed.ID {
			predecessor.SuccessorID = successorID
			if successorID == 0 {
				predecessor.State = StateJoining
			}
		}
	}
	return nil
}

func (v *View) changeGateways(added Member, removedName string) error {
	for _, gateway := range []Member{added, {Name: removedName, State: StateLeaving}} {
		if gateway.Name != "" && !slices.Contains(v.gateways, gateway) {
			v.gateways = slices.DeleteFunc(v.gateways, func(other Member) bool { return other.Name == gateway.Name })
			v.gateways = append(v.gateways, gateway)
		}
	}
	for len(v.gateways) > limits.MaxGatewayCount {
		index := slices.IndexFunc(v.gateways, func(gateway Member) bool { return gateway.State == StateLeaving })
		if index < 0 {
			return fmt.Errorf("%d gateways were added, which is the limit; remove those that no longer run", limits.MaxGatewayCount)
		}
		v.gateways = slices.Delete(v.gateways, index, index+1)
	}
	return nil
}

// CompleteChanges returns the next version of v, in which the joining members for which isComplete holds are active,
// and such leaving members are gone. It returns v itself if there are none.
func (v View) CompleteChanges(isComplete func(Member) bool) View {
	next := v
	next.members = nil
	next.removed = slices.Clone(v.removed)
	for _, member := range v.members {
		switch {
		case !member.State.IsChanging() || !isComplete(member):
			next.members = append(next.members, member)
		case member.State == StateJoining:
			member.State = StateActive
			next.members = append(next.members, member)
		default:
			next.removed = append(next.removed, member)
		}
	}
	if slices.Equal(next.members, v.members) {
		return v
	}
	next.version++
	return next
}
