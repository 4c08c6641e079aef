package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// expectedAnswerCount is the number of answers that show that reads go on.
const expectedAnswerCount = 20

func (e *execution) waitForDuration(ctx context.Context, a arguments) error {
	return wait.Sleep(ctx, scaleDuration(a.duration, e.timeFactor))
}

func (e *execution) waitForRetention(ctx context.Context, a arguments) error {
	return wait.Sleep(ctx, scaleDuration(e.Config.GetRetentionWindow(), a.number))
}

func (e *execution) expectReads(ctx context.Context, _ arguments) error {
	startCount := e.getTotals().answerCount
	return waitUntil(ctx, func() error {
		if count := e.getTotals().answerCount - startCount; count < expectedAnswerCount {
			return fmt.Errorf("%d reads succeeded: expected %d", count, expectedAnswerCount)
		}
		return nil
	})
}

// waitForAppends waits until every stream has had a transaction acknowledged that was scheduled from now on.
func (r *runner) waitForAppends(ctx context.Context) error {
	startTime := r.GetElapsed()
	return waitUntil(ctx, func() error {
		if stream, scheduledAt := r.findOldestStream(); scheduledAt < startTime {
			return fmt.Errorf("stream %d has no acknowledged transaction that was scheduled in the last %v", stream, r.GetElapsed()-scheduledAt)
		}
		return nil
	})
}

func (e *execution) awaitAppends(ctx context.Context, _ arguments) error {
	return e.waitForAppends(ctx)
}

// waitForGeneration has no timeout for as long as publication advances.
func (r *runner) waitForGeneration(ctx context.Context, generation uint64) error {
	for _, published := r.GetGenerations(); published < generation; {
		previous := published
		err := waitUntil(ctx, func() error {
			if _, published = r.GetGenerations(); published == previous {
				status, err := r.getLeaderStatus(ctx, coordinatorGroup)
				return cmp.Or(err, fmt.Errorf("generation %d is not published; the coordinator has {%v}", generation, status.coordinator.GetPublication()))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForPublication waits until new transactions of every stream are published.
func (r *runner) waitForPublication(ctx context.Context) error {
	if err := r.waitForAppends(ctx); err != nil {
		return err
	}
	acknowledged, _ := r.GetGenerations()
	return r.waitForGeneration(ctx, acknowledged)
}

func (e *execution) awaitPublication(ctx context.Context, _ arguments) error {
	return e.waitForPublication(ctx)
}

func (e *execution) awaitReplicas(ctx context.Context, _ arguments) error {
	return e.waitForReplicas(ctx)
}

func (e *execution) awaitServing(ctx context.Context, a arguments) error {
	return e.waitUntilServing(ctx, a.nodes[0])
}

// awaitUnhealthy waits until /healthz of the nodes answers with a failure, and reports how long that took.
func (e *execution) awaitUnhealthy(ctx context.Context, a arguments) error {
	startTime := time.Now()
	httpClient := e.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	err := forEachNode(a.nodes[0], func(spec *cluster.Node) error {
		return waitUntil(ctx, func() error {
			request, err := e.NewHTTPRequest(ctx, spec, "/healthz", nil)
			if err != nil {
				return err
			}
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusServiceUnavailable {
				return fmt.Errorf("/healthz of %s has status %d: expected %d", spec.Name, response.StatusCode, http.StatusServiceUnavailable)
			}
			return nil
		})
	})
	e.recordFigure("unhealthy_after_ms", stats.ToMilliseconds(time.Since(startTime)))
	return err
}

// awaitRecovering waits until Raft members report that each of their groups waits for another member.
func (e *execution) awaitRecovering(ctx context.Context, a arguments) error {
	return forEachNode(a.nodes[0], func(spec *cluster.Node) error {
		return waitUntil(ctx, func() error {
			status, err := e.getMemberStatus(ctx, spec)
			for _, group := range status.groups {
				if !group.GetIsRecovering() || len(group.AwaitedMembers) == 0 {
					return cmp.Or(err, fmt.Errorf("node %s reports {%v}: expected it to wait for another member", spec.Name, group))
				}
			}
			return err
		})
	})
}

func (e *execution) awaitOutOfSync(ctx context.Context, a arguments) error {
	return waitUntil(ctx, func() error {
		replicas, err := e.listReplicaStatuses(ctx)
		for _, key := range listReplicaKeys(a.nodes[0]) {
			if replicas[key].GetIsInSync() {
				return fmt.Errorf("replica %v is in sync", key)
			}
		}
		return err
	})
}

// awaitOtherLeader waits until the group of the nodes has a leader that is not among them.
func (e *execution) awaitOtherLeader(ctx context.Context, a arguments) error {
	group := getGroupName(a.nodes[0][0])
	if group == "" {
		return fmt.Errorf("node %s is not a member of the coordinator or sequencer group", a.nodes[0][0].Name)
	}
	return waitUntil(ctx, func() error {
		leader, err := e.findLeader(ctx, group)
		if slices.Contains(a.nodes[0], leader) {
			return fmt.Errorf("node %s leads group %s", leader.Name, group)
		}
		return err
	})
}

// awaitTrim waits until every outbox node has trimmed the generation that is acknowledged now.
func (e *execution) awaitTrim(ctx context.Context, _ arguments) error {
	acknowledged, _ := e.GetGenerations()
	// Trimming takes two more backups of every shard.
	deadline := e.GetElapsed() + 3*e.Config.Checkpoint.Interval
	return forEachNode(matchNodes(e.ListNodes(), string(cluster.RoleOutbox)), func(spec *cluster.Node) error {
		check := func() error {
			status, err := e.getMemberStatus(ctx, spec)
			if trimmed := status.outbox.GetTrimmedGeneration(); err == nil && trimmed <= acknowledged {
				return fmt.Errorf("node %s has trimmed generation %d: expected one above %d", spec.Name, trimmed, acknowledged)
			}
			return err
		}
		err := waitUntil(ctx, check)
		for err != nil && ctx.Err() == nil && e.GetElapsed() < deadline {
			err = waitUntil(ctx, check)
		}
		return err
	})
}

func (r *runner) measureLogs() map[*cluster.Node]int64 {
	sizes := map[*cluster.Node]int64{}
	if r.Supervisor == nil {
		return sizes
	}
	for _, spec := range r.ListNodes() {
		if info, err := os.Stat(r.Supervisor.GetLogPath(spec.Name)); err == nil {
			sizes[spec] = info.Size()
		}
	}
	return sizes
}

// awaitLog waits until one of the nodes has logged, in this round, a line that contains all the words.
func (e *execution) awaitLog(ctx context.Context, a arguments) error {
	return waitUntil(ctx, func() error {
		for _, spec := range a.nodes[0] {
			content, err := os.ReadFile(e.Supervisor.GetLogPath(spec.Name))
			if err != nil {
				return err
			}
			for line := range bytes.Lines(content[e.logOffsets[spec]:]) {
				if !slices.ContainsFunc(a.words, func(word string) bool { return !bytes.Contains(line, []byte(word)) }) {
					return nil
				}
			}
		}
		return fmt.Errorf("none of %v has logged %q", listNames(a.nodes[0]), strings.Join(a.words, " "))
	})
}

// isShardOf reports whether a store and shard, as errors name them, belong to one of the replicas.
func isShardOf(replicas []*cluster.Node, store, shard string) bool {
	index, err := strconv.Atoi(shard)
	return err == nil && slices.ContainsFunc(replicas, func(spec *cluster.Node) bool {
		return spec.Role == cluster.RoleStore && string(spec.Store) == store && slices.Contains(spec.Shards, index)
	})
}

// expectError waits until a read of this round has failed with the reason and named a shard of the nodes.
func (e *execution) expectError(ctx context.Context, a arguments) error {
	return waitUntil(ctx, func() error {
		kinds := e.listErrorKinds()
		if !slices.ContainsFunc(kinds, func(kind errorKind) bool {
			return kind.reason == a.words[0] && isShardOf(a.nodes[0], kind.store, kind.shard)
		}) {
			return fmt.Errorf("reads failed with %v: expected %s for a shard of %v", kinds, a.words[0], listNames(a.nodes[0]))
		}
		return nil
	})
}

// expectStaleness waits until a default read of this round has reported at least the scaled duration as its staleness.
func (e *execution) expectStaleness(ctx context.Context, a arguments) error {
	expected := scaleDuration(a.duration, e.timeFactor)
	return waitUntil(ctx, func() error {
		if highest := e.getHighestStaleness(); highest < expected {
			return fmt.Errorf("the highest staleness is %v: expected at least %v", highest, expected)
		}
		return nil
	})
}

// expectBlocker waits until the coordinator names a shard of the nodes as what holds publication back.
func (e *execution) expectBlocker(ctx context.Context, a arguments) error {
	return waitUntil(ctx, func() error {
		status, err := e.getLeaderStatus(ctx, coordinatorGroup)
		if blocker := status.coordinator.GetPublication().GetBlocker(); !isBlockerAmong(blocker, a.nodes[0]) {
			return cmp.Or(err, fmt.Errorf("the blocker is {%v}: expected a shard of %v", blocker, listNames(a.nodes[0])))
		}
		return nil
	})
}

func isBlockerAmong(blocker *genpinv1.PublicationBlocker, replicas []*cluster.Node) bool {
	return blocker != nil && isShardOf(replicas, apierror.GetStoreName(blocker.Store), strconv.Itoa(int(blocker.Shard)))
}
