package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const (
	nodeName    = "outbox-0"
	failpoint   = "test.loop"
	testTimeout = 30 * time.Second
)

// The test binary also plays a node ("outbox --config FILE --name NAME") and a supervising process ("parent FILE").
func TestMain(m *testing.M) {
	var err error
	switch append(os.Args, "")[1] {
	case string(cluster.RoleOutbox):
		err = runNode(os.Args[3])
	case "parent":
		err = runParent(os.Args[2])
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runNode writes a file whose second half is never synced, and then keeps passing a failpoint.
func runNode(configPath string) error {
	ExitWithParent()
	config, err := cluster.Load(configPath)
	if err != nil {
		return err
	}
	n, err := node.New(config, nodeName, node.Options{})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return n.Run(ctx, func(ctx context.Context, n *node.Node) error {
		n.Logger.Info("started", "cpu_count", runtime.NumCPU())
		file, err := n.FS.Create(filepath.Join(n.Directory, "file"), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, firstErr := file.Write([]byte("synced"))
		syncErr := file.Sync()
		_, secondErr := file.Write([]byte(" unsynced"))
		go func() {
			for range time.Tick(5 * time.Millisecond) {
				n.Faults.Reach(failpoint)
			}
		}()
		n.SetServing(true)
		return errors.Join(firstErr, syncErr, secondErr, file.Close(), n.Serve(ctx))
	})
}

func runParent(configPath string) error {
	config, err := cluster.Load(configPath)
	if err != nil {
		return err
	}
	supervisor, err := New(config, Options{Binary: os.Args[0], Directory: filepath.Dir(configPath), ConfigPath: configPath})
	if err == nil {
		err = supervisor.Start(nodeName)
	}
	if err == nil {
		time.Sleep(2 * testTimeout)
	}
	return err
}

func newSupervisor(t *testing.T, options Options) (context.Context, *Supervisor, chan Exit) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	config.FaultInjection = true
	exits := make(chan Exit, 10)
	options.Binary, options.Directory, options.OnExit = os.Args[0], t.TempDir(), func(exit Exit) { exits <- exit }
	supervisor, err := New(config, options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, supervisor.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx, supervisor, exits
}

func startNode(ctx context.Context, t *testing.T, supervisor *Supervisor) {
	require.NoError(t, supervisor.Start(nodeName))
	require.NoError(t, supervisor.WaitUntilServing(ctx, nodeName))
}

func isAnswering(ctx context.Context, supervisor *Supervisor) bool {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	return supervisor.Dialer.WaitUntilServing(ctx, nodeName) == nil
}

func TestKillLosesUnsyncedWritesAndStopKeepsThem(t *testing.T) {
	ctx, supervisor, exits := newSupervisor(t, Options{})
	for expected, end := range map[string]func(string) error{"synced": supervisor.Kill, "synced unsynced": supervisor.Stop} {
		startNode(ctx, t, supervisor)
		require.NoError(t, end(nodeName))
		assert.True(t, (<-exits).IsRequested)
		assert.Zero(t, supervisor.GetPID(nodeName))
		content, err := os.ReadFile(filepath.Join(supervisor.GetDataDirectory(nodeName), "state", "file"))
		require.NoError(t, err)
		assert.Equal(t, expected, string(content))
	}
}

func TestPauseResumeAndRestart(t *testing.T) {
	ctx, supervisor, exits := newSupervisor(t, Options{})
	startNode(ctx, t, supervisor)
	firstPID := supervisor.GetPID(nodeName)
	require.NoError(t, supervisor.Pause(nodeName))
	require.Eventually(t, func() bool { return !isAnswering(ctx, supervisor) }, testTimeout, time.Millisecond)
	require.NoError(t, supervisor.Resume(nodeName))
	require.NoError(t, supervisor.WaitUntilServing(ctx, nodeName))

	require.NoError(t, supervisor.Restart(nodeName))
	<-exits
	require.NoError(t, supervisor.WaitUntilServing(ctx, nodeName))
	assert.NotEqual(t, firstPID, supervisor.GetPID(nodeName))

	require.NoError(t, supervisor.Pause(nodeName))
	require.NoError(t, supervisor.Close())
	assert.True(t, (<-exits).State.Success(), "a paused node stops cleanly")
	assert.ErrorContains(t, supervisor.Start(nodeName), "closed")
}

func TestFailpointsStopAndCrashTheProcess(t *testing.T) {
	ctx, supervisor, exits := newSupervisor(t, Options{})
	startNode(ctx, t, supervisor)
	// The action can take effect before the response is sent, so the call may fail.
	armFailpoint := func(action faultpb.FailpointAction) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, _ = supervisor.SetFaults(ctx, nodeName, &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: failpoint, Action: action, SkipCount: 3}}})
	}
	armFailpoint(faultpb.FailpointAction_FAILPOINT_ACTION_STOP_PROCESS)
	require.Eventually(t, func() bool { return !isAnswering(ctx, supervisor) }, testTimeout, time.Millisecond)
	require.NoError(t, supervisor.Resume(nodeName))
	require.NoError(t, supervisor.WaitUntilServing(ctx, nodeName))

	armFailpoint(faultpb.FailpointAction_FAILPOINT_ACTION_CRASH)
	select {
	case exit := <-exits:
		assert.False(t, exit.IsRequested)
		assert.Equal(t, syscall.SIGKILL, exit.State.Sys().(syscall.WaitStatus).Signal())
	case <-ctx.Done():
		t.Fatal("the node did not crash")
	}
}

func TestFailedStartReportsTheLog(t *testing.T) {
	ctx, supervisor, _ := newSupervisor(t, Options{})
	require.NoError(t, os.WriteFile(supervisor.GetConfigPath(), []byte("colour: red"), 0o600))
	require.NoError(t, supervisor.Start(nodeName))
	assert.ErrorContains(t, supervisor.WaitUntilServing(ctx, nodeName), `unknown key "colour"`)
}

func TestChildDoesNotOutliveAKilledParent(t *testing.T) {
	ctx, supervisor, _ := newSupervisor(t, Options{})
	parent := exec.CommandContext(ctx, os.Args[0], "parent", supervisor.GetConfigPath())
	require.NoError(t, parent.Start())
	require.NoError(t, supervisor.Dialer.WaitUntilServing(ctx, nodeName))
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	address := supervisor.Config.FindNode(nodeName).Address
	assert.Eventually(t, func() bool { return cluster.IsAddressFree(address) }, testTimeout, 10*time.Millisecond)
}
