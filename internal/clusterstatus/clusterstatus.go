// Package clusterstatus asks the outbox nodes and the coordinators for their status.
package clusterstatus

import (
	"context"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
)

// Timeout is that of one node's answer, within a site.
const Timeout = time.Second

// Fetch returns the answers of all members, the errors of those that give none, and the state of erasure. own is the
// service of n if that is an outbox node, whose address may be reachable only for others. It is nil otherwise.
func Fetch(
	ctx context.Context, n *node.Node, request *genpinv1.GetStatusRequest, own genpinv1.OutboxServiceServer,
) *genpinv1.ClusterStatus {
	ctx, cancel := context.WithTimeout(ctx, n.Timing.Extend(Timeout, 4))
	defer cancel()
	members := n.GetMembers()
	outboxMembers := members.ListOutboxMembers()
	outboxRequest := &genpinv1.GetOutboxStatusRequest{OmitSourceCheckpoints: request.OmitSourceCheckpoints}
	fetchOutbox := func(member membership.Member) (*genpinv1.OutboxStatus, error) {
		if own != nil && member.Name == n.Name {
			return own.GetOutboxStatus(ctx, outboxRequest)
		}
		connection, err := n.DialNode(member.Name, member.Address)
		if err != nil {
			return nil, err
		}
		return genpinv1.NewOutboxServiceClient(connection).GetOutboxStatus(ctx, outboxRequest)
	}
	waitForOutbox := startCalls(outboxMembers, fetchOutbox)
	waitForCoordinators := startCalls(members.Coordinators.ListMembers(), func(member membership.Member) (*genpinv1.CoordinatorStatus, error) {
		return fetchCoordinator(ctx, n, member)
	})

	status := &genpinv1.ClusterStatus{ClusterId: n.Config.ClusterID, UnreachableNodes: map[string]string{}}
	status.OutboxNodes = waitForOutbox(status.UnreachableNodes)
	status.Coordinators = waitForCoordinators(status.UnreachableNodes)
	var outboxNames []string
	for _, member := range outboxMembers {
		outboxNames = append(outboxNames, member.Name)
	}
	status.Erasure = erasure.BuildStatus(status, outboxNames, n.Config.GetErasureDeadline())
	return status
}

// FetchLeader returns the status of the first coordinator that answers as the leader, or nil. It does not wait for the others.
func FetchLeader(ctx context.Context, n *node.Node) *genpinv1.CoordinatorStatus {
	ctx, cancel := context.WithTimeout(ctx, n.Timing.Extend(Timeout, 4))
	defer cancel()
	members := n.GetMembers().Coordinators.ListMembers()
	statuses := make(chan *genpinv1.CoordinatorStatus, len(members))
	for _, member := range members {
		go func() {
			status, _ := fetchCoordinator(ctx, n, member) // A member without a status is not the leader.
			statuses <- status
		}()
	}
	for range members {
		if status := <-statuses; status.GetPublication() != nil {
			return status
		}
	}
	return nil
}

func fetchCoordinator(ctx context.Context, n *node.Node, member membership.Member) (*genpinv1.CoordinatorStatus, error) {
	connection, err := n.DialNode(member.Name, member.Address)
	if err != nil {
		return nil, err
	}
	return genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
}

// startCalls calls all members at once. Its result waits for the answers, and adds each error to failures.
func startCalls[Answer any](
	members []membership.Member, call func(membership.Member) (Answer, error),
) func(failures map[string]string) []Answer {
	results := make([]Answer, len(members))
	errs := make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() { results[index], errs[index] = call(member) })
	}
	return func(failures map[string]string) (answers []Answer) {
		calls.Wait()
		for index, member := range members {
			if errs[index] != nil {
				failures[member.Name] = apierror.FromError(errs[index]).Error()
			} else {
				answers = append(answers, results[index])
			}
		}
		return answers
	}
}
