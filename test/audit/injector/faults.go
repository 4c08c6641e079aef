package injector

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/wait"
)

// injectFunction injects a fault and returns the function that lifts it.
type injectFunction func(d *domain, ctx context.Context, node *cluster.Node) (lift func() error, err error)

type faultKind struct {
	name string
	// roles is nil if the fault applies to every role.
	roles      []cluster.Role
	isDiskLost bool
	inject     injectFunction
}

var rolesWithDisk = []cluster.Role{cluster.RoleOutbox, cluster.RoleCoordinator, cluster.RoleStore}

var failpoints = map[cluster.Role][]string{
	cluster.RoleCoordinator: {"coordinator-before-propose", "coordinator-after-propose", "coordinator-after-commit", "coordinator-after-announce"},
	cluster.RoleStore:       {"store.committed", "store.checkpoint_unsynced", "store.checkpoint_renamed", "store.read_admitted", "store.restore_chunk"},
}

// With fault_injection, SIGKILL also loses the unsynced writes, so every kill is a power loss.
var faultKinds = []faultKind{
	{name: "power loss", inject: killNode(func(*domain, string) error { return nil })},
	{name: "shutdown", inject: (*domain).stopNode},
	{name: "pause", inject: (*domain).pauseNode},
	{name: "isolation", inject: partitionNode(1, 1)},
	{name: "inbound cut", inject: partitionNode(1, 0)},
	{name: "outbound cut", inject: partitionNode(0, 1)},
	{name: "partial cut", inject: partitionNode(0.4, 0.4)},
	{name: "deposed leader", roles: []cluster.Role{cluster.RoleCoordinator}, inject: (*domain).isolateWithGateway},
	{name: "clock step", inject: (*domain).stepClock},
	{name: "empty disk", roles: rolesWithDisk, isDiskLost: true, inject: killNode((*domain).eraseDisk)},
	{name: "old disk", roles: rolesWithDisk, isDiskLost: true, inject: (*domain).rollBackDisk},
	{name: "corrupt disk", roles: rolesWithDisk, isDiskLost: true, inject: killNode((*domain).corruptDisk)},
	{name: "full disk", roles: rolesWithDisk, inject: (*domain).fillDisk},
	{name: "nearly full disk", roles: rolesWithDisk, inject: setConstantFaults(&faultpb.SetFaultsRequest{DiskNearlyFull: proto.Bool(true)})},
	{name: "slow network", inject: setConstantFaults(&faultpb.SetFaultsRequest{SendDelay: durationpb.New(100 * time.Millisecond)})},
	{name: "silent client connections", roles: []cluster.Role{cluster.RoleGateway, cluster.RoleOutbox}, inject: setConstantFaults(&faultpb.SetFaultsRequest{SilenceClientConnections: true})},
	{name: "stalled fsync", roles: rolesWithDisk, inject: setConstantFaults(&faultpb.SetFaultsRequest{SyncStalled: proto.Bool(true)})},
	{name: "stalled fsync and power loss", roles: rolesWithDisk, inject: (*domain).loseUnsyncedWrites},
	{name: "slow apply", roles: []cluster.Role{cluster.RoleStore}, inject: setConstantFaults(&faultpb.SetFaultsRequest{ApplyRate: proto.Float64(50)})},
	{name: "failpoint", roles: []cluster.Role{cluster.RoleCoordinator, cluster.RoleStore}, inject: (*domain).armFailpoint},
}

// sendFaults calls a node's FaultService. It retries, because the node may be starting, and skips one that has exited.
func (d *domain) sendFaults(ctx context.Context, node *cluster.Node, request *faultpb.SetFaultsRequest) error {
	ctx, cancel := context.WithTimeout(ctx, d.RecoveryTimeout)
	defer cancel()
	for d.Supervisor.GetPID(node.Name) != 0 {
		attempt, cancelAttempt := context.WithTimeout(ctx, controlTimeout)
		_, err := d.Supervisor.SetFaults(attempt, node.Name, request)
		cancelAttempt()
		if err == nil || wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
	return nil
}

func (d *domain) setFaults(ctx context.Context, node *cluster.Node, request *faultpb.SetFaultsRequest) (func() error, error) {
	return func() error { return d.sendFaults(ctx, node, &faultpb.SetFaultsRequest{ClearAll: true}) }, d.sendFaults(ctx, node, request)
}

func setConstantFaults(request *faultpb.SetFaultsRequest) injectFunction {
	return func(d *domain, ctx context.Context, node *cluster.Node) (func() error, error) {
		return d.setFaults(ctx, node, request)
	}
}

// killNode kills a node and passes its data directory to changeDisk.
func killNode(changeDisk func(d *domain, directory string) error) injectFunction {
	return func(d *domain, _ context.Context, node *cluster.Node) (func() error, error) {
		if err := d.Supervisor.Kill(node.Name); err != nil {
			return nil, err
		}
		return func() error { return d.Supervisor.Start(node.Name) }, changeDisk(d, d.Supervisor.GetDataDirectory(node.Name))
	}
}

func (d *domain) stopNode(_ context.Context, node *cluster.Node) (func() error, error) {
	return func() error { return d.Supervisor.Start(node.Name) }, d.Supervisor.Stop(node.Name)
}

func (d *domain) pauseNode(_ context.Context, node *cluster.Node) (func() error, error) {
	return func() error { return d.Supervisor.Resume(node.Name) }, d.Supervisor.Pause(node.Name)
}

// partitionNode blocks the traffic from and to each other node with the given probabilities.
func partitionNode(inboundProbability, outboundProbability float64) injectFunction {
	return func(d *domain, ctx context.Context, node *cluster.Node) (func() error, error) {
		partition := &faultpb.NetworkPartition{}
		for _, other := range d.Supervisor.Config.ListNodes() {
			if other != node && d.random.Float64() < inboundProbability {
				partition.BlockedSenders = append(partition.BlockedSenders, other.Name)
			}
			if other != node && d.random.Float64() < outboundProbability {
				partition.BlockedReceivers = append(partition.BlockedReceivers, other.Name)
			}
		}
		return d.setFaults(ctx, node, &faultpb.SetFaultsRequest{Partition: partition})
	}
}

// isolateWithGateway cuts a coordinator and a gateway off from the other coordinators. It pauses that coordinator
// until they have published more, so that it resumes as a leader that does not know that it is deposed.
func (d *domain) isolateWithGateway(ctx context.Context, node *cluster.Node) (func() error, error) {
	var others []string
	for _, other := range d.nodes {
		if other != node {
			others = append(others, other.Name)
		}
	}
	request := &faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: others, BlockedReceivers: others}}
	gateway := d.Supervisor.Config.Gateways[d.random.IntN(len(d.Supervisor.Config.Gateways))]
	liftGatewayFaults, gatewayError := d.setFaults(ctx, gateway, request)
	lift, err := d.setFaults(ctx, node, request)
	if err := errors.Join(gatewayError, err, d.Supervisor.Pause(node.Name)); err != nil {
		return nil, err
	}
	_ = wait.Sleep(ctx, failoverDuration)
	err = d.Supervisor.Resume(node.Name)
	_ = wait.Sleep(ctx, failoverDuration/4)
	return func() error { return errors.Join(liftGatewayFaults(), lift()) }, err
}

func (d *domain) stepClock(ctx context.Context, node *cluster.Node) (func() error, error) {
	return d.setFaults(ctx, node, &faultpb.SetFaultsRequest{WallClockOffset: durationpb.New(drawDuration(d.random, 2*time.Hour) - time.Hour)})
}

// fillDisk permits the node to exit, as it may when it cannot write its log.
func (d *domain) fillDisk(ctx context.Context, node *cluster.Node) (func() error, error) {
	return d.setFatalFaults(ctx, node, &faultpb.SetFaultsRequest{DiskFull: proto.Bool(true)})
}

func (d *domain) armFailpoint(ctx context.Context, node *cluster.Node) (func() error, error) {
	names := failpoints[node.Role]
	failpoint := &faultpb.Failpoint{Name: names[d.random.IntN(len(names))], Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}
	request := &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{failpoint}}
	if d.random.IntN(2) == 0 {
		return d.setFaults(ctx, node, request)
	}
	failpoint.Action = faultpb.FailpointAction_FAILPOINT_ACTION_CRASH
	return d.setFatalFaults(ctx, node, request)
}

// setFatalFaults sets faults that may end the process. Lifting them restarts it in any case.
func (d *domain) setFatalFaults(ctx context.Context, node *cluster.Node, request *faultpb.SetFaultsRequest) (func() error, error) {
	d.expectedCrashes.Store(node.Name, true)
	return func() error { return d.Supervisor.Restart(node.Name) }, d.sendFaults(ctx, node, request)
}

func (d *domain) loseUnsyncedWrites(ctx context.Context, node *cluster.Node) (func() error, error) {
	return func() error { return d.Supervisor.Restart(node.Name) }, d.sendFaults(ctx, node, &faultpb.SetFaultsRequest{SyncStalled: proto.Bool(true)})
}

func (d *domain) eraseDisk(directory string) error {
	return os.RemoveAll(directory)
}

// rollBackDisk replaces the data directory with the copy from the node's previous rollback, or with one that it
// takes now, shortly before the node is killed.
func (d *domain) rollBackDisk(ctx context.Context, node *cluster.Node) (func() error, error) {
	if _, err := os.Stat(d.getCopyDirectory(node)); err != nil || d.random.IntN(2) == 0 {
		if err := d.copyDisk(node); err != nil {
			return nil, err
		}
		_ = wait.Sleep(ctx, d.Interval/4+drawDuration(d.random, d.Interval/2))
	}
	return d.restoreDiskCopy(ctx, node)
}

func (d *domain) getCopyDirectory(node *cluster.Node) string {
	return filepath.Join(d.CopyDirectory, node.Name)
}

// copyDisk restarts a node, and copies its data directory meanwhile.
func (d *domain) copyDisk(node *cluster.Node) error {
	return errors.Join(d.Supervisor.Kill(node.Name), replaceDirectory(d.getCopyDirectory(node), d.Supervisor.GetDataDirectory(node.Name)), d.Supervisor.Start(node.Name))
}

func (d *domain) restoreDiskCopy(ctx context.Context, node *cluster.Node) (func() error, error) {
	return killNode(func(_ *domain, directory string) error { return replaceDirectory(directory, d.getCopyDirectory(node)) })(d, ctx, node)
}

func replaceDirectory(destination, source string) error {
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(source, 0o700)); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// corruptDisk flips a bit in, truncates or removes one file of the node's state.
func (d *domain) corruptDisk(directory string) error {
	var paths []string
	err := filepath.WalkDir(filepath.Join(directory, "state"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(paths) == 0 {
		return nil // The node was wiped and has written nothing yet.
	}
	if err != nil {
		return fmt.Errorf("list %s: %w", directory, err)
	}
	path := paths[d.random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// A log file may be preallocated, and its zeros hold no data.
	usedLength := len(content)
	for usedLength > 0 && content[usedLength-1] == 0 {
		usedLength--
	}
	switch choice := d.random.IntN(4); {
	case choice == 0 || usedLength == 0:
		return os.Remove(path)
	case choice == 1:
		return os.Truncate(path, int64(d.random.IntN(usedLength)))
	default:
		content[d.random.IntN(usedLength)] ^= 1 << d.random.IntN(8)
		return os.WriteFile(path, content, 0o600)
	}
}
