package simulation_test

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/test/simulation"
)

// nodesExceptGraph have disks, and hold no part of the value.
var nodesExceptGraph = []string{"outbox", "coordinator", "feature", "document"}

// The replica's disk has a later epoch of a rollback that was undone, so its generations are above those of the lease.
func TestReplicaOfAnUndoneRollbackAnswersNoRead(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, response := r.writeTwoValues()
		r.rollBackEverything(old)
		r.Start("all")
		r.writeValue("undone")
		undone := r.copyImages()

		r.rollBackEverything(right)
		r.Start("all")
		r.requireValue("right", newValueRequest("", ""))
		r.Kill(nodesWithDisks...)
		r.installDisks(undone, "graph-0-0")
		r.Start("graph-0-0")
		leasedRequest := newValueRequest("", response.LeaseToken)
		_ = r.requireRefusedRead(leasedRequest)
		r.restartGateways()
		_ = r.requireRefusedRead(leasedRequest)

		r.Start(nodesExceptGraph...)
		_ = r.requireFailures(refusalDuration, func(ctx context.Context) error {
			_, err := r.Client.GetContext(ctx, newValueRequest("", ""))
			return err
		})
		_ = r.requireRefusedRead(leasedRequest)

		r.Kill("graph-0-0")
		r.EraseDisks("graph-0-0")
		r.Start("graph-0-0")
		r.requireValue("right", newValueRequest("", ""))
		r.requireValue("right", leasedRequest)
		r.writeValue("later")
	})
}

// The replica has had the right disk all along, while the others began an epoch on old ones. It needs neither
// a restart, nor a sibling, nor a backup.
func TestReplicaServesItsKeptDataOnceTheRightDisksAreBack(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, response := r.writeTwoValues()
		r.rollBackEverything(old)
		r.Start(append([]string{"graph-0-1"}, nodesExceptGraph...)...)
		r.writeValue("other")
		r.installDisks(right, "graph-0-0")
		r.Start("graph-0-0")
		r.waitForLog("graph-0-0", "has run on old disks")
		for range 20 {
			r.requireValue("other", newValueRequest("", ""))
		}
		r.Kill("graph-0-1")
		_ = r.requireRefusedRead(newValueRequest("", ""))

		r.installDisks(right, nodesExceptGraph...)
		r.Platform.Bucket.SetObjects(right.objects)
		r.Start(nodesExceptGraph...)
		r.requireValue("right", newValueRequest(response.SessionToken, ""))
		require.NotContains(r.T, r.ReadLog("graph-0-0"), "restored data")
		r.writeValue("later")
	})
}

// A host with several shards must rather have no data than that of a discarded generation.
func TestDiscardedBackupIsNotRestoredIfItIsTheOnlyOne(t *testing.T) {
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		old, right, _ := r.writeTwoValues()
		r.rollBackEverything(old)
		r.Start(nodesExceptGraph...)
		createGeneration := func(ctx context.Context) error {
			_, err := r.Client.CreateSourceMarker(ctx)
			return err
		}
		r.WaitUntil(simulation.RecoveryTimeout, createGeneration)

		objects := r.Platform.Bucket.GetObjects()
		maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, "/graph-") })
		keptCount := len(objects)
		for key, content := range right.objects {
			if _, isOld := old.objects[key]; strings.Contains(key, "/graph-") && !isOld {
				objects[key] = content
			}
		}
		require.Greater(r.T, len(objects), keptCount, "the discarded generations have no backup")
		r.Platform.Bucket.SetObjects(objects)
		r.EraseDisks("graph")
		r.Start("graph")

		// The shards can replay the outbox unless it is trimmed.
		for end := time.Now().Add(refusalDuration); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(r.T.Context(), time.Second)
			response, err := r.Client.GetContext(ctx, newValueRequest("", ""))
			cancel()
			if err == nil {
				require.Equal(r.T, "old", response.Walk.GetStart().GetType())
			}
		}
		r.WaitUntil(simulation.RecoveryTimeout, createGeneration)
	})
}
