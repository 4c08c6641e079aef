package capture

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// resolveTypes sets the Type and TypeName of each column from the type at the same index, looking through domains and arrays.
func (s *source) resolveTypes(ctx context.Context, columns []mapping.Column, typeOIDs []uint32) error {
	var (
		index     int
		typeName  string
		isArray   bool
		delimiter byte
	)
	// The elements of an array of arrays, which a domain allows, or of one with another delimiter than a comma are opaque.
	// Character 201 is an accented capital letter.
	rows, _ := s.connection.Query(ctx, `WITH RECURSIVE chain (index, type, depth) AS (
			SELECT ordinality - 1, type, 0 FROM unnest($1::oid[]) WITH ORDINALITY input (type)
			UNION ALL
			SELECT index, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, depth + (typtype <> 'd')::int
			FROM chain JOIN pg_type ON oid = type WHERE typtype = 'd' OR typinput = 'array_in'::regproc)
		SELECT index, CASE
				WHEN typtype = 'e' THEN ''
				WHEN depth > 1 OR depth = 1 AND typdelim <> ',' OR typtype = 'c' THEN 'record'
				WHEN typtype <> 'b' AND typnamespace <> 'pg_catalog'::regnamespace OR typname = 'citext' AND lower('I') <> 'i' THEN 'record'
				WHEN typname = 'citext' AND lower(capital) = capital THEN 'ascii citext'
				ELSE typname::text END,
			depth > 0, CASE WHEN depth > 0 AND typdelim <> ',' THEN typdelim::int ELSE 0 END
		FROM chain JOIN pg_type ON oid = type, chr(CASE getdatabaseencoding() WHEN 'UTF8' THEN 201 ELSE 65 END) capital
		WHERE typtype <> 'd' AND typinput <> 'array_in'::regproc`, typeOIDs)
	_, err := pgx.ForEachRow(rows, []any{&index, &typeName, &isArray, &delimiter}, func() error {
		columns[index].Type = mapping.Type{Kind: mapping.GetKind(typeName), IsArray: isArray, Delimiter: delimiter}
		columns[index].TypeName = typeName
		return nil
	})
	return err
}
