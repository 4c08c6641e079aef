package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
)

// callerRetention exceeds the interval at which a store node that hears no leader calls the other members.
const callerRetention = 400 * time.Millisecond

// callerLog is a grpc.ServiceRegistrar that notes which store nodes call the services registered through it.
type callerLog struct {
	registrar  grpc.ServiceRegistrar
	config     *cluster.Config
	getMembers func() membership.Cluster

	mutex          sync.Mutex
	callTimeByNode map[string]time.Time
}

func newCallerLog(n *node.Node) *callerLog {
	return &callerLog{registrar: n.GRPC, config: n.Config, getMembers: n.GetMembers, callTimeByNode: map[string]time.Time{}}
}

// RegisterService implements grpc.ServiceRegistrar.
func (l *callerLog) RegisterService(service *grpc.ServiceDesc, implementation any) {
	logged := *service
	logged.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		logged.Methods[index].Handler = func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			l.recordCall(ctx)
			return method.Handler(server, ctx, decode, interceptor)
		}
	}
	logged.Streams = slices.Clone(service.Streams)
	for index, method := range service.Streams {
		logged.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			l.recordCall(stream.Context())
			return method.Handler(server, stream)
		}
	}
	l.registrar.RegisterService(&logged, implementation)
}

func (l *callerLog) recordCall(ctx context.Context) {
	name := node.GetCallerName(ctx)
	// A store node that was added later is not in this node's cluster file.
	spec := l.config.FindNode(name)
	isOtherRole := spec != nil && spec.Role != cluster.RoleStore || l.getMembers().FindNode(name).Name != ""
	if name == "" || isOtherRole {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callTimeByNode[name] = time.Now()
}

// removeOldCallers forgets the nodes that have not called within callerRetention.
func (l *callerLog) removeOldCallers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.callTimeByNode, func(_ string, callTime time.Time) bool { return time.Since(callTime) > callerRetention })
}

func (l *callerLog) listRecentCallers() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.callTimeByNode))
}
