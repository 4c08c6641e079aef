package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/security"
)

// Joiner is a node that has no cluster file.
type Joiner struct {
	Network Network
	// Addresses are the gRPC addresses of any nodes of the cluster.
	Addresses []string
	// Spec has the node's own settings.
	Spec     cluster.Node
	Security cluster.Security
}

// FetchClusterFile returns the cluster file of the first node that answers, and its committed views.
func (j *Joiner) FetchClusterFile(ctx context.Context) (*membershippb.GetClusterFileResponse, error) {
	dialer, err := j.newDialer(&cluster.Config{}, membership.Cluster{})
	if err != nil {
		return nil, err
	}
	defer dialer.Close()
	// The node has no layout yet, and so calls as a tool does.
	dialer.callerName = ""
	dialer.encodedLayout = ""
	var errs []error
	for _, address := range j.Addresses {
		service, err := dialer.dialMembership(address)
		if err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(ctx, memberCallTimeout)
		response, err := service.GetClusterFile(callContext, &membershippb.GetClusterFileRequest{})
		cancel()
		if err == nil {
			return response, nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", address, apierror.FromError(err)))
	}
	return nil, errors.Join(errs...)
}

// NewConfig returns the configuration of a fetched cluster file, with this node and its security files.
func (j *Joiner) NewConfig(fetched *membershippb.GetClusterFileResponse) (*cluster.Config, error) {
	config, err := cluster.Parse("the cluster's configuration", fetched.Content)
	if err != nil {
		return nil, err
	}
	if existing := config.FindNode(j.Spec.Name); existing != nil {
		if existing.Role != j.Spec.Role || existing.Store != j.Spec.Store || existing.Set != j.Spec.Set {
			return nil, fmt.Errorf("the name %q belongs to a node of another role, store or outbox set", j.Spec.Name)
		}
	}
	if err := j.checkAddress(config, fetched.Views); err != nil {
		return nil, err
	}
	config.Security = j.Security
	return config.WithNode(j.Spec)
}

// checkAddress refuses the name of an outbox node or coordinator that its peers would call at another address.
func (j *Joiner) checkAddress(config *cluster.Config, views *membershippb.MembershipViews) error {
	initial, err := config.NewMembership()
	if err != nil {
		return err
	}
	registry := newMemberRegistry(initial)
	err = registry.mergeViews(views)
	if member := registry.GetMembers().FindNode(j.Spec.Name); member.ID != 0 && member.Address != j.Spec.Address {
		return fmt.Errorf("the member %q has the address %s, not %s; give this node another name, and run `genpin member replace`",
			member.Name, member.Address, j.Spec.Address)
	}
	return err
}

// RegisterGateway records the node in the cluster, so that clients learn of it, and the coordinators wait for it before
// they rely on every gateway's having a change. It repeats the request until ctx ends, and returns the views after it.
func (j *Joiner) RegisterGateway(ctx context.Context, config *cluster.Config, views *membershippb.MembershipViews,
) (*membershippb.MembershipViews, error) {
	members, err := config.NewMembership()
	if err != nil {
		return nil, err
	}
	dialer, err := j.newDialer(config, members)
	if err != nil {
		return nil, err
	}
	defer dialer.Close()
	if err := dialer.mergeViews(views); err != nil {
		return nil, err
	}
	gateway := membership.Member{Name: j.Spec.Name, Address: j.Spec.Address, Site: j.Spec.Site}
	// A registered gateway restarts also while the coordinators have no leader.
	registered := membership.Cluster{Coordinators: dialer.GetMembers().Coordinators}
	if registered.FindNode(gateway.Name) != gateway {
		err = dialer.ChangeMembers(ctx, 0, membership.Change{Add: gateway, IsGateway: true})
	}
	return dialer.GetMembers().EncodeNewerViews(nil), err
}

func (j *Joiner) newDialer(config *cluster.Config, members membership.Cluster) (_ *Dialer, err error) {
	var credentials *security.Credentials
	if j.Security.TLSDirectory != "" {
		credentials, err = security.LoadNodeCredentials(j.Security.TLSDirectory, j.Spec.Name, (*fault.Injector)(nil).GetWallTime)
	}
	return newDialer(j.Network, config, members, j.Spec.Name, credentials, nil), err
}
