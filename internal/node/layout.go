package node

import (
	"fmt"
	"hash/crc32"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
)

const (
	// maxMemberListBytes keeps the layout header small. A longer list of members is replaced by its checksum.
	maxMemberListBytes  = 256
	mismatchLogInterval = 10 * time.Second

	coordinatorsKey  = "coordinators"
	outboxMembersKey = "outbox_members"
)

// getLayoutCounts returns the numbers of partitions, outbox sets and shards.
func getLayoutCounts(config *cluster.Config) url.Values {
	counts := url.Values{}
	counts.Set("partition_count", strconv.Itoa(config.Outbox.PartitionCount))
	counts.Set("outbox_set_count", strconv.Itoa(len(config.Outbox.Sets)))
	for _, kind := range cluster.StoreKinds {
		counts.Set(string(kind)+"_shard_count", strconv.Itoa(config.GetStore(kind).ShardCount))
	}
	return counts
}

// getLayout returns the settings that are fixed when a cluster is created. Nodes that disagree on one would route keys,
// assemble generations or count majorities differently.
func getLayout(config *cluster.Config) url.Values {
	layout := getLayoutCounts(config)
	layout.Set(coordinatorsKey, describeMembers(config.Coordinators))
	var sets [][]*cluster.Node
	for _, set := range config.Outbox.Sets {
		sets = append(sets, set.Nodes)
	}
	layout.Set(outboxMembersKey, describeMembers(sets...))
	return layout
}

// describeMembers depends on the order of groups, but not on the order within one.
func describeMembers(groups ...[]*cluster.Node) string {
	var lists []string
	memberCount := 0
	for _, group := range groups {
		var names []string
		for _, member := range group {
			names = append(names, member.Name)
		}
		slices.Sort(names)
		lists = append(lists, strings.Join(names, ","))
		memberCount += len(names)
	}
	description := strings.Join(lists, ";")
	if len(description) > maxMemberListBytes {
		return fmt.Sprintf("%d names with checksum %08x", memberCount, crc32.ChecksumIEEE([]byte(description)))
	}
	return description
}

// listLayoutDifferences compares a caller's layoutHeader with the node's. Clients send none. The files' lists of
// members count only if comparesMembers is set, and only until the group has committed a view, which replaces them.
func (n *Node) listLayoutDifferences(encoded string, comparesMembers bool) (differences []string) {
	if encoded == "" || encoded == n.encodedLayout {
		return nil
	}
	expected := getLayout(n.Config)
	members := n.GetMembers()
	if !comparesMembers || !members.Coordinators.IsInitial() {
		expected.Del(coordinatorsKey)
	}
	if !comparesMembers || slices.ContainsFunc(members.OutboxSets, func(set membership.View) bool { return !set.IsInitial() }) {
		expected.Del(outboxMembersKey)
	}
	found, _ := url.ParseQuery(encoded) // A malformed setting is left out, and so differs.
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if found.Get(key) != expected.Get(key) {
			differences = append(differences, fmt.Sprintf("%s is %.256q, expected %q", key, found.Get(key), expected.Get(key)))
		}
	}
	if slices.ContainsFunc([]string{coordinatorsKey, outboxMembersKey}, func(key string) bool {
		return expected.Has(key) && found.Get(key) != expected.Get(key)
	}) {
		differences = append(differences, "only genpin member changes the members")
	}
	return differences
}

// checkLayout refuses a caller for which listLayoutDifferences finds any.
func (n *Node) checkLayout(callerName, encoded string, comparesMembers bool) error {
	differences := n.listLayoutDifferences(encoded, comparesMembers)
	if len(differences) == 0 {
		return nil
	}
	caller := "the caller"
	if callerName != "" {
		caller = fmt.Sprintf("node %.63q", callerName)
	}
	err := apierror.New(apierror.IdentityMismatch, "the cluster file of %s differs from that of node %q in a setting that is fixed at creation: %s",
		caller, n.Name, strings.Join(differences, "; "))
	n.layoutRefusalLog.Do(func() { n.Logger.Error("refused a call", "error", err) })
	return err
}
