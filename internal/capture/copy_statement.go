package capture

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
)

// copyTextUnescaper reverses the escapes that COPY writes in its text format.
var copyTextUnescaper = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")

// needsCopyStatement reports whether PostgreSQL fails to plan a SELECT of leaf. The planner inlines the functions in
// the expressions of indexes and statistics, whose bodies may rely on another search_path than capture's. COPY uses no
// planner, but cannot read a range of blocks.
func (s *source) needsCopyStatement(ctx context.Context, table *tablePlan, leaf *member) (bool, error) {
	_, planErr := s.connection.Exec(ctx, "SAVEPOINT planning; EXPLAIN SELECT FROM ONLY "+leaf.quotedName+"; RELEASE planning")
	if !isFunctionError(planErr) || isTransient(planErr) {
		return false, planErr
	}
	// COPY refuses a generated column.
	if slices.ContainsFunc(table.attributes, func(column attribute) bool { return column.isUsed && column.generation != "" }) {
		return false, fmt.Errorf("an index or statistics expression of %s calls a function that fails with search_path = pg_catalog; "+
			"run ALTER FUNCTION with SET search_path on it: %w", leaf.quotedName, planErr)
	}
	_, err := s.connection.Exec(ctx, "ROLLBACK TO planning; RELEASE planning")
	return true, err
}

// copyLeaf calls visitRow with the columns in list of each row of leaf.
func (s *source) copyLeaf(ctx context.Context, leaf *member, list selectList, visitRow rowVisitor) error {
	_, err := s.connection.PgConn().CopyTo(ctx, visitRow, fmt.Sprintf("COPY %s (%s) TO STDOUT", leaf.quotedName, strings.Join(list.expressions, ", ")))
	return err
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
