package membership

import (
	"errors"
	"fmt"

	"github.com/bilmora/genpin/internal/membership/membershippb"
)

// Encode returns the form in which v is stored and sent.
func (v View) Encode() *membershippb.MembershipView {
	return &membershippb.MembershipView{
		Version:   v.version,
		Members:   convertElements(v.members, Member.Encode),
		Founders:  v.ListFounders(),
		Removed:   convertElements(v.removed, Member.Encode),
		HistoryId: v.historyID,
		LastId:    v.lastID,
		Gateways:  convertElements(v.gateways, Member.Encode),
	}
}

// DecodeView is the inverse of View.Encode. It returns the zero View for nil.
func DecodeView(encoded *membershippb.MembershipView) (View, error) {
	if encoded == nil {
		return View{}, nil
	}
	view := View{
		version:   encoded.Version,
		members:   convertElements(encoded.Members, DecodeMember),
		founders:  encoded.Founders,
		removed:   convertElements(encoded.Removed, DecodeMember),
		historyID: encoded.HistoryId,
		lastID:    encoded.LastId,
		gateways:  convertElements(encoded.Gateways, DecodeMember),
	}
	err := validateMembers(view.members)
	if len(view.members) == 0 {
		err = errors.New("it has no members")
	}
	if err != nil {
		return View{}, fmt.Errorf("version %d of a group's members is invalid: %w", view.version, err)
	}
	return view, nil
}

// Encode returns the form in which m is stored and sent.
func (m Member) Encode() *membershippb.MembershipMember {
	return &membershippb.MembershipMember{
		Id: m.ID, Name: m.Name, Address: m.Address, Site: m.Site, State: int32(m.State), SuccessorId: m.SuccessorID,
	}
}

// DecodeMember is the inverse of Member.Encode. It returns the zero Member for nil.
func DecodeMember(encoded *membershippb.MembershipMember) Member {
	return Member{
		ID: encoded.GetId(), Name: encoded.GetName(), Address: encoded.GetAddress(), Site: encoded.GetSite(),
		State: State(encoded.GetState()), SuccessorID: encoded.GetSuccessorId(),
	}
}

// ListVersions returns the version of each element of ListViews.
func (c Cluster) ListVersions() []uint64 { return convertElements(c.ListViews(), View.GetVersion) }

// EncodeNewerViews returns the committed views that a node with versions lacks. For nil, those are all committed views.
func (c Cluster) EncodeNewerViews(versions []uint64) *membershippb.MembershipViews {
	newer := &membershippb.MembershipViews{Views: map[uint32]*membershippb.MembershipView{}}
	for index, view := range c.ListViews() {
		isKnown := index < len(versions) && versions[index] >= view.version
		if !view.IsInitial() && !isKnown {
			newer.Views[uint32(index)] = view.Encode()
		}
	}
	return newer
}

func convertElements[Input, Output any](inputs []Input, convert func(Input) Output) (outputs []Output) {
	for _, input := range inputs {
		outputs = append(outputs, convert(input))
	}
	return outputs
}
