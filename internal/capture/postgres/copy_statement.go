package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
)

// copyTextUnescaper reverses the escapes that COPY writes in its text format.
var copyTextUnescaper = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")

// untrustedCodeQuery looks for a role that could make the planner run its code for a SELECT of the relation $1, and
// that neither has the privileges of capture's role nor is one of $3. The first column names such an owner of one of
// the relations $2, who could add an expression at any time. The second names an object of such a role in an existing
// expression. An inlined function, such as that of ||, finds casts without a recorded dependency, so any expression may
// use any cast.
const untrustedCodeQuery = `WITH untrusted AS (
		SELECT oid, rolname FROM pg_roles
		WHERE NOT pg_has_role(oid, session_user, 'MEMBER') AND (rolname = ANY ($3::text[])) IS NOT TRUE),
	expression (classid, objid) AS (
		SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = $1
		UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = $1),
	dependency (refclassid, refobjid) AS (
		SELECT refclassid, refobjid FROM expression JOIN pg_depend USING (classid, objid)
		UNION ALL SELECT 'pg_proc'::regclass, castfunc FROM pg_cast
		WHERE EXISTS (SELECT FROM pg_index WHERE indrelid = $1 AND (indexprs IS NOT NULL OR indpred IS NOT NULL))
			OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = $1 AND stxexprs IS NOT NULL))
	SELECT (SELECT coalesce(min(rolname::text), '') FROM untrusted
			WHERE oid IN (SELECT relowner FROM pg_class WHERE oid = ANY ($2::oid[]))),
		coalesce(min(pg_describe_object(refclassid, refobjid, 0)), '')
	FROM dependency
	WHERE CASE refclassid
		WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = refobjid)
		WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = refobjid)
		WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type t WHERE oid = refobjid
			AND NOT EXISTS (SELECT FROM pg_type WHERE oid IN (t.oid, t.typelem) AND typtype = 'e'))
		END IN (SELECT oid FROM untrusted)`

// findSelectObstacle returns why leaf must not be read with SELECT and how to change that, or "". To plan a SELECT,
// PostgreSQL evaluates and inlines the functions in the expressions of indexes and statistics, with the privileges
// and the search_path of the session. It needs a savepoint that is then rolled back.
func (s *source) findSelectObstacle(
	ctx context.Context, table *sourceTable, leaf *member, trustedOwners []string,
) (string, error) {
	// An index of a partitioned table is also created on its partitions.
	indexedOIDs := append(listOIDs(listPartitioned(table.members)), leaf.oid)
	var ownerName, objectName string
	const remedy = "if it may have that user's privileges, list it under trusted_owners in the mapping file"
	result := s.connection.QueryRow(ctx, untrustedCodeQuery, leaf.oid, indexedOIDs, trustedOwners)
	switch err := result.Scan(&ownerName, &objectName); {
	case err != nil:
		return "", err
	case ownerName != "":
		return fmt.Sprintf("the owner %q could make a SELECT of %s run code as capture's user; "+
			remedy, ownerName, leaf.quotedName), nil
	case objectName != "":
		return fmt.Sprintf("an index or statistics expression of %s uses %s, whose owner could make a SELECT run "+
			"code as capture's user; "+remedy, leaf.quotedName, objectName), nil
	}
	selectSettings := newSettingsQuery()
	results, planErr := s.connection.PgConn().Exec(ctx,
		selectSettings+"; EXPLAIN SELECT FROM ONLY "+leaf.quotedName+"; "+selectSettings).ReadAll()
	subject := "an index or statistics expression of " + leaf.quotedName + " calls a function that"
	switch {
	case isFunctionError(planErr) && !isTransient(planErr):
		return fmt.Sprintf("%s fails with search_path = pg_catalog; run ALTER FUNCTION with SET search_path on it: %s", subject, planErr), nil
	case planErr == nil && !slices.EqualFunc(results[0].Rows[0], results[len(results)-1].Rows[0], bytes.Equal):
		return subject + " changes a setting of the session; replace its set_config with a SET clause of the function", nil
	}
	return "", planErr
}

// newSettingsQuery returns a query for the role and the settings that a copy depends on.
func newSettingsQuery() string {
	query := "SELECT current_user, pg_catalog.current_setting('lc_monetary')"
	for name := range sessionSettings {
		query += ", pg_catalog.current_setting(" + quoteLiteral(name) + ")"
	}
	return query
}

// findCopyStatementCause returns why leaf must be read with COPY, or "". COPY uses no planner, but cannot read a range
// of blocks or a generated column.
func (s *source) findCopyStatementCause(
	ctx context.Context, table *sourceTable, leaf *member, trustedOwners []string,
) (string, error) {
	var cause string
	err := s.runAndReleaseLocks(ctx, func() (err error) {
		cause, err = s.findSelectObstacle(ctx, table, leaf, trustedOwners)
		return err
	})
	if err != nil {
		return "", table.Errorf("%w", classifyCopyError(err))
	}
	if cause != "" && table.hasUsedGeneratedColumn(leaf) {
		return "", table.Errorf("a mapped generated column can be read only with SELECT, but %s", cause)
	}
	return cause, nil
}

// hasUsedGeneratedColumn includes a column that is generated only in leaf, which PostgreSQL 15 allows in a partition.
func (t *sourceTable) hasUsedGeneratedColumn(leaf *member) bool {
	return slices.ContainsFunc(t.attributes, func(column attribute) bool {
		return column.isUsed && (column.generation != "" || leaf.generationExpressions[column.name] != "")
	})
}

// checkCopyableTables refuses a table that fails checkIdentities, or that neither SELECT nor COPY can read.
func (s *source) checkCopyableTables(ctx context.Context, tables []*sourceTable, trustedOwners []string) error {
	return s.runInSnapshot(ctx, func() error {
		for _, table := range tables {
			if err := table.checkIdentities(); err != nil {
				return err
			}
			for _, leaf := range listLeaves(table.members) {
				if !table.hasUsedGeneratedColumn(leaf) {
					continue
				}
				if _, err := s.findCopyStatementCause(ctx, table, leaf, trustedOwners); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// copyLeaf calls visitRow with the columns in list of each row of leaf. The result of COPY does not identify the table
// that its name referred to. isIdentified is true if the session has counted a scan of leaf, which needs track_counts.
func (s *source) copyLeaf(ctx context.Context, leaf *member, list selectList, visitRow rowVisitor) (isIdentified bool, err error) {
	var scanCount int64
	if err := s.connection.QueryRow(ctx, "SELECT pg_stat_get_xact_numscans($1)", leaf.oid).Scan(&scanCount); err != nil {
		return false, err
	}
	statement := fmt.Sprintf("COPY %s (%s) TO STDOUT", leaf.quotedName, strings.Join(list.expressions, ", "))
	if _, err := s.connection.PgConn().CopyTo(ctx, visitRow, statement); err != nil {
		return false, err
	}
	err = s.connection.QueryRow(ctx, "SELECT pg_stat_get_xact_numscans($1) > $2", leaf.oid, scanCount).Scan(&isIdentified)
	return isIdentified, err
}

// rowVisitor receives the values of a row, with nil for NULL.
type rowVisitor func(texts [][]byte) error

// Write decodes one message of COPY, which holds exactly one row.
func (visitRow rowVisitor) Write(line []byte) (int, error) {
	texts := bytes.Split(bytes.TrimSuffix(line, []byte("\n")), []byte("\t"))
	for index, text := range texts {
		if string(text) == `\N` {
			texts[index] = nil
		} else if bytes.IndexByte(text, '\\') >= 0 {
			texts[index] = []byte(copyTextUnescaper.Replace(string(text)))
		}
	}
	return len(line), visitRow(texts)
}

// hasRenamedSchema reports whether the schema of a member of t may have had another name since t was described. The
// members of t must be a prefix of those of current.
func (t *sourceTable) hasRenamedSchema(current *sourceTable) bool {
	return !slices.EqualFunc(t.members, current.members[:len(t.members)], func(x, y *member) bool { return x.schemaRowVersion == y.schemaRowVersion })
}
