package host

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestSiblingsSubscribeToDifferentNodesAfterOneFails(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		var members []*cluster.Node
		for i := range memberCount {
			members = append(members, &cluster.Node{Name: fmt.Sprint("outbox-", i)})
		}
		for shardOffset := range 2 * memberCount {
			for _, failed := range append([]*cluster.Node{nil}, members...) {
				var subscribed [2]string
				for replicaIndex := range subscribed {
					ordered := orderMembers(members, shardOffset, replicaIndex)
					require.ElementsMatch(t, members, ordered)
					subscribed[replicaIndex] = ordered[slices.IndexFunc(ordered, func(member *cluster.Node) bool { return member != failed })].Name
				}
				require.NotEqual(t, subscribed[0], subscribed[1], "%d members, shard offset %d, failed node %v", memberCount, shardOffset, failed)
			}
		}
	}
}
