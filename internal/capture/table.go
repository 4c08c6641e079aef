package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// sourceTable is a mapped table with its definition in the catalog.
type sourceTable struct {
	*mapping.Table
	oid            uint32
	isIdentityFull bool
	// isRewritten is true if the table was truncated or rewritten after the transaction's snapshot.
	isRewritten bool
	// columns are those that the slot sends.
	columns []mapping.Column
	// toastableColumns can be stored out of line, and are then left out of an update that does not change them.
	toastableColumns, virtualColumns []string
	// uniqueKeys holds the columns of each unique index that covers all rows and is checked immediately.
	uniqueKeys [][]string
}

var kindByTypeName = map[string]mapping.Kind{
	"bool": mapping.Bool, "int2": mapping.Integer, "int4": mapping.Integer, "int8": mapping.Integer, "oid": mapping.Integer,
	"float4": mapping.Float32, "float8": mapping.Float64, "numeric": mapping.Float64,
	"json": mapping.JSON, "jsonb": mapping.JSON, "vector": mapping.Vector, "halfvec": mapping.Vector,
}

func (t *sourceTable) getQuotedName() string { return quoteIdentifier(t.Schema, t.Name.Value) }

func (s *source) describeTables(ctx context.Context, file *mapping.File) ([]*sourceTable, error) {
	var tables []*sourceTable
	for _, mapped := range file.Tables {
		table, err := s.findTable(ctx, mapped)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(s.describeColumns(ctx, table), s.describeUniqueKeys(ctx, table)); err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return tables, nil
}

// findTable returns a table without its columns and keys.
func (s *source) findTable(ctx context.Context, mapped *mapping.Table) (*sourceTable, error) {
	table := &sourceTable{Table: mapped}
	var isOrdinary bool
	err := s.connection.QueryRow(ctx, `SELECT c.oid, relkind = 'r' AND relpersistence = 'p', relreplident = 'f',
			relfilenode IS DISTINCT FROM pg_relation_filenode(c.oid)
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = $1 AND relname = $2`,
		mapped.Schema, mapped.Name.Value).Scan(&table.oid, &isOrdinary, &table.isIdentityFull, &table.isRewritten)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, mapped.Errorf("the table does not exist; names are case-sensitive, and the key \"schema\" sets the schema")
	case err == nil && !isOrdinary:
		return nil, mapped.Errorf("views and partitioned, unlogged or foreign tables cannot be captured")
	}
	return table, err
}

func (s *source) describeColumns(ctx context.Context, table *sourceTable) error {
	var (
		column      mapping.Column
		typeOID     uint32
		typeOIDs    []uint32
		generation  string
		isToastable bool
	)
	rows, _ := s.connection.Query(ctx, `SELECT attname, atttypid, atttypmod, attgenerated::text, attlen < 0 AND reltoastrelid <> 0,
			relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
				AND indimmediate AND indisvalid AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident))
		FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, table.oid)
	_, err := pgx.ForEachRow(rows, []any{&column.Name, &typeOID, &column.TypeModifier, &generation, &isToastable, &column.IsIdentity}, func() error {
		if generation == "v" {
			table.virtualColumns = append(table.virtualColumns, column.Name)
		} else if generation == "" || s.serverVersion >= generatedColumnsVersion {
			table.columns, typeOIDs = append(table.columns, column), append(typeOIDs, typeOID)
		}
		if isToastable && !column.IsIdentity {
			table.toastableColumns = append(table.toastableColumns, column.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.resolveTypes(ctx, table.columns, typeOIDs)
}

// resolveTypes sets the Type of each column from the type at the same index, looking through domains and arrays.
// A type that has been dropped counts as text.
func (s *source) resolveTypes(ctx context.Context, columns []mapping.Column, typeOIDs []uint32) error {
	var (
		index    int
		typeName string
		isArray  bool
	)
	rows, _ := s.connection.Query(ctx, `WITH RECURSIVE chain (index, type, is_array) AS (
			SELECT ordinality - 1, type, false FROM unnest($1::oid[]) WITH ORDINALITY input (type)
			UNION ALL
			SELECT index, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, is_array OR typtype <> 'd'
			FROM chain JOIN pg_type ON oid = type WHERE typtype = 'd' OR typinput = 'array_in'::regproc)
		SELECT index, CASE typtype WHEN 'b' THEN typname::text ELSE '' END, is_array
		FROM chain JOIN pg_type ON oid = type WHERE typtype <> 'd' AND typinput <> 'array_in'::regproc`, typeOIDs)
	_, err := pgx.ForEachRow(rows, []any{&index, &typeName, &isArray}, func() error {
		columns[index].Type = mapping.Type{Kind: kindByTypeName[typeName], IsArray: isArray}
		return nil
	})
	return err
}

func (s *source) describeUniqueKeys(ctx context.Context, table *sourceTable) (err error) {
	rows, _ := s.connection.Query(ctx, `SELECT ARRAY(SELECT attname::text FROM pg_attribute
			WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1]))
		FROM pg_index WHERE indrelid = $1 AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL`, table.oid)
	table.uniqueKeys, err = pgx.CollectRows(rows, pgx.RowTo[[]string])
	return err
}

// checkBinding verifies that no two rows give the same item, and that the slot will send what the mappings need.
// A table that passes has a replica identity, so publishing it does not make the application's updates fail.
func (t *sourceTable) checkBinding(binding *mapping.Binding) error {
	if t.isIdentityFull && len(t.virtualColumns) > 0 {
		return t.Errorf("column %q is a virtual generated column, so PostgreSQL would refuse updates once the table is published "+
			"with REPLICA IDENTITY FULL; make it STORED", t.virtualColumns[0])
	}
	remedy := fmt.Sprintf("run ALTER TABLE %s REPLICA IDENTITY FULL", t.getQuotedName())
	for _, use := range binding.ListColumnUses() {
		isOutsideID := func(name string) bool { return !slices.Contains(use.IDColumns, name) }
		if !slices.ContainsFunc(t.uniqueKeys, func(key []string) bool { return !slices.ContainsFunc(key, isOutsideID) }) {
			return t.Errorf("%s: the columns %q do not include a primary key or unique constraint that is not deferrable, "+
				"so two rows could give the same item", use.Mapping, use.IDColumns)
		}
		for _, column := range t.columns {
			if !isOutsideID(column.Name) && !column.IsIdentity {
				return t.Errorf("%s: column %q is not in the replica identity, so its previous value would be unknown; %s", use.Mapping, column.Name, remedy)
			}
			if slices.Contains(use.Columns, column.Name) && slices.Contains(t.toastableColumns, column.Name) {
				return t.Errorf("%s: column %q can be stored as a TOAST value, which an update does not send; %s", use.Mapping, column.Name, remedy)
			}
		}
	}
	return nil
}

// checkTables detects what the slot does not report: a table that was dropped, replaced or removed from the publication.
func (s *session) checkTables(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, receiveTimeout)
	defer cancel()
	for _, table := range s.tables {
		current, err := s.source.findTable(ctx, table.Table)
		if err != nil {
			return err
		}
		if current.oid != table.oid {
			return table.Errorf("another table now has this name; load a new cluster")
		}
	}
	return s.source.checkPublication(ctx, s.Mapping.Name, s.tables)
}
