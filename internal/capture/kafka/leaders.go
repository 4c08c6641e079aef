package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// metadataTopic is the log of a KRaft cluster's controllers.
	metadataTopic = "__cluster_metadata"
	// confirmationDelay spaces the requests to a broker whose metadata is behind.
	confirmationDelay = 10 * time.Millisecond
)

// confirmLeaders returns once each leader of a replicated partition has shown that its metadata is current. A broker
// that has lost the controller goes on answering as the leader, while another one accepts records.
func (l *barrierLister) confirmLeaders(ctx context.Context) error {
	var leaderIDs []int32
	for _, partitions := range l.layout {
		for _, described := range partitions {
			if len(described.Replicas) > 1 && !slices.Contains(leaderIDs, described.Leader) {
				leaderIDs = append(leaderIDs, described.Leader)
			}
		}
	}
	var group errgroup.Group
	for _, id := range leaderIDs {
		group.Go(func() error {
			if err := l.confirmLeader(ctx, id); err != nil {
				return fmt.Errorf("broker %d does not reach Kafka's controller, so it may be no leader any more: %w", id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// confirmLeader sends a request that the broker forwards to the active controller.
func (l *barrierLister) confirmLeader(ctx context.Context, brokerID int32) error {
	request := kmsg.NewPtrDescribeQuorumRequest()
	request.Topics = []kmsg.DescribeQuorumRequestTopic{
		{Topic: metadataTopic, Partitions: []kmsg.DescribeQuorumRequestTopicPartition{{}}},
	}
	for requiredOffset := int64(-1); ; {
		response, err := request.RequestWith(ctx, l.client.Broker(int(brokerID)))
		if err != nil {
			return l.checkQuorumSupport(ctx, brokerID, err)
		}
		// The controller itself checks the permission, so its refusal shows the contact too.
		if err := kerr.ErrorForCode(response.ErrorCode); errors.Is(err, kerr.ClusterAuthorizationFailed) {
			return nil
		} else if err != nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
			return errors.Join(kerr.NotController, err)
		}
		quorum := &response.Topics[0].Partitions[0]
		if err := kerr.ErrorForCode(quorum.ErrorCode); err != nil {
			return errors.Join(kerr.NotController, err)
		}
		if requiredOffset < 0 {
			requiredOffset = quorum.HighWatermark
		}
		if !isBehind(slices.Concat(quorum.CurrentVoters, quorum.Observers), brokerID, requiredOffset) {
			return nil
		}
		if err := wait.Sleep(ctx, confirmationDelay); err != nil {
			return err
		}
	}
}

// isBehind reports whether replicas has brokerID, and only below requiredOffset. The controller goes on listing a broker
// whose disk was replaced, beside its successor.
func isBehind(replicas []kmsg.DescribeQuorumResponseTopicPartitionReplicaState, brokerID int32, requiredOffset int64) bool {
	isListed := false
	for _, replica := range replicas {
		if replica.ReplicaID == brokerID && replica.LogEndOffset >= requiredOffset {
			return false
		}
		isListed = isListed || replica.ReplicaID == brokerID
	}
	return isListed
}

// checkQuorumSupport returns requestErr as a transient error, or nil if the broker lacks the request, as without KRaft.
func (l *barrierLister) checkQuorumSupport(ctx context.Context, brokerID int32, requestErr error) error {
	request := kmsg.NewPtrApiVersionsRequest()
	request.ClientSoftwareName = clientID
	request.ClientSoftwareVersion = "1"
	versions, err := request.RequestWith(ctx, l.client.Broker(int(brokerID)))
	isQuorumKey := func(key kmsg.ApiVersionsResponseApiKey) bool { return key.ApiKey == kmsg.DescribeQuorum.Int16() }
	if err == nil && len(versions.ApiKeys) > 0 && !slices.ContainsFunc(versions.ApiKeys, isQuorumKey) {
		return nil
	}
	return fmt.Errorf("%w: %w", capture.ErrTransient, requestErr)
}

// getRequestor returns a broker that leads a partition, if one is known. No other broker can then delay a barrier.
func (l *barrierLister) getRequestor() kmsg.Requestor {
	for _, partitions := range l.layout {
		if len(partitions) > 0 {
			return l.client.Broker(int(partitions[0].Leader))
		}
	}
	return l.client
}
