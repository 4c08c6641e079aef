package cluster

import (
	"slices"
	"testing"
)

func TestPortBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const lowest, highest = 16390, 30000
	blocks := listPortBlocks(lowest, highest)
	isEphemeral := func(firstPort int) bool { return firstPort+portBlockSize > lowest && firstPort <= highest }
	index := slices.IndexFunc(blocks, isEphemeral)
	if len(blocks) != portBlockCount || index <= 0 || slices.ContainsFunc(blocks[index:], func(firstPort int) bool { return !isEphemeral(firstPort) }) {
		t.Errorf("the first ephemeral block of %d is at index %d: expected every other block before it", len(blocks), index)
	}
}
