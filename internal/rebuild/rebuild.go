// Package rebuild replaces the nodes of a lost site by those that a cluster file lists for it.
//
// The new nodes copy their data by themselves. A rebuild only changes the records of the cluster, and waits:
//
//  1. It drains the lost hosts, while the coordinator leader still has them in its cluster file.
//  2. It replaces each lost outbox node and coordinator in the membership, and removes the lost gateways.
//  3. It waits until the new members vote and the new hosts serve their shards.
//  4. It adds the new gateways, and waits until they are healthy. Clients that learned of them earlier would pay a round
//     trip to another site for each step of a read, instead of one for the whole read.
//  5. It repeats step 1, which the leader refuses at first for the last replica of a shard.
//
// It keeps no state, and each step is idempotent, so repeating it resumes it. It removes no node that answers.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/node"
)

const (
	// A node that does not answer within probeTimeout counts as lost.
	probeTimeout     = 2 * time.Second
	callTimeout      = 5 * time.Second
	pollInterval     = 250 * time.Millisecond
	progressInterval = 5 * time.Second
)

// Options describes one rebuild.
type Options struct {
	// Config lists the new nodes of Site in place of the lost ones, and at least one running node of another site.
	Config  *cluster.Config
	Site    string
	Network node.Network
	Logger  *slog.Logger
}

type rebuild struct {
	Options
	// running is the cluster file of a node at another site. dialer has its layout, and follows the members.
	running *cluster.Config
	dialer  *node.Dialer
	// fileDialer has the layout of Config, as the new nodes do.
	fileDialer *node.Dialer
}

// RebuildSite returns the status of the cluster once options.Site is complete. Only the end of ctx ends its wait.
func RebuildSite(ctx context.Context, options Options) (status *genpinv1.ClusterStatus, err error) {
	if sites := options.Config.ListSites(); !slices.Contains(sites, options.Site) {
		return nil, fmt.Errorf("site is %q: expected one of the cluster file's, %q", options.Site, sites)
	}
	r := &rebuild{Options: options}
	if r.fileDialer, err = node.NewDialerOn(r.Network, r.Config); err != nil {
		return nil, err
	}
	defer r.fileDialer.Close()
	if r.running, err = r.fetchRunningConfig(ctx); err != nil {
		return nil, err
	}
	if r.dialer, err = node.NewDialerOn(r.Network, r.running); err != nil {
		return nil, err
	}
	defer r.dialer.Close()
	if err := r.dialer.RefreshMembers(ctx, cluster.ListAddresses(r.listOtherNodes())...); err != nil {
		return nil, err
	}
	changes, err := r.planMembers(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.drainLostHosts(ctx); err != nil {
		r.Logger.Warn("a lost host is drained once the new ones serve", "error", err)
	}
	firstChanges, lastChanges := deferGateways(changes, r.Site, r.dialer.GetMembers())
	if err := r.applyChanges(ctx, firstChanges); err != nil {
		return nil, err
	}
	nodes := r.Config.ListSiteNodes(r.Site)
	isGateway := func(spec *cluster.Node) bool { return spec.Role == cluster.RoleGateway }
	if _, err = r.waitForNodes(ctx, slices.DeleteFunc(slices.Clone(nodes), isGateway)); err != nil {
		return nil, err
	}
	if err := r.applyChanges(ctx, lastChanges); err != nil {
		return nil, err
	}
	if status, err = r.waitForNodes(ctx, nodes); err != nil {
		return nil, err
	}
	return status, r.drainLostHosts(ctx)
}

func (r *rebuild) applyChanges(ctx context.Context, changes []memberChange) error {
	for _, change := range changes {
		r.Logger.Info("changing the members", "add", change.Add.Name, "remove", change.Remove)
		if err := r.dialer.ChangeMembers(ctx, change.viewIndex, change.Change); err != nil {
			return err
		}
	}
	return nil
}

// listOtherNodes returns the outbox nodes, coordinators and gateways that Config has at the other sites.
func (r *rebuild) listOtherNodes() []*cluster.Node {
	return slices.DeleteFunc(r.Config.ListNodes(), func(spec *cluster.Node) bool {
		return spec.Site == r.Site || spec.Role == cluster.RoleStore
	})
}

// callFirst tries call on the named nodes in turn, until one gives a definite answer.
func callFirst[Response any](ctx context.Context, dialer *node.Dialer, names []string,
	call func(context.Context, *grpc.ClientConn) (Response, error),
) (response Response, err error) {
	err = errors.New("the cluster has no node to ask at another site")
	for _, name := range names {
		connection, dialErr := dialer.Dial(name)
		if dialErr != nil {
			return response, dialErr
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err = call(callContext, connection)
		cancel()
		if err == nil {
			return response, nil
		}
		code := apierror.FromError(err).Code
		if err = fmt.Errorf("node %s: %w", name, apierror.FromError(err)); code != codes.Unavailable && code != codes.DeadlineExceeded {
			break
		}
	}
	return response, err
}

// fetchRunningConfig is needed because a group that has never changed has its members only in the nodes' cluster files.
func (r *rebuild) fetchRunningConfig(ctx context.Context) (*cluster.Config, error) {
	response, err := callFirst(ctx, r.fileDialer, listNames(r.listOtherNodes()),
		func(ctx context.Context, connection *grpc.ClientConn) (*membershippb.GetClusterFileResponse, error) {
			return membershippb.NewMembershipServiceClient(connection).GetClusterFile(ctx, &membershippb.GetClusterFileRequest{})
		})
	if err != nil {
		return nil, fmt.Errorf("no node of another site has sent its configuration: %w", err)
	}
	// The locations in that file are those of the other node's machine.
	var keys map[string]any
	if err := yaml.Unmarshal(response.Content, &keys); err != nil || keys == nil {
		return nil, fmt.Errorf("the cluster's configuration is no YAML mapping: %w", err)
	}
	keys["backup_url"] = r.Config.BackupURL
	keys["security"] = r.Config.Security
	content, err := yaml.Marshal(keys)
	if err != nil {
		return nil, err
	}
	return cluster.Parse("the cluster's configuration", content)
}

// checkHealth returns an error if the node does not answer.
func checkHealth(ctx context.Context, dialer *node.Dialer, name, address string) (isServing bool, err error) {
	connection, err := dialer.DialNode(name, address)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING, err
}

// findLostNodes probes those of nodes that are at Site and that Config lacks, and returns the names that do not answer.
func (r *rebuild) findLostNodes(ctx context.Context, nodes []membership.Member) (map[string]bool, error) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	isLost := map[string]bool{}
	for _, known := range nodes {
		if known.Site != r.Site || r.Config.FindNode(known.Name) != nil {
			continue
		}
		probes.Go(func() {
			if _, err := checkHealth(ctx, r.dialer, known.Name, known.Address); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				isLost[known.Name] = true
			}
		})
	}
	probes.Wait()
	return isLost, ctx.Err()
}

func (r *rebuild) planMembers(ctx context.Context) ([]memberChange, error) {
	members := r.dialer.GetMembers()
	isLost, err := r.findLostNodes(ctx, members.ListNodes())
	if err != nil {
		return nil, err
	}
	return planChanges(r.Config, r.Site, members, func(name string) bool { return isLost[name] })
}

func (r *rebuild) getStatus(ctx context.Context) (*genpinv1.ClusterStatus, error) {
	return callAdmin(ctx, r, genpinv1.AdminServiceClient.GetStatus, &genpinv1.GetStatusRequest{OmitSourceCheckpoints: true})
}

// callAdmin calls a gateway, preferably one of another site.
func callAdmin[Request, Response any](ctx context.Context, r *rebuild,
	method func(genpinv1.AdminServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	var remoteNames, localNames []string
	for _, gateway := range r.dialer.GetMembers().ListGateways() {
		if gateway.Site == r.Site {
			localNames = append(localNames, gateway.Name)
		} else {
			remoteNames = append(remoteNames, gateway.Name)
		}
	}
	return callFirst(ctx, r.dialer, append(remoteNames, localNames...),
		func(ctx context.Context, connection *grpc.ClientConn) (Response, error) {
			return method(genpinv1.NewAdminServiceClient(connection), ctx, request)
		})
}

// drainLostHosts takes their shards from the lost hosts that the running cluster file or status names.
func (r *rebuild) drainLostHosts(ctx context.Context) error {
	status, err := r.getStatus(ctx)
	if err != nil {
		return err
	}
	hostsByName := map[string]membership.Member{}
	for _, spec := range r.running.ListNodes() {
		if spec.Role == cluster.RoleStore {
			hostsByName[spec.Name] = newMember(spec)
		}
	}
	for _, replica := range status.FindLeader().GetReplicas() {
		// A host that has not reported to this leader is listed by name only.
		if identity := replica.Report.GetIdentity(); identity.GetAddress() != "" {
			hostsByName[identity.Node] = membership.Member{Name: identity.Node, Address: identity.Address, Site: identity.Site}
		}
	}
	isLost, err := r.findLostNodes(ctx, slices.Collect(maps.Values(hostsByName)))
	if err != nil {
		return err
	}
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(isLost)) {
		request := &genpinv1.MoveShardsRequest{From: []string{name}, WithoutReplacement: true}
		response, err := callAdmin(ctx, r, genpinv1.AdminServiceClient.MoveShards, request)
		if err != nil && !isUnknownHost(err) {
			errs = append(errs, fmt.Errorf("drain the lost host %s: %w", name, err))
		} else if len(response.GetChanges()) > 0 {
			r.Logger.Info("drained a lost host", "host", name)
		}
	}
	return errors.Join(errs...)
}

// isUnknownHost reports whether a drain failed because the leader has never heard of the host. Every other refusal
// names a field.
func isUnknownHost(err error) bool {
	failure := apierror.FromError(err)
	return failure.Reason == apierror.InvalidArgument && failure.Metadata[apierror.KeyField] == ""
}
