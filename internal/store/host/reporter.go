package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A call ends after this many ticks without a directive. The first directive is due at once, so less is allowed
	// for it: a redirect may name a leader that has just been paused.
	directiveTimeoutTicks      = 10
	firstDirectiveTimeoutTicks = 5
	// From this many ticks without a directive on, each tick asks the other coordinators whether one of them leads.
	// That ends the call as soon as an election does, while a leader that is only slow keeps it.
	probeTicks = 2
	// coordinatorRetryDelay follows each round of calls in which no coordinator was the leader.
	coordinatorRetryDelay = 40 * time.Millisecond
)

var (
	errCoordinatorSilent = errors.New("the coordinator sent no directive before the timeout")
	errRedirected        = errors.New("the host has found the leader by itself")
)

// reporter keeps one ReportHostProgress call open to the coordinator leader.
type reporter struct {
	host     *Host
	identity *genpinv1.ReplicaIdentity
	call     atomic.Pointer[progressCall]

	// mutex orders reports, so that a later one never describes an earlier state.
	mutex  wait.Mutex
	stream genpinv1.HostService_ReportHostProgressClient
	// configuredShards belongs to runCalls.
	configuredShards []uint32
}

type progressCall struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	member membership.Member
	// The call ends when silentTicks exceeds timeoutTicks.
	silentTicks, timeoutTicks atomic.Int32
}

func newReporter(h *Host) *reporter {
	return &reporter{host: h, identity: &genpinv1.ReplicaIdentity{
		Node: h.node.Name, Address: h.node.Spec.Address, Store: h.store, Incarnation: rand.Uint64(),
		Site: h.node.Spec.Site,
	}}
}

// sendReport reports the current state on the caller's goroutine. The socket buffers the message, so it blocks only if the
// coordinator has ignored thousands of reports, and then until the call times out.
func (p *reporter) sendReport() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sendLocked(nil)
}

func (p *reporter) sendLocked(identity *genpinv1.ReplicaIdentity) {
	if p.stream == nil {
		return
	}
	// The version is read first, so that the report never lists a shard which that version has released.
	report := &genpinv1.HostReport{Identity: identity, PlacementVersion: p.host.placementVersion.Load()}
	if identity != nil {
		report.ConfiguredShards = p.configuredShards
		_, report.CanSplit = p.host.storage.(Splitter)
	}
	// An obstacle begins before a shard leaves the table, and ends after a discovered one has joined it.
	obstacle := p.host.erasureObstacle.Load()
	table := p.host.shards.Load()
	if obstacle = cmp.Or(p.host.erasureObstacle.Load(), obstacle); obstacle != nil {
		report.ErasureObstacle = strings.ToValidUTF8(*obstacle, "?")
	}
	report.SplitCount = table.splitCount
	report.SplitObstacle = *p.host.splitObstacle.Load()
	for _, held := range table.held {
		shardReport := held.BuildReport()
		table.addPendingShards(held, shardReport)
		shardReport.HistoryBudgetBytes = p.host.supersededBudget
		report.Shards = append(report.Shards, &genpinv1.ShardReport{Shard: held.ID.Index, SplitCount: held.ID.SplitCount, Report: shardReport})
	}
	// A failed Send also fails Recv, which handles it.
	_ = p.stream.Send(report)
}

func (p *reporter) handleTick() {
	if call := p.call.Load(); call != nil && call.ctx.Err() == nil {
		if silentTicks := call.silentTicks.Add(1); silentTicks > call.timeoutTicks.Load() {
			call.cancel(errCoordinatorSilent)
		} else if silentTicks > p.getProbeTicks(call.member) {
			for _, member := range p.host.node.GetMembers().Coordinators.ListMembers() {
				if member.Name != call.member.Name {
					go p.probeMember(call, member)
				}
			}
		}
	}
	// If the mutex is held, a report is being sent.
	if p.mutex.TryLock() {
		defer p.mutex.Unlock()
		p.sendLocked(nil)
	}
}

// probeMember ends call with a redirect to member, if member leads and call is still silent.
func (p *reporter) probeMember(call *progressCall, member membership.Member) {
	connection, err := p.host.node.DialNode(member.Name, member.Address)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(call.ctx, p.host.node.Timing.Extend(probeTicks*tickInterval, 1))
	defer cancel()
	status, err := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
	if err == nil && status.GetGroup().GetIsLeader() && call.silentTicks.Load() > probeTicks {
		redirect := apierror.New(apierror.NotLeader, "%s is silent, and %s leads", call.member.Name, member.Name)
		call.cancel(fmt.Errorf("%w: %w", errRedirected, redirect.With(apierror.KeyLeader, member.Name)))
	}
}

func (p *reporter) runCalls(ctx context.Context) error {
	members := p.host.node.GetMembers().Coordinators.ListMembers()
	for index, failureCount := max(slices.IndexFunc(members, p.isRelay), 0), 0; ctx.Err() == nil; {
		called := members[index]
		hasDirective, err := p.runCall(ctx, called)
		members = p.host.node.GetMembers().Coordinators.ListMembers()
		index = max(slices.IndexFunc(members, func(member membership.Member) bool { return member.Name == called.Name }), 0)
		if failureCount++; hasDirective && ctx.Err() == nil {
			p.host.node.Logger.Info("progress call ended", "coordinator", called.Name, "error", err)
			failureCount = 0
		}
		leader := apierror.FromError(err).Metadata[apierror.KeyLeader]
		next := slices.IndexFunc(members, func(member membership.Member) bool { return member.Name == leader })
		if next < 0 || next == index {
			next = (index + 1) % len(members)
		}
		// A relay ends its calls when the leader changes, and forwards the next one.
		hasLostLeader := hasDirective && apierror.GetReason(err) == apierror.NotLeader && !errors.Is(err, errRedirected)
		if !hasLostLeader || !p.isRelay(members[index]) {
			index = next
		}
		if failureCount > 0 && failureCount%len(members) == 0 && wait.Sleep(ctx, coordinatorRetryDelay) != nil {
			break
		}
	}
	return nil
}

// runCall always returns an error.
func (p *reporter) runCall(ctx context.Context, member membership.Member) (hasDirective bool, err error) {
	connection, err := p.host.node.DialNode(member.Name, member.Address)
	if err != nil {
		return false, err
	}
	p.configuredShards = p.host.readConfiguredShards()
	ctx, cancel := context.WithCancelCause(ctx)
	call := &progressCall{ctx: ctx, cancel: cancel, member: member}
	// The call needs a connection, with its handshake.
	call.timeoutTicks.Store(firstDirectiveTimeoutTicks + int32(p.host.node.Timing.Extend(0, 4)/tickInterval))
	p.call.Store(call)
	defer func() {
		cancel(nil)
		p.setStream(nil)
	}()
	stream, err := genpinv1.NewHostServiceClient(connection).ReportHostProgress(ctx)
	if err != nil {
		return false, getCause(ctx, err)
	}
	p.setStream(stream)
	go p.returnToRelay(call)
	for ; ; hasDirective = true {
		directive, err := stream.Recv()
		if err != nil {
			return hasDirective, getCause(ctx, err)
		}
		call.silentTicks.Store(0)
		call.timeoutTicks.Store(directiveTimeoutTicks)
		p.host.acceptDirective(directive)
		p.host.ticker.handleDirective()
	}
}

func (p *reporter) setStream(stream genpinv1.HostService_ReportHostProgressClient) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stream = stream
	p.sendLocked(p.identity)
}

// getCause returns why ctx was canceled, if it was, and err otherwise.
func getCause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}
