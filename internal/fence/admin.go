package fence

import (
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
)

// The client uses these functions for its retries, and a gateway for its own, if the caller has set no condition.

// callWithCondition is Call for a request with a ChangeCondition.
func callWithCondition[Response any](
	ctx context.Context, readVersion func() (uint64, error), send func(*genpinv1.ChangeCondition) (Response, error),
) (Response, error) {
	requestID := rand.Uint64()
	return Call(ctx, readVersion, func(version uint64) (Response, error) {
		return send(&genpinv1.ChangeCondition{ExpectedVersion: version, RequestId: requestID})
	})
}

// MoveShards passes request with a condition to send.
func MoveShards(
	ctx context.Context, request *genpinv1.MoveShardsRequest, send func(*genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error),
) (*genpinv1.MoveShardsResponse, error) {
	if request == nil || request.DryRun || request.Condition != nil {
		return send(request)
	}
	readVersion := func() (uint64, error) {
		dryRun := proto.CloneOf(request)
		dryRun.DryRun = true
		response, err := send(dryRun)
		return response.GetPlacementVersion(), err
	}
	return callWithCondition(ctx, readVersion, func(condition *genpinv1.ChangeCondition) (*genpinv1.MoveShardsResponse, error) {
		conditional := proto.CloneOf(request)
		conditional.Condition = condition
		return send(conditional)
	})
}

// ChangeSnapshots passes a condition on the result of listSnapshots to send.
func ChangeSnapshots[Response any](
	ctx context.Context, listSnapshots func(context.Context) (*genpinv1.NamedSnapshotList, error),
	send func(*genpinv1.ChangeCondition) (Response, error),
) (Response, error) {
	return callWithCondition(ctx, func() (uint64, error) {
		list, err := listSnapshots(ctx)
		return list.GetVersion(), err
	}, send)
}

// ExtendSchema passes addition to send, with a base_generation if it has a recall. No other part of a schema can be replaced.
func ExtendSchema(addition *genpinv1.Schema, send func(*genpinv1.Schema) (*genpinv1.Schema, error)) (*genpinv1.Schema, error) {
	hasRecall := slices.ContainsFunc(schema.ListVectors(addition), func(vector *schema.Vector) bool { return vector.GetRecall() != 0 })
	if !hasRecall || addition.BaseGeneration != nil {
		return send(addition)
	}
	current, err := send(&genpinv1.Schema{})
	if err != nil {
		return nil, err
	}
	addition = proto.CloneOf(addition)
	addition.BaseGeneration = new(schema.GetGeneration(current))
	return send(addition)
}
