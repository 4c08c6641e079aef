package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestPredecessorOfABrokerDoesNotMakeItBehind(t *testing.T) {
	replicas := []kmsg.DescribeQuorumResponseTopicPartitionReplicaState{
		{ReplicaID: 1, LogEndOffset: 10}, {ReplicaID: 2, LogEndOffset: 5}, {ReplicaID: 2, LogEndOffset: 9},
	}
	require.False(t, isBehind(replicas, 2, 9))
	require.True(t, isBehind(replicas, 2, 10))
}
