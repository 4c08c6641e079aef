package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// memberCallTimeout bounds a call of MembershipService that need not wait.
	memberCallTimeout   = 2 * time.Second
	memberRetryInterval = 100 * time.Millisecond
)

// GetViewIndex returns the index in membership.Cluster.ListViews of the view that records the nodes of role and set.
func GetViewIndex(role cluster.Role, set int) int {
	if role == cluster.RoleOutbox {
		return set + 1
	}
	return 0
}

func (d *Dialer) dialMembership(name string) (membershippb.MembershipServiceClient, error) {
	connection, err := d.Dial(name)
	return membershippb.NewMembershipServiceClient(connection), err
}

// ExchangeViews makes this process and the named node each learn the other's newer views. A node of release 1f8b8a7
// has none.
func (d *Dialer) ExchangeViews(ctx context.Context, name string) error {
	_, err := d.exchangeViews(ctx, name, false)
	return err
}

// exchangeViews lets the called node wait for a change if mayWait is set. It reports that node's AreViewsConfirmed.
func (d *Dialer) exchangeViews(ctx context.Context, name string, mayWait bool) (areConfirmed bool, _ error) {
	service, err := d.dialMembership(name)
	if err != nil {
		return false, err
	}
	response, err := service.ExchangeViews(ctx, &membershippb.ExchangeViewsRequest{Versions: d.GetMembers().ListVersions(), MayWait: mayWait})
	if err != nil {
		if status.Code(err) == codes.Unimplemented {
			return true, nil
		}
		return false, err
	}
	if response.CanChangeMembers {
		d.canPeerChangeMembers.Store(true)
	}
	// An outbox node or coordinator knows the history from the sequencer's leader itself.
	if !d.isRaftMember() {
		d.ObserveHistory(response.HistoryId)
		d.recordOutboxHistory(name, response)
	}
	if err := d.mergeViews(response.Newer); err != nil {
		return false, err
	}
	members := d.GetMembers()
	if newer := members.EncodeNewerViews(response.Versions); len(newer.Views) > 0 {
		_, err = service.ExchangeViews(ctx, &membershippb.ExchangeViewsRequest{
			Versions: members.ListVersions(), Newer: newer,
			IsServingOutbox: d.isServing.Load() && d.config.FindNode(d.callerName).Role == cluster.RoleOutbox,
		})
	}
	return !response.AreViewsUnconfirmed, err
}

// RefreshMembers asks every known outbox node, coordinator and gateway, the nodes at addresses, and those that
// they name, for newer views. It fails only if none answers.
func (d *Dialer) RefreshMembers(ctx context.Context, addresses ...string) error {
	var asked []string
	var errs []error
	for {
		nodes := slices.Clone(addresses)
		for _, member := range d.GetMembers().ListNodes() {
			nodes = append(nodes, member.Name)
		}
		nodes = slices.DeleteFunc(nodes, func(name string) bool { return slices.Contains(asked, name) })
		if len(nodes) == 0 {
			break
		}
		results := make([]error, len(nodes))
		callContext, cancel := context.WithTimeout(ctx, memberCallTimeout)
		var calls sync.WaitGroup
		for index, name := range nodes {
			asked = append(asked, name)
			calls.Go(func() {
				if results[index] = d.ExchangeViews(callContext, name); results[index] == nil {
					// The others get little longer, so that a lost node costs no whole timeout.
					time.AfterFunc(memberCallTimeout/8, cancel)
				}
			})
		}
		calls.Wait()
		cancel()
		errs = append(errs, results...)
	}
	if len(errs) == 0 || slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("none of the nodes %q answers; %s: %w", asked, asked[0], errs[0])
}

// ChangeMembers commits a change of the view at viewIndex (GetViewIndex). It repeats the request until a leader has
// accepted or refused it, or ctx ends. The groups then follow by themselves; see WaitForMembers.
func (d *Dialer) ChangeMembers(ctx context.Context, viewIndex int, change membership.Change) error {
	version := d.GetMembers().ListViews()[viewIndex].GetVersion()
	for {
		err := d.callEveryMember(ctx, viewIndex, &membershippb.ChangeMembersRequest{
			Add: change.Add.Encode(), Remove: change.Remove, IsGateway: change.IsGateway, ExpectedVersion: new(version),
		})
		if err == nil {
			return nil
		}
		if failure := apierror.FromError(err); failure.Reason == apierror.StaleRequest {
			if current, _ := strconv.ParseUint(failure.Metadata[apierror.KeyValue], 10, 64); current > version {
				version = current
				continue
			}
		}
		if isFinalChangeResult(err) {
			return fmt.Errorf("nothing was changed: %w", apierror.FromError(err))
		}
		if wait.Sleep(ctx, memberRetryInterval) != nil {
			return fmt.Errorf("no leader has confirmed the change, which may still take effect; repeating it is safe: %w", err)
		}
		_ = d.RefreshMembers(ctx) // The next attempt reports an unreachable group.
	}
}

func isFinalChangeResult(err error) bool {
	finalCodes := []codes.Code{codes.OK, codes.InvalidArgument, codes.Unauthenticated, codes.PermissionDenied, codes.Unimplemented}
	return slices.Contains(finalCodes, status.Code(err)) || apierror.GetReason(err) == apierror.UpgradeIncomplete
}

// callEveryMember returns the first final result or STALE_REQUEST, or else the errors of all members.
func (d *Dialer) callEveryMember(ctx context.Context, viewIndex int, request *membershippb.ChangeMembersRequest) error {
	ctx, cancel := context.WithTimeout(ctx, memberCallTimeout)
	defer cancel()
	names := d.GetMembers().ListViews()[viewIndex].ListNames()
	results := make(chan error, len(names))
	for _, name := range names {
		go func() { results <- d.callChangeMembers(ctx, name, request) }()
	}
	var messages []error
	for range names {
		err := <-results
		if isFinalChangeResult(err) || apierror.GetReason(err) == apierror.StaleRequest {
			return err
		}
		messages = append(messages, errors.New(apierror.FromError(err).Message))
	}
	return errors.Join(messages...)
}

func (d *Dialer) callChangeMembers(ctx context.Context, name string, request *membershippb.ChangeMembersRequest) error {
	service, err := d.dialMembership(name)
	if err != nil {
		return err
	}
	response, err := service.ChangeMembers(ctx, request)
	return cmp.Or(err, d.mergeViews(response.GetViews()))
}

// WaitForMembers waits until none of the named members is joining or leaving, and then passes that view on to every node
// that answers. A group that loses all its disks learns its members from the other roles, and would wait for a removed one.
func (d *Dialer) WaitForMembers(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	following.Go(func() { d.followViews(ctx) })
	for {
		members, changed := d.WatchMembers()
		index := slices.IndexFunc(names, func(name string) bool { return members.FindNode(name).State.IsChanging() })
		if index < 0 {
			_ = d.RefreshMembers(ctx) // The change is complete, and a node that does not answer learns of it later.
			return nil
		}
		if err := wait.Receive(ctx, changed); err != nil {
			return fmt.Errorf("%s is still %s: %w", names[index], members.FindNode(names[index]).State, err)
		}
	}
}
