package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture"
)

// publication is the definition of a publication. oid is 0 if it does not exist.
type publication struct {
	name       string
	oid        uint32
	rowVersion string

	hasAllTables        bool
	hasAllOperations    bool
	hasGeneratedColumns bool
	isViaPartitionRoot  bool
}

func (s *source) describePublication(ctx context.Context, name string) (*publication, error) {
	p := &publication{name: name}
	// The column pubgencols exists from version 18.
	err := s.connection.QueryRow(ctx, `SELECT oid, xmin::text, puballtables, pubinsert AND pubupdate AND pubdelete AND pubtruncate,
			to_jsonb(p) ->> 'pubgencols' IS NOT DISTINCT FROM 's', pubviaroot
		FROM pg_publication p WHERE pubname = $1`, name).
		Scan(&p.oid, &p.rowVersion, &p.hasAllTables, &p.hasAllOperations, &p.hasGeneratedColumns, &p.isViaPartitionRoot)
	if errors.Is(err, pgx.ErrNoRows) {
		// These are the settings with which publishTables creates it.
		return &publication{name: name, hasAllOperations: true, hasGeneratedColumns: s.serverVersion >= generatedColumnsVersion}, nil
	}
	return p, err
}

// hasTable reports whether the table, and so each of its partitions, is published.
func (p *publication) hasTable(table *sourceTable) bool {
	return p.hasAllTables || table.root.publicationEntry != 0 || table.root.schemaPublicationEntry != 0
}

// checkTable verifies that the publication, once it has the table, sends all that the mapping needs, and does not make
// the application's updates fail.
func (p *publication) checkTable(table *sourceTable) error {
	newError := func(problem, setting string) error {
		return table.Errorf("publication %q does not %s; run ALTER PUBLICATION %s SET (%s)", p.name, problem, quoteIdentifier(p.name), setting)
	}
	if !p.hasAllOperations {
		return newError("publish every operation", "publish = 'insert, update, delete, truncate'")
	}
	// PostgreSQL ignores the filters of partitions under publish_via_partition_root.
	if table.root.hasPublicationFilter {
		return table.Errorf("publication %q does not have all rows and columns of %s; remove its row filter or column list",
			p.name, table.root.quotedName)
	}
	if p.isViaPartitionRoot && table.root.isPartition {
		return newError("publish partitions under their own names", "publish_via_partition_root = false")
	}
	for _, attribute := range table.attributes {
		isNeeded := attribute.isUsed || table.serverVersion >= generatedColumnsVersion && table.isInAnyIdentity(attribute.name)
		if attribute.generation == storedGeneration && isNeeded && !p.hasGeneratedColumns {
			return newError(fmt.Sprintf("publish the generated column %q", attribute.name), "publish_generated_columns = stored")
		}
	}
	return nil
}

// publishTables creates the publication with the tables, or adds them. It fires event triggers, so s must not be used
// afterwards.
func (s *source) publishTables(ctx context.Context, p *publication, tables []*sourceTable) error {
	var names []string
	for _, table := range tables {
		names = append(names, "ONLY "+table.root.quotedName)
	}
	statement := fmt.Sprintf("ALTER PUBLICATION %s ADD TABLE %s", quoteIdentifier(p.name), strings.Join(names, ", "))
	if p.oid == 0 {
		statement = fmt.Sprintf("CREATE PUBLICATION %s FOR TABLE %s", quoteIdentifier(p.name), strings.Join(names, ", "))
		options := fmt.Sprintf("publish_via_partition_root = %t", p.isViaPartitionRoot)
		if p.hasGeneratedColumns {
			options += ", publish_generated_columns = stored"
		}
		statement += " WITH (" + options + ")"
	}
	return s.changePublication(ctx, statement)
}

// enableRootOption sets publish_via_partition_root. It fires event triggers, so s must not be used afterwards.
func (s *source) enableRootOption(ctx context.Context, p *publication) error {
	statement := fmt.Sprintf("ALTER PUBLICATION %s SET (publish_via_partition_root = true)", quoteIdentifier(p.name))
	return s.changePublication(ctx, statement)
}

func (s *source) changePublication(ctx context.Context, statement string) error {
	_, err := s.connection.Exec(ctx, statement)
	if isFunctionError(err) {
		err = s.executeWithTrustedSchemas(ctx, statement)
	}
	if isFunctionError(err) {
		return fmt.Errorf("an event trigger failed, with a search_path that omits the schemas in which less privileged users can create objects; "+
			"run %s yourself, or ALTER FUNCTION with SET search_path on the trigger's function: %w", statement, err)
	}
	// The code is that of a unique violation if the other transaction had not committed when statement began.
	if hasCodePrefix(err, duplicateObjectCodes) || hasCodePrefix(err, uniqueViolationCodes) {
		return fmt.Errorf("%w: another connection has changed the publication before %s: %s", capture.ErrTransient, statement, err.Error())
	}
	if hasCodePrefix(err, insufficientPrivilegeCodes) {
		return fmt.Errorf("run %s, which capture's user may not: %w", statement, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", statement, err)
	}
	return nil
}

// executeWithTrustedSchemas runs statement with those schemas of the default search_path in which only members of
// capture's role, which include the superusers, can create objects.
func (s *source) executeWithTrustedSchemas(ctx context.Context, statement string) error {
	return pgx.BeginFunc(ctx, s.connection, func(transaction pgx.Tx) error {
		results, err := s.connection.PgConn().Exec(ctx, "SET LOCAL search_path TO DEFAULT; SELECT pg_catalog.current_schemas(false); "+
			"SET LOCAL search_path = "+sessionSettings["search_path"]).ReadAll()
		if err != nil {
			return err
		}
		_, err = transaction.Exec(ctx, `SELECT set_config('search_path', concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY ordinality), 'pg_temp'), true)
			FROM unnest($1::text::name[]) WITH ORDINALITY path (nspname) JOIN pg_namespace n USING (nspname)
			WHERE NOT EXISTS (SELECT FROM pg_roles r WHERE rolname <> 'pg_database_owner' AND NOT pg_has_role(r.oid, session_user, 'MEMBER')
				AND (has_schema_privilege(r.oid, n.oid, 'CREATE') OR pg_has_role(r.oid, nspowner, 'MEMBER')))`, string(results[1].Rows[0][0]))
		if err == nil {
			_, err = transaction.Exec(ctx, statement)
		}
		return err
	})
}
