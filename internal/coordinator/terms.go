package coordinator

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/termlist"
	"github.com/bilmora/genpin/internal/wait"
)

// The group commits the sequencer's terms together with the generations that it publishes. Invariants:
//   - A term is committed only if every shard has a readable replica, and no readable replica has another term for that generation.
//   - A replica whose terms conflict with the committed or proposed ones is not readable.

const (
	termRangeBytes = 24
	// termSupportInterval separates the rounds of waitForTermSupport, and termSupportTimeout bounds each call.
	termSupportInterval = 50 * time.Millisecond
	termSupportTimeout  = time.Second
)

// encodedTerms is a termlist.List in the format of a record. It is a string, so that records are comparable.
type encodedTerms string

func encodeTerms(terms termlist.List) encodedTerms {
	data := make([]byte, 0, len(terms)*termRangeBytes)
	for _, termRange := range terms {
		data = binary.LittleEndian.AppendUint64(data, termRange.Term)
		data = binary.LittleEndian.AppendUint64(data, termRange.FirstGeneration)
		data = binary.LittleEndian.AppendUint64(data, termRange.LastGeneration)
	}
	return encodedTerms(data)
}

func (e encodedTerms) decode() (terms termlist.List) {
	for data := range slices.Chunk([]byte(e), termRangeBytes) {
		terms = append(terms, &genpinv1.TermRange{
			Term: binary.LittleEndian.Uint64(data), FirstGeneration: binary.LittleEndian.Uint64(data[8:]), LastGeneration: binary.LittleEndian.Uint64(data[16:]),
		})
	}
	return terms
}

// planTerms gives next the terms of its generations. While replicas disagree on one, it returns a blocker and keeps the announced
// generation. The outbox stops the wrong replica once that subscribes.
func (p *publisher) planTerms(next record) (record, *genpinv1.PublicationBlocker) {
	next.terms = p.announced.terms
	if next.terms == "" && !p.hasTermSupport || p.terms.GetLastGeneration() >= next.published || p.findSlowestShard().getDurableGeneration() == 0 {
		return next, nil
	}
	terms := p.terms
	for _, s := range p.shards {
		for _, r := range s.replicas {
			if !r.isReadable {
				continue
			}
			if generation := terms.FindConflict(r.report.Terms); generation != 0 {
				next.published = p.announced.published
				return next, &genpinv1.PublicationBlocker{Cause: fmt.Sprintf(
					"%s and another replica have different contents for generation %d, because one has run on old disks", r.identity.Node, generation)}
			}
			terms = terms.Extend(r.report.Terms, next.published)
		}
	}
	next.terms = encodeTerms(terms.Trim(p.announced.floor))
	return next, nil
}

// setProposal also makes the terms of proposal those that replicas are compared with.
func (p *publisher) setProposal(proposal record) {
	if proposal.terms != p.proposal.terms {
		p.terms = proposal.terms.decode()
	}
	p.proposal = proposal
}

// waitForTermSupport sets hasTermSupport once all members, in one round, can apply records that have terms.
func (c *coordinator) waitForTermSupport(ctx context.Context) {
	lacksSupport := func(member membership.Member) bool {
		return member.Name != c.node.Name && c.checkTermSupport(ctx, member.Name) != nil
	}
	for c.stateMachine.getState().terms == "" && slices.ContainsFunc(c.node.Members.Coordinators.ListMembers(), lacksSupport) {
		if wait.Sleep(ctx, termSupportInterval) != nil {
			return
		}
	}
	c.hasTermSupport.Store(true)
}

func (c *coordinator) checkTermSupport(ctx context.Context, member string) error {
	connection, err := c.node.Dial(member)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, termSupportTimeout)
	defer cancel()
	_, err = coordinatorpb.NewCoordinatorMemberServiceClient(connection).CheckTermSupport(ctx, &coordinatorpb.CheckTermSupportRequest{})
	return err
}

// CheckTermSupport implements CoordinatorMemberService.
func (*memberService) CheckTermSupport(context.Context, *coordinatorpb.CheckTermSupportRequest) (*coordinatorpb.CheckTermSupportResponse, error) {
	return &coordinatorpb.CheckTermSupportResponse{}, nil
}
