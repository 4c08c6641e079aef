package postgres

import (
	"cmp"
	"context"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/postgres/pgtext"
)

// maxCasedCodePoint ends the last plane of Unicode that has letters with a case.
const maxCasedCodePoint = 0x1ffff

// resolveTypes sets the Type and TypeName of each column from the type at the same index, looking through domains and
// arrays.
func (s *source) resolveTypes(ctx context.Context, columns []mapping.Column, typeOIDs []uint32) error {
	var (
		index     int
		typeName  string
		isArray   bool
		delimiter byte
	)
	// The elements of an array of arrays, which a domain allows, or of one with another delimiter than a comma are
	// opaque.
	rows, _ := s.connection.Query(ctx, `WITH RECURSIVE chain (index, type, depth) AS (
			SELECT ordinality - 1, type, 0 FROM unnest($1::oid[]) WITH ORDINALITY input (type)
			UNION ALL
			SELECT index, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, depth + (typtype <> 'd')::int
			FROM chain JOIN pg_type ON oid = type WHERE typtype = 'd' OR typinput = 'array_in'::regproc)
		SELECT index, CASE
				WHEN typtype = 'e' THEN ''
				WHEN depth > 1 OR depth = 1 AND typdelim <> ',' OR typtype = 'c' THEN 'record'
				WHEN typtype <> 'b' AND typnamespace <> 'pg_catalog'::regnamespace THEN 'record'
				ELSE typname::text END,
			depth > 0, CASE WHEN depth > 0 AND typdelim <> ',' THEN typdelim::int ELSE 0 END
		FROM chain JOIN pg_type ON oid = type
		WHERE typtype <> 'd' AND typinput <> 'array_in'::regproc`, typeOIDs)
	_, err := pgx.ForEachRow(rows, []any{&index, &typeName, &isArray, &delimiter}, func() error {
		columns[index].Type = mapping.Type{Kind: mapping.GetKind(typeName), IsArray: isArray, Delimiter: delimiter}
		columns[index].TypeName = typeName
		columns[index].Decoder = pgtext.Decoder{}
		return nil
	})
	if err != nil {
		return err
	}
	for index := range columns {
		if columnType := &columns[index].Type; columnType.Kind == mapping.CaselessText {
			if s.caselessType == nil {
				if s.caselessType, err = s.describeCaselessType(ctx); err != nil {
					return err
				}
			}
			columnType.Kind = s.caselessType.Kind
			columnType.IrregularLetters = s.caselessType.IrregularLetters
		}
	}
	return nil
}

// describeCaselessType compares the source's lower(), with which citext compares values, to unicode.ToLower. It depends
// on the encoding, the locale and the Unicode version of the database.
func (s *source) describeCaselessType(ctx context.Context) (*mapping.Type, error) {
	var isOpaque bool
	// Turkish has another lower case for "I". In SQL_ASCII, a locale can change single bytes of a character.
	err := s.connection.QueryRow(ctx, `SELECT lower('I') <> 'i' OR EXISTS (
		SELECT FROM generate_series(128, CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 255 END) code WHERE lower(chr(code)) <> chr(code))`).Scan(&isOpaque)
	if err != nil {
		return nil, err
	}
	if isOpaque {
		return &mapping.Type{Kind: mapping.Opaque}, nil
	}
	// Lithuanian changes an accent that follows "I". chr() cannot list the characters of an EUC encoding, so only its
	// fullwidth "A" is tested, and its other capital letters count as irregular. The codes from 55296 to 57343 are
	// surrogates.
	rows, _ := s.connection.Query(ctx, `WITH letters (letter) AS (
			SELECT chr(CASE WHEN code NOT BETWEEN 55296 AND 57343 THEN code END)
			FROM generate_series(128, CASE WHEN getdatabaseencoding() = 'UTF8' THEN $1::int WHEN getdatabaseencoding() NOT LIKE 'EUC%' THEN 255 END) code
			UNION ALL SELECT convert_from(CASE WHEN getdatabaseencoding() LIKE 'EUC%' THEN decode('efbca1', 'hex') END, 'UTF8') COLLATE "default")
		SELECT letter, lower('I' || letter) FROM letters WHERE lower('I' || letter) <> 'i' || letter`, maxCasedCodePoint)
	var letter, lowerCase string
	lowerCaseByLetter := map[string]string{}
	if _, err := pgx.ForEachRow(rows, []any{&letter, &lowerCase}, func() error {
		lowerCaseByLetter[letter] = strings.TrimPrefix(lowerCase, "i")
		return nil
	}); err != nil {
		return nil, err
	}
	if len(lowerCaseByLetter) == 0 {
		return &mapping.Type{Kind: mapping.ASCIICaselessText}, nil
	}
	var irregularLetters []rune
	for character := rune(unicode.MaxASCII + 1); character <= maxCasedCodePoint; character++ {
		if cmp.Or(lowerCaseByLetter[string(character)], string(character)) != string(unicode.ToLower(character)) {
			irregularLetters = append(irregularLetters, character)
		}
	}
	return &mapping.Type{Kind: mapping.CaselessText, IrregularLetters: string(irregularLetters)}, nil
}
