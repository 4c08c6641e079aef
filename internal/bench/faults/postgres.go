package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/cluster"
)

// The data of a replica with the postgres engine is in its schemas, so the disk actions apply to those too. In these
// statements, %[1]s is one of its tables, %[2]s that table's schema, and %[3]s the name of the table's copy.
const (
	copyTableSQL    = "DROP TABLE IF EXISTS %[3]s; CREATE TABLE %[3]s AS TABLE %[1]s"
	restoreTableSQL = "TRUNCATE %[1]s; INSERT INTO %[1]s TABLE %[3]s"
	eraseSchemaSQL  = "DROP SCHEMA IF EXISTS %[2]s CASCADE"
)

func isInPostgres(config *cluster.Config, spec *cluster.Node) bool {
	return spec.Role == cluster.RoleStore && config.GetStore(spec.Store).Engine == cluster.EnginePostgres
}

// executeForEachTable executes statementFormat for each table of the nodes that have the postgres engine. All
// statements of a node see one snapshot.
func (e *execution) executeForEachTable(ctx context.Context, nodes []*cluster.Node, statementFormat string) error {
	return forEachNode(nodes, func(spec *cluster.Node) (err error) {
		if !isInPostgres(e.Config, spec) {
			return nil
		}
		connection, err := pgx.Connect(ctx, e.Config.GetStore(spec.Store).GetPostgresURL(spec))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, connection.Close(ctx)) }()
		rows, _ := connection.Query(ctx, "SELECT ARRAY[schemaname::text, tablename] FROM pg_tables WHERE schemaname ~ $1",
			"^genpin_"+regexp.QuoteMeta(spec.Name)+`(_shard_\d+)?$`)
		tables, err := pgx.CollectRows(rows, pgx.RowTo[[]string])
		if err != nil {
			return err
		}
		if len(tables) == 0 {
			return fmt.Errorf("node %s has no table in PostgreSQL", spec.Name)
		}
		statements := []string{"BEGIN ISOLATION LEVEL REPEATABLE READ"}
		for _, table := range tables {
			tableCopy := pgx.Identifier{"copy_of_" + strings.Join(table, "_")}
			statements = append(statements, fmt.Sprintf(statementFormat, pgx.Identifier(table).Sanitize(), pgx.Identifier(table[:1]).Sanitize(), tableCopy.Sanitize()))
		}
		for _, statement := range append(statements, "COMMIT") {
			if _, err := connection.Exec(ctx, statement); err != nil {
				return fmt.Errorf("node %s: %s: %w", spec.Name, statement, err)
			}
		}
		return nil
	})
}
