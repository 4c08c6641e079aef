package direct

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// InterceptCall is a grpc.UnaryClientInterceptor. A call of a direct method gets a stream of its own, which costs both ends far
// less than an HTTP/2 connection does. No call option applies to it.
func (c *Client) InterceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if c.IsDirect(method) {
		if err := c.invokeDirectly(ctx, method, request.(proto.Message), response.(proto.Message)); !errors.Is(err, errUnsupported) {
			return err
		}
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func (c *Client) invokeDirectly(ctx context.Context, method string, request, response proto.Message) error {
	// A call whose request is nil would be a ping.
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{}, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := c.openStream(ctx, method, streamOptions{})
	if err != nil {
		return err
	}
	_ = call.SendMsg(&genpinv1.CallBatch{Calls: []*genpinv1.Call{{Request: encoded}}}) // a failure also ends RecvMsg, with the cause
	var batch genpinv1.CallResultBatch
	switch err := call.RecvMsg(&batch); {
	case err != nil:
		return err
	case len(batch.Results) != 1:
		return status.Errorf(codes.Internal, "received %d results of %s, expected 1", len(batch.Results), method)
	case batch.Results[0].Error != nil:
		return apierror.FromProto(batch.Results[0].Error)
	}
	return proto.Unmarshal(batch.Results[0].Response, response)
}
