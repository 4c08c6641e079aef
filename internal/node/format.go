package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/metadata"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/format"
)

// formatHeader is the highest format version that the caller supports. Release 1f8b8a7 sends none.
const formatHeader = "genpin-format-version"

// formatGuard implements FormatService, and excludes the nodes that would misread the cluster's data.
//
// Invariant: once RaiseFormatVersion(V) has returned, the node has no call of a node that supports less than V.
type formatGuard struct {
	genpinv1.UnimplementedFormatServiceServer

	// clusterVersion is the highest format version that this process has seen in the cluster's data.
	// It is written under mutex.
	clusterVersion atomic.Uint32
	mutex          sync.Mutex
	outdatedCalls  map[*outdatedCall]struct{}
}

// outdatedCall is an open call of a node that supports less than format.Current.
type outdatedCall struct {
	ctx              context.Context
	callerName       string
	supportedVersion uint32
}

// GetFormatSupport implements FormatService.
func (g *formatGuard) GetFormatSupport(
	context.Context, *genpinv1.GetFormatSupportRequest,
) (*genpinv1.FormatSupport, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	names := map[string]bool{}
	for call := range g.outdatedCalls {
		names[call.callerName] = true
	}
	return &genpinv1.FormatSupport{FormatVersion: format.Current, OutdatedCallers: slices.Sorted(maps.Keys(names))}, nil
}

// admitCall refuses a node that does not support the cluster's format version, and records an open call of one that a
// raise would exclude. Clients and tools name no caller. A store adapter need not either, but it subscribes.
func (g *formatGuard) admitCall(ctx context.Context, method string, headers metadata.MD) error {
	callerName := getHeader(headers, callerHeader)
	isNode := callerName != "" || strings.HasPrefix(method, "/genpin.v1.SubscriptionService/")
	if !isNode {
		return nil
	}
	if callerName != "" && getHeader(headers, layoutHeader) == "" {
		return apierror.New(apierror.IdentityMismatch, "node %.63q runs a release before 1f8b8a7, which cannot be in one "+
			"cluster with this release; upgrade every node to 1f8b8a7 first, or stop all nodes and upgrade them at once",
			callerName)
	}
	declaredVersion, _ := strconv.ParseUint(getHeader(headers, formatHeader), 10, 31) // A malformed header counts as none.
	call := &outdatedCall{
		ctx:              ctx,
		callerName:       cmp.Or(callerName, "unnamed store adapter"),
		supportedVersion: format.Normalize(uint32(declaredVersion)),
	}
	if call.supportedVersion >= format.Current {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if clusterVersion := g.clusterVersion.Load(); call.supportedVersion < clusterVersion {
		return apierror.New(apierror.IdentityMismatch,
			"node %.63q supports format version %d, but the cluster has format version %d; upgrade that node",
			call.callerName, call.supportedVersion, clusterVersion)
	}
	if g.outdatedCalls == nil {
		g.outdatedCalls = map[*outdatedCall]struct{}{}
	}
	g.outdatedCalls[call] = struct{}{}
	context.AfterFunc(ctx, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		delete(g.outdatedCalls, call)
	})
	return nil
}

// GetFormatVersion returns the highest argument of RaiseFormatVersion so far, or 0.
func (n *Node) GetFormatVersion() uint32 { return n.formatGuard.clusterVersion.Load() }

// RaiseFormatVersion disconnects the nodes that do not support version, and refuses them from now on.
// A role calls it before it serves data of that version. A version that is not higher than before costs one atomic load.
func (n *Node) RaiseFormatVersion(version uint32) {
	g := &n.formatGuard
	if version <= g.clusterVersion.Load() {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for call := range g.outdatedCalls {
		if call.supportedVersion < version {
			n.Logger.Warn("disconnecting a node that does not support the cluster's format version",
				"caller", call.callerName, "format_version", version)
			direct.GetConnection(call.ctx).Close()
		}
	}
	g.clusterVersion.Store(max(version, g.clusterVersion.Load()))
}
