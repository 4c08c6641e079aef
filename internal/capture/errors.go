package capture

import (
	"errors"
	"io"
	"net"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/client"
)

// ErrTransient marks a failure that a new attempt can overcome.
var ErrTransient = errors.New("temporary failure")

// IsTransient reports whether err is ErrTransient, a failure of the network, or a temporary one of the cluster.
func IsTransient(err error) bool {
	if clusterError, isClusterError := errors.AsType[*client.Error](err); isClusterError {
		return slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted}, clusterError.Code)
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	isClosed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	return isNetworkError || isClosed || errors.Is(err, ErrTransient)
}
