// Package store runs a store host on the engine that the cluster file names, or on the backends of an adapter.
package store

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/storekit"
)

// Run runs a host on the engine that the cluster file names, until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	settings := n.Config.GetStore(n.Spec.Store)
	if settings.Engine != cluster.EnginePostgres {
		return runBuiltin(ctx, n, settings.Engine)
	}
	record, err := loadAdapterRecord(n)
	if err != nil {
		return err
	}
	database, err := postgres.Open(settings.GetPostgresURL(n.Spec))
	if err != nil {
		return err
	}
	defer database.Close()
	newBackend := func(shard *genpinv1.ShardIdentity) (storekit.Backend, error) {
		return database.NewBackend(getPostgresName(record, cluster.GetShardID(shard)), shard), nil
	}
	return host.Run(ctx, n, postgresStorage{adapterStorage{newBackend, record}, database})
}

// RunAdapter runs a host until ctx ends. It calls newBackend for each shard that the host gets, and closes the results.
func RunAdapter(ctx context.Context, n *node.Node, newBackend func(*genpinv1.ShardIdentity) (storekit.Backend, error)) error {
	record, err := loadAdapterRecord(n)
	if err != nil {
		return err
	}
	return host.Run(ctx, n, &externalStorage{adapterStorage: adapterStorage{newBackend, record}})
}
