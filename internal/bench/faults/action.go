package faults

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
)

// action is one verb of the schedule language.
type action struct {
	// parameters lists the kinds of its arguments: NODES, DURATION, NUMBER, CLIENT, or the name of a word.
	// A last kind that ends with "..." takes the remaining words, at least one.
	parameters string
	run        func(e *execution, ctx context.Context, a arguments) error
	// needsLocalCluster is set if the action uses the supervisor.
	needsLocalCluster bool
}

// actions has every action by name. Those named expect-* describe the effect of one fault by itself, so they
// are skipped if the scenarios are drawn at random.
var actions = map[string]action{
	"select":         {"NAME NODES", (*execution).selectAll, false},
	"select-one":     {"NAME NODES", (*execution).selectOne, false},
	"select-some":    {"NAME NODES", (*execution).selectSome, false},
	"select-shard":   {"NAME NODES", (*execution).selectShard, false},
	"select-replica": {"NAME NODES", (*execution).selectReplica, false},

	"kill":     {"NODES", (*execution).killNodes, true},
	"stop":     {"NODES", (*execution).stopNodes, true},
	"start":    {"NODES", (*execution).startNodes, true},
	"pause":    {"NODES", (*execution).pauseNodes, true},
	"resume":   {"NODES", (*execution).resumeNodes, true},
	"kill-at":  {"NAME SELECTOR FAILPOINT", (*execution).killAtFailpoint, true},
	"pause-at": {"NAME SELECTOR FAILPOINT", (*execution).pauseAtFailpoint, true},
	"block-at": {"NAME SELECTOR FAILPOINT", (*execution).blockAtFailpoint, false},
	"arm":      {"NODES FAILPOINT", (*execution).armBlockingFailpoint, false},
	"unblock":  {"NODES FAILPOINT", (*execution).releaseFailpoint, false},

	"isolate":          {"NODES", (*execution).isolateNodes, false},
	"drop-traffic":     {"NODES NODES", (*execution).dropTraffic, false},
	"cut":              {"NODES NODES", (*execution).cutLinks, false},
	"delay-traffic":    {"NODES DURATION", (*execution).delayTraffic, false},
	"silence-clients":  {"NODES", (*execution).silenceClients, false},
	"nearly-fill-disk": {"NODES", (*execution).nearlyFillDisks, false},
	"stall-disk":       {"NODES", (*execution).stallDisks, false},
	"fill-disk":        {"NODES", (*execution).fillDisks, false},
	"step-clock":       {"NODES DURATION", (*execution).stepClocks, false},
	"throttle":         {"NODES NUMBER DURATION", (*execution).throttleReplicas, false},
	"clear-faults":     {"NODES", (*execution).clearFaults, false},

	"isolate-site":        {"NODES", (*execution).isolateSite, false},
	"cut-sites":           {"NODES NODES", (*execution).cutSites, false},
	"drop-site-traffic":   {"NODES NODES", (*execution).dropSiteTraffic, false},
	"slow-site":           {"NODES DURATION NUMBER", (*execution).slowSite, false},
	"measure-other-sites": {"NODES", (*execution).measureOtherSites, false},
	"lose-site":           {"NODES", (*execution).loseNodes, true},
	"rebuild-site":        {"NODES", (*execution).rebuildSite, true},

	"add-member":     {"NAME NODES", (*execution).addMember, true},
	"replace-member": {"NAME NODES", (*execution).replaceMember, true},
	"remove-member":  {"NODES", (*execution).removeMember, true},
	"await-members":  {"", (*execution).awaitMembers, true},

	"split":        {"NODES", (*execution).splitStore, false},
	"await-splits": {"", (*execution).awaitSplits, false},

	"copy-disk":     {"NODES", (*execution).copyDisks, true},
	"restore-disk":  {"NODES", (*execution).restoreDisks, true},
	"erase-disk":    {"NODES", (*execution).eraseDisks, true},
	"corrupt-disk":  {"NODES NUMBER", (*execution).corruptDisks, true},
	"corrupt-shard": {"NODES", (*execution).corruptShards, true},
	"restore-shard": {"NODES", (*execution).restoreShards, true},

	"append-edges":      {"NUMBER", (*execution).appendEdges, false},
	"start-backfill":    {"NUMBER", (*execution).startBackfill, false},
	"await-backfill":    {"", (*execution).awaitBackfill, false},
	"scale-reads":       {"NUMBER", (*execution).scaleReads, false},
	"overload":          {"NUMBER DURATION", (*execution).overloadCluster, false},
	"use-clients":       {"NUMBER", (*execution).useClients, false},
	"misbehave":         {"CLIENT DURATION", (*execution).runMisbehavingClient, false},
	"begin-measurement": {"", (*execution).beginMeasurement, false},
	"end-measurement":   {"", (*execution).endMeasurement, false},
	"take-lease":        {"", (*execution).takeLease, false},
	"read-lease":        {"NUMBER", (*execution).readLease, false},
	"measure-memory":    {"", (*execution).measureMemory, false},

	"wait":               {"DURATION", (*execution).waitForDuration, false},
	"wait-retention":     {"NUMBER", (*execution).waitForRetention, false},
	"await-appends":      {"", (*execution).awaitAppends, false},
	"await-publication":  {"", (*execution).awaitPublication, false},
	"await-serving":      {"NODES", (*execution).awaitServing, false},
	"await-unhealthy":    {"NODES", (*execution).awaitUnhealthy, false},
	"await-recovering":   {"NODES", (*execution).awaitRecovering, false},
	"await-out-of-sync":  {"NODES", (*execution).awaitOutOfSync, false},
	"await-other-leader": {"NODES", (*execution).awaitOtherLeader, false},
	"await-other-shards": {"NODES", (*execution).awaitOtherShards, false},
	"await-replicas":     {"", (*execution).awaitReplicas, false},
	"await-trim":         {"", (*execution).awaitTrim, false},
	"await-lease-expiry": {"", (*execution).awaitLeaseExpiry, false},
	"await-log":          {"NODES TEXT...", (*execution).awaitLog, true},

	"tolerate":         {"REASON...", (*execution).tolerateReasons, false},
	"tolerate-shards":  {"NODES", (*execution).tolerateShards, false},
	"expect-reads":     {"", (*execution).expectReads, false},
	"expect-lease":     {"", (*execution).expectLease, false},
	"expect-error":     {"NODES REASON", (*execution).expectError, false},
	"expect-blocker":   {"NODES", (*execution).expectBlocker, false},
	"expect-fallback":  {"NODES", (*execution).expectFallback, false},
	"expect-staleness": {"DURATION", (*execution).expectStaleness, false},
}

// arguments holds the arguments of one step by kind, in their order.
type arguments struct {
	// nodes has the nodes of each of selectors, at the time that the step runs.
	selectors []string
	nodes     [][]*cluster.Node
	words     []string
	number    float64
	duration  time.Duration
}

// instruction is a parsed step.
type instruction struct {
	line      string
	action    action
	arguments arguments
}

func (i instruction) isExpectation() bool { return strings.HasPrefix(i.line, "expect-") }

// listTerms returns the terms of the step's selectors, without a leading !.
func (i instruction) listTerms() (terms []string) {
	words := strings.Fields(i.line)[1:]
	for index, kind := range strings.Fields(i.action.parameters) {
		if kind == "NODES" || kind == "SELECTOR" {
			terms = append(terms, strings.Split(strings.ReplaceAll(words[index], "!", ""), ",")...)
		}
	}
	return terms
}

func parseInstruction(line string) (instruction, error) {
	name, rest, _ := strings.Cut(line, " ")
	found, exists := actions[name]
	if !exists {
		return instruction{}, fmt.Errorf("action is %q: expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	}
	words, kinds := strings.Fields(rest), strings.Fields(found.parameters)
	if len(words) < len(kinds) || len(words) > len(kinds) && !strings.HasSuffix(found.parameters, "...") {
		return instruction{}, fmt.Errorf("%s has %d arguments: expected %q", name, len(words), found.parameters)
	}
	var a arguments
	for i, word := range words {
		var err error
		switch kinds[min(i, len(kinds)-1)] {
		case "NODES":
			a.selectors = append(a.selectors, word)
		case "DURATION":
			a.duration, err = time.ParseDuration(word)
		case "NUMBER":
			if a.number, err = strconv.ParseFloat(word, 64); err != nil || !(a.number >= 0) || math.IsInf(a.number, 0) {
				err = fmt.Errorf("number is %q: expected a finite number of at least 0", word)
			}
		case "CLIENT":
			a.words = append(a.words, word)
			if misbehavingClients[word] == nil {
				err = fmt.Errorf("client is %q: expected one of %s", word, strings.Join(slices.Sorted(maps.Keys(misbehavingClients)), ", "))
			}
		default:
			a.words = append(a.words, word)
		}
		if err != nil {
			return instruction{}, err
		}
	}
	return instruction{line, found, a}, nil
}
