package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/restore"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simbucket"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

const markCommand = "backups mark"

func restoreFromBucket(c *simulation.Cluster, targetID string) (*outboxpb.RestoreManifest, error) {
	target := *c.Config
	target.ClusterID = targetID
	target.BackupURL = c.Platform.Bucket.NewURL(func() error { return nil })
	options := &restore.Options{SourceID: c.Config.ClusterID, Logger: slog.New(slog.DiscardHandler)}
	return restore.Run(c.T.Context(), &target, options)
}

// waitForRestorableHead waits until a restore gives the current head or a later generation.
func waitForRestorableHead(c *simulation.Cluster) (manifest *outboxpb.RestoreManifest) {
	status, err := c.Client.GetStatus(c.T.Context())
	require.NoError(c.T, err)
	c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		time.Sleep(time.Second)
		manifest, err = restoreFromBucket(c, fmt.Sprint("restored-", time.Now().UnixMilli()))
		if err == nil && manifest.SourceCut.Generation < status.OutboxNodes[0].HeadGeneration {
			err = fmt.Errorf("the restore gives generation %d", manifest.SourceCut.Generation)
		}
		return err
	})
	return manifest
}

// loseBucket empties the bucket, also of the uploads that have already passed their check of the marker.
// It returns the removed objects.
func loseBucket(c *simulation.Cluster) simbucket.Objects {
	objects := c.Platform.Bucket.GetObjects()
	c.Platform.Bucket.SetObjects(nil)
	time.Sleep(time.Second)
	maps.Copy(objects, c.Platform.Bucket.GetObjects())
	c.Platform.Bucket.SetObjects(nil)
	return objects
}

func TestLostLocationStaysEmptyUntilItIsMarked(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(3 * time.Second)
			c.WaitForOutput(markCommand, "", "has the marker already")
			loseBucket(c)
			time.Sleep(4 * time.Second)
			require.Empty(c.T, c.Platform.Bucket.GetObjects())
			c.WaitForOutput("status", "", "genpin "+markCommand)

			c.WaitForOutput(markCommand, "", "is marked")
			waitForRestorableHead(c)
			status, err := c.RunCommand("status", "")
			require.NoError(c.T, err)
			require.NotContains(c.T, status, markCommand)
			c.Kill("graph")
			c.EraseDisks("graph")
			c.Start("graph")
			c.WaitUntilServing("all")
		})
	})
}

func TestColdStartWithALostLocationWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(3 * time.Second)
			c.CutPower("all")
			loseBucket(c)
			c.Start("all")
			c.WaitForOutput("status", "", "genpin "+markCommand)
			time.Sleep(5 * time.Second)
			require.Empty(c.T, c.Platform.Bucket.GetObjects())

			c.Platform.Bucket.SetAvailable(false)
			_, err := c.RunCommand(markCommand, "")
			require.ErrorContains(c.T, err, "nothing was changed")
			c.Platform.Bucket.SetAvailable(true)

			c.WaitForOutput(markCommand, "", "is marked")
			c.WaitUntilServing("all")
			require.NotZero(c.T, lineage.GetEpoch(waitForRestorableHead(c).SourceCut.Generation))
		})
	})
}

func appendNode(c *simulation.Cluster, id string) {
	c.WaitForOutput("append -",
		fmt.Sprintf(`{"put_node": {"id": %q, "type": "type-%[1]s"}}`+"\n"+`{"end": true}`+"\n", id), "")
}

// requireNodes requires that exactly the nodes named expected exist among ids.
func requireNodes(c *simulation.Cluster, ids []string, expected ...string) {
	c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		var failures error
		for _, id := range ids {
			output, err := c.RunCommand("read --omit-features "+id, "")
			exists := strings.Contains(output, "type-"+id)
			require.False(c.T, exists && !slices.Contains(expected, id), "node %s was discarded", id)
			if err == nil && !exists && slices.Contains(expected, id) {
				err = fmt.Errorf("node %s is missing", id)
			}
			failures = errors.Join(failures, err)
		}
		return failures
	})
}

func TestLateUploadsAreNeitherRestoredNorKept(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		bucket := c.Platform.Bucket
		appendNode(c, "common")
		time.Sleep(3 * time.Second)
		oldObjects := bucket.GetObjects()
		oldDisks := map[string]*simdisk.Disk{}
		for _, name := range c.ListNodes("all") {
			oldDisks[name] = c.CopyDisk(name)
		}
		appendNode(c, "discarded")
		time.Sleep(3 * time.Second)
		c.Kill("all")
		lateObjects := bucket.GetObjects()
		maps.DeleteFunc(lateObjects, func(key string, _ []byte) bool { return oldObjects[key] != nil })
		addLateObjects := func() {
			objects := bucket.GetObjects()
			maps.Copy(objects, lateObjects)
			bucket.SetObjects(objects)
		}

		bucket.SetObjects(oldObjects)
		for name, disk := range oldDisks {
			c.SwapDisk(name, disk)
		}
		c.Start("all")
		c.WaitUntilServing("all")
		addLateObjects()
		appendNode(c, "later")
		c.Kill("graph")
		c.EraseDisks("graph")
		c.Start("graph")
		ids := []string{"common", "discarded", "later"}
		requireNodes(c, ids, "common", "later")

		manifest := waitForRestorableHead(c)
		require.Nil(c.T, manifest.Discarded)
		c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
			for key := range bucket.GetObjects() {
				if lateObjects[key] != nil && !strings.HasSuffix(key, ".verified") {
					return fmt.Errorf("%s is not removed", key)
				}
			}
			return nil
		})
	})
}
