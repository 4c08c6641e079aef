package host

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
)

func TestSiblingsSubscribeToDifferentNodesAfterOneFails(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		var members []membership.Member
		for i := range memberCount {
			members = append(members, membership.Member{Name: fmt.Sprint("outbox-", i)})
		}
		for shardOffset := range 2 * memberCount {
			for _, failed := range append([]membership.Member{{}}, members...) {
				var subscribed [2]string
				for replicaIndex := range subscribed {
					ordered := orderMembers(members, shardOffset, replicaIndex)
					require.ElementsMatch(t, members, ordered)
					subscribed[replicaIndex] = ordered[slices.IndexFunc(ordered, func(member membership.Member) bool { return member != failed })].Name
				}
				require.NotEqual(t, subscribed[0], subscribed[1], "%d members, shard offset %d, failed node %v", memberCount, shardOffset, failed)
			}
		}
	}
}
