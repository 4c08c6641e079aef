package postgres

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const selectSchemas = `
	SELECT nspname FROM pg_namespace JOIN pg_class ON relnamespace = pg_namespace.oid WHERE relname = 'state' AND nspname = ANY ($1)`

// FindShards returns the shard in the schema of each of replicaNames that has data.
func (d *Database) FindShards(ctx context.Context, replicaNames []string) (map[string]*genpinv1.ShardIdentity, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout+readTimeout)
	defer cancel()
	namesBySchema := map[string]string{}
	for _, name := range replicaNames {
		namesBySchema[getSchemaName(name)] = name
	}
	// CollectRows returns the error of Query.
	rows, _ := d.readers.Query(ctx, selectSchemas, slices.Collect(maps.Keys(namesBySchema)))
	schemaNames, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, err
	}
	shards := map[string]*genpinv1.ShardIdentity{}
	for _, schemaName := range schemaNames {
		name := namesBySchema[schemaName]
		shard, err := d.NewBackend(name, nil).readStoredShard(ctx)
		if err != nil {
			return nil, err
		}
		if shard != nil {
			shards[name] = shard
		}
	}
	return shards, nil
}

// readStoredShard returns nil if the schema has no generation.
func (b *Backend) readStoredShard(ctx context.Context) (*genpinv1.ShardIdentity, error) {
	connection, err := b.acquireConnection(ctx, b.database.readers)
	if err != nil {
		return nil, err
	}
	defer connection.Release()
	var encoded []byte
	err = connection.QueryRow(ctx, b.qualify(`SELECT shard FROM {schema}.state WHERE generation > 0`)).Scan(&encoded)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	shard := &genpinv1.ShardIdentity{}
	return shard, shard.UnmarshalVT(encoded)
}
