package injector

import (
	"context"
	"fmt"

	"github.com/bilmora/genpin/internal/fault/faultpb"
)

// CallFaultService makes one attempt to send request to a node.
func (i *Injector) CallFaultService(ctx context.Context, name string, request *faultpb.SetFaultsRequest,
) (*faultpb.SetFaultsResponse, error) {
	connection, err := i.options.Dialer.Dial(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := faultpb.NewFaultServiceClient(connection).SetFaults(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", name, err)
	}
	return response, nil
}

// SetFaults retries, because the node may still be starting. It skips a node that is down.
func (i *Injector) SetFaults(ctx context.Context, name string, request *faultpb.SetFaultsRequest) error {
	if !i.options.Config.FaultInjection {
		return fmt.Errorf("cluster %s has fault_injection: false", i.options.Config.ClusterID)
	}
	return i.repeatUntilSuccess(ctx, func() (err error) {
		if !i.HasExited(name) {
			_, err = i.CallFaultService(ctx, name, request)
		}
		return err
	})
}

// ClearFaults lifts everything that SetFaults has set.
func (i *Injector) ClearFaults(ctx context.Context, name string) error {
	return i.SetFaults(ctx, name, &faultpb.SetFaultsRequest{ClearAll: true})
}

// NewPartitionRequest replaces a node's partition: it hears nothing from senders, and receivers hear nothing from it.
func NewPartitionRequest(senders, receivers []string) *faultpb.SetFaultsRequest {
	partition := &faultpb.NetworkPartition{BlockedSenders: senders, BlockedReceivers: receivers}
	return &faultpb.SetFaultsRequest{Partition: partition}
}

// NewFailpointRequest arms a failpoint, or disarms it if action is unspecified.
func NewFailpointRequest(name string, action faultpb.FailpointAction) *faultpb.SetFaultsRequest {
	return &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: name, Action: action}}}
}
