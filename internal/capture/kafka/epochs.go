package kafka

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/capture"
)

// confirmation says that the leader with leaderEpoch has the records before position.
type confirmation struct {
	position    position
	leaderEpoch int32
}

// confirmPositions returns once the leaders of b have shown that they have each committed record. After an unclean election
// they may have others at those offsets. The client finds that too, but possibly after b has proven its marker.
func (a *attempt) confirmPositions(ctx context.Context, b *barrier) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	var group errgroup.Group
	for index, t := range a.topics {
		for _, leader := range b.topics[index].leaders {
			p := t.partitions[leader.Partition]
			needed := confirmation{position: p.committed, leaderEpoch: leader.LeaderEpoch}
			if p.committed.leaderEpoch < 0 || p.committed.leaderEpoch >= leader.LeaderEpoch || p.confirmed == needed {
				continue
			}
			group.Go(func() error {
				endOffset, err := a.fetchEpochEnd(ctx, p, leader)
				switch {
				case err != nil:
					return fmt.Errorf("%w: compare topic %s, partition %d with its new leader: %w", capture.ErrTransient, t.name, p.index, err)
				case endOffset >= 0 && endOffset < p.committed.offset:
					return newTruncationError(p, endOffset)
				}
				p.confirmed = needed
				return nil
			})
		}
	}
	return group.Wait()
}

// fetchEpochEnd returns the offset at which the epoch of p.committed ends in the log of leader, or -1 if that has no epochs.
func (a *attempt) fetchEpochEnd(ctx context.Context, p *partition, leader kmsg.MetadataResponseTopicPartition) (int64, error) {
	part := kmsg.NewOffsetForLeaderEpochRequestTopicPartition()
	part.Partition, part.CurrentLeaderEpoch, part.LeaderEpoch = p.index, leader.LeaderEpoch, p.committed.leaderEpoch
	request := kmsg.NewPtrOffsetForLeaderEpochRequest()
	request.ReplicaID = -1
	request.Topics = []kmsg.OffsetForLeaderEpochRequestTopic{
		{Topic: p.topic.name, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{part}},
	}
	response, err := request.RequestWith(ctx, a.client.Broker(int(leader.Leader)))
	if err != nil {
		return 0, err
	}
	if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return 0, kerr.UnknownTopicOrPartition
	}
	answer := response.Topics[0].Partitions[0]
	return answer.EndOffset, kerr.ErrorForCode(answer.ErrorCode)
}
