package schedule

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/injector"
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
	cluster.RoleStore:       {"store.committed", "store.checkpoint_unsynced", "store.checkpoint_renamed", "store.read_admitted", "store.restore_chunk", "store.backup_upload"},
	cluster.RoleOutbox:      {"outbox.before_cut", "outbox.before_acknowledgement", "outbox.before_chunk_acknowledgement", "outbox.before_segment_removal"},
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
	{name: "missing mount", roles: rolesWithDisk, isDiskLost: true, inject: (*domain).unmountDisk},
	{name: "corrupt disk", roles: rolesWithDisk, isDiskLost: true, inject: killNode((*domain).corruptDisk)},
	{name: "full disk", roles: rolesWithDisk, inject: (*domain).fillDisk},
	{name: "nearly full disk", roles: rolesWithDisk, inject: setConstantFaults(&faultpb.SetFaultsRequest{DiskNearlyFull: proto.Bool(true)})},
	{name: "slow network", inject: setConstantFaults(&faultpb.SetFaultsRequest{SendDelay: durationpb.New(100 * time.Millisecond)})},
	{name: "silent client connections", roles: []cluster.Role{cluster.RoleGateway, cluster.RoleOutbox}, inject: setConstantFaults(&faultpb.SetFaultsRequest{SilenceClientConnections: true})},
	{name: "stalled fsync", roles: rolesWithDisk, inject: setConstantFaults(&faultpb.SetFaultsRequest{SyncStalled: proto.Bool(true)})},
	{name: "stalled fsync and power loss", roles: rolesWithDisk, inject: (*domain).loseUnsyncedWrites},
	{name: "slow apply", roles: []cluster.Role{cluster.RoleStore}, inject: setConstantFaults(&faultpb.SetFaultsRequest{ApplyRate: proto.Float64(50)})},
	{name: "failpoint", roles: rolesWithDisk, inject: (*domain).armFailpoint},
}

// PlatformFault is a kind of fault that only one supervisor.Platform has. It must keep every durable write.
type PlatformFault struct {
	Name string
	// Inject impairs node, through faults if that ends its process.
	Inject func(faults *injector.Injector, node *cluster.Node, random *rand.Rand) (lift func() error, err error)
}

func convertPlatformFaults(faults []PlatformFault) (kinds []faultKind) {
	for _, fault := range faults {
		inject := func(d *domain, _ context.Context, node *cluster.Node) (func() error, error) {
			return fault.Inject(d.Injector, node, d.random)
		}
		kinds = append(kinds, faultKind{name: fault.Name, inject: inject})
	}
	return kinds
}

func (d *domain) setFaults(ctx context.Context, node *cluster.Node, request *faultpb.SetFaultsRequest) (func() error, error) {
	return func() error { return d.Injector.ClearFaults(ctx, node.Name) }, d.Injector.SetFaults(ctx, node.Name, request)
}

func setConstantFaults(request *faultpb.SetFaultsRequest) injectFunction {
	return func(d *domain, ctx context.Context, node *cluster.Node) (func() error, error) {
		return d.setFaults(ctx, node, request)
	}
}

// killNode kills a node and passes its name to changeDisk.
func killNode(changeDisk func(d *domain, name string) error) injectFunction {
	return func(d *domain, _ context.Context, node *cluster.Node) (func() error, error) {
		if err := d.Injector.Kill(node.Name); err != nil {
			return nil, err
		}
		return func() error { return d.Injector.Start(node.Name) }, changeDisk(d, node.Name)
	}
}

func (d *domain) stopNode(_ context.Context, node *cluster.Node) (func() error, error) {
	return func() error { return d.Injector.Start(node.Name) }, d.Injector.Stop(node.Name)
}

func (d *domain) pauseNode(ctx context.Context, node *cluster.Node) (func() error, error) {
	return func() error { return d.Injector.Resume(node.Name) }, d.Injector.Pause(ctx, node.Name)
}

// partitionNode blocks the traffic from and to each other node with the given probabilities.
func partitionNode(inboundProbability, outboundProbability float64) injectFunction {
	return func(d *domain, ctx context.Context, node *cluster.Node) (func() error, error) {
		partition := &faultpb.NetworkPartition{}
		for _, other := range d.Config.ListNodes() {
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
	request := injector.NewPartitionRequest(others, others)
	gateway := d.Config.Gateways[d.random.IntN(len(d.Config.Gateways))]
	liftGatewayFaults, gatewayError := d.setFaults(ctx, gateway, request)
	lift, err := d.setFaults(ctx, node, request)
	if err := errors.Join(gatewayError, err, d.Injector.Pause(ctx, node.Name)); err != nil {
		return nil, err
	}
	_ = wait.Sleep(ctx, failoverDuration)
	err = d.Injector.Resume(node.Name)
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
	name := names[d.random.IntN(len(names))]
	if d.random.IntN(2) == 0 {
		return d.setFaults(ctx, node, injector.NewFailpointRequest(name, faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE))
	}
	return d.setFatalFaults(ctx, node, injector.NewFailpointRequest(name, faultpb.FailpointAction_FAILPOINT_ACTION_CRASH))
}

// setFatalFaults sets faults that may end the process. Lifting them restarts it in any case.
func (d *domain) setFatalFaults(ctx context.Context, node *cluster.Node, request *faultpb.SetFaultsRequest) (func() error, error) {
	d.Injector.SetState(node.Name, injector.MayExit)
	return func() error { return d.Injector.Restart(node.Name) }, d.Injector.SetFaults(ctx, node.Name, request)
}

func (d *domain) loseUnsyncedWrites(ctx context.Context, node *cluster.Node) (func() error, error) {
	request := &faultpb.SetFaultsRequest{SyncStalled: proto.Bool(true)}
	return func() error { return d.Injector.Restart(node.Name) }, d.Injector.SetFaults(ctx, node.Name, request)
}

func (d *domain) eraseDisk(name string) error { return d.Injector.EraseDisk(name) }

// unmountDisk starts a node without its disk. Lifting that restarts it with the disk, which is an old one by then.
func (d *domain) unmountDisk(_ context.Context, node *cluster.Node) (func() error, error) {
	if err := d.Injector.Kill(node.Name); err != nil {
		return nil, err
	}
	putBack, err := d.Injector.SetDiskAside(node.Name)
	lift := func() error { return errors.Join(d.Injector.Kill(node.Name), putBack(), d.Injector.Start(node.Name)) }
	return lift, errors.Join(err, d.Injector.Start(node.Name))
}

// rollBackDisk replaces the data directory with the copy from the node's previous rollback, or with one that it
// takes now, shortly before the node is killed.
func (d *domain) rollBackDisk(ctx context.Context, node *cluster.Node) (func() error, error) {
	if !d.Injector.HasDiskCopy(node.Name) || d.random.IntN(2) == 0 {
		if err := d.copyDisk(ctx, node); err != nil {
			return nil, err
		}
		_ = wait.Sleep(ctx, d.Interval/4+drawDuration(d.random, d.Interval/2))
	}
	return d.restoreDiskCopy(ctx, node)
}

// copyDisk restarts a node, and copies its data directory meanwhile.
func (d *domain) copyDisk(ctx context.Context, node *cluster.Node) error {
	return errors.Join(d.Injector.Kill(node.Name), d.Injector.CopyDisk(ctx, node.Name), d.Injector.Start(node.Name))
}

func (d *domain) restoreDiskCopy(ctx context.Context, node *cluster.Node) (func() error, error) {
	return killNode(func(_ *domain, name string) error { return d.Injector.RestoreDisk(name, "") })(d, ctx, node)
}

// corruptDisk flips a bit in, truncates or removes one file of the node's state.
func (d *domain) corruptDisk(name string) error {
	damages := []injector.Damage{injector.RemoveFile, injector.TruncateFile, injector.FlipBit, injector.FlipBit}
	_, err := d.Injector.DamageFiles(name, "state", 0, damages[d.random.IntN(len(damages))], d.random)
	return err
}
