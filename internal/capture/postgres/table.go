package postgres

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Values of pg_class.relkind and pg_attribute.attgenerated.
const (
	ordinaryKind      = "r"
	partitionedKind   = "p"
	storedGeneration  = "s"
	virtualGeneration = "v"
)

// sourceTable is a mapped table as one snapshot of the catalog has it. A field named rowVersion is the xmin of a
// catalog row, which differs after every update of the row, also after one that restores its earlier values.
type sourceTable struct {
	*mapping.Table
	serverVersion int
	// isPublishedViaRoot is the publication's publish_via_partition_root.
	isPublishedViaRoot bool
	root               *member
	// members holds root and its partitions or inheritance children at all levels, ordered by OID.
	members []*member
	// columns and attributes describe the same columns, in the same order.
	columns    []mapping.Column
	attributes []attribute
	uniqueKeys []uniqueKey
	// types holds every type that occurs in a used column, and labels the values of the enums among them.
	types  []usedType
	labels []enumLabel
	// binding serves only to inspect the mapping. Each goroutine that converts rows has its own.
	binding *mapping.Binding
}

// member is one relation of a mapped table.
type member struct {
	oid                   uint32
	quotedName, kind      string
	isLogged, isPartition bool
	// hasInheritanceFlag is relhassubclass of an ordinary table. It stays set after the last child, until ANALYZE.
	hasInheritanceFlag bool
	hasRowSecurity     bool
	hasToastTable      bool
	fileNode           uint32

	rowVersion, schemaRowVersion string
	// typeRowVersion changes with the relation's name, schema or owner.
	typeRowVersion string
	// parentRowVersion changes when the relation is attached.
	parentRowVersion string
	// attachmentAge is the age of the newest parentRowVersion up to the root, whose own is the highest.
	attachmentAge int32

	// columnRows is set only for the root.
	columnRows      columnRows
	identityColumns []string
	// generationExpressions has the OID of each generated column's expression.
	generationExpressions map[string]string

	// The entries are the OIDs of the rows that list the relation or its schema in the publication, or 0.
	publicationEntry, schemaPublicationEntry uint32
	hasPublicationFilter                     bool
}

type attribute struct {
	name       string
	number     int
	typeOID    uint32
	rowVersion string
	generation string
	// maxToastableBytes bounds the size of a value, or is 0 if the column is never stored as a TOAST value.
	maxToastableBytes int64
	isNullable        bool
	// isUsed is true if a mapping reads the column.
	isUsed bool
}

// uniqueKey is a unique index that covers all rows and is checked immediately.
type uniqueKey struct {
	// oid is that of the constraint, which REINDEX CONCURRENTLY keeps, or else of the index.
	oid, indexOID uint32
	columns       []string
}

type usedType struct {
	columnIndex int
	oid         uint32
	// relationOID is not 0 for a composite type.
	relationOID uint32
	// format is what the text form depends on, other than enum labels.
	format string
	// refersToObjects is true if a value prints the current name of a database object, as regclass does.
	refersToObjects bool
}

type enumLabel struct {
	columnIndex int
	oid         uint32
	rowVersion  string
	text        string
}

// describeTable reads the catalog, which needs a transaction with one snapshot. It takes no lock on the table.
func (s *source) describeTable(ctx context.Context, mapped *mapping.Table, p *publication) (*sourceTable, error) {
	table := &sourceTable{Table: mapped, serverVersion: s.serverVersion, isPublishedViaRoot: p.isViaPartitionRoot}
	if err := s.describeMembers(ctx, table, p); err != nil {
		return nil, err
	}
	if err := errors.Join(s.describeColumns(ctx, table), s.describeUniqueKeys(ctx, table)); err != nil {
		return nil, err
	}
	var err error
	if table.binding, err = mapping.Bind(mapped, table.columns, nil); err != nil {
		return nil, err
	}
	for _, use := range table.binding.ListColumnUses() {
		for _, name := range use.Columns {
			table.attributes[table.findColumn(name)].isUsed = true
		}
	}
	return table, s.describeUsedTypes(ctx, table)
}

func (s *source) describeMembers(ctx context.Context, table *sourceTable, p *publication) (err error) {
	rows, _ := s.connection.Query(ctx, `WITH RECURSIVE tree (oid, parent_row_version, attachment_age) AS (
			SELECT c.oid, '', 2147483647 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = $1 AND relname = $2
			UNION
			SELECT inhrelid, i.xmin::text, CASE WHEN age(i.xmin) < 0 THEN attachment_age ELSE least(attachment_age, age(i.xmin)) END
			FROM tree JOIN pg_inherits i ON inhparent = tree.oid WHERE NOT inhdetachpending)
		SELECT c.oid, nspname, relname, relkind::text, relpersistence = 'p', relispartition, relhassubclass AND relkind = 'r',
			row_security_active(c.oid), reltoastrelid <> 0, relfilenode,
			c.xmin::text, n.xmin::text, coalesce((SELECT xmin::text FROM pg_type WHERE oid = reltype), ''), parent_row_version, attachment_age,
			ARRAY(SELECT xmin::text::bigint
					* CASE WHEN NOT attisdropped AND (attgenerated = '' OR attgenerated = 's' AND $4) THEN 1 ELSE -1 END
				FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND parent_row_version = '' ORDER BY attnum),
			ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
				AND (relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
					AND indimmediate AND indisvalid AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)))),
			(SELECT jsonb_object_agg(attname, d.oid::text) FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
				WHERE adrelid = c.oid AND attgenerated <> ''),
			coalesce(r.oid, 0), coalesce((SELECT oid FROM pg_publication_namespace WHERE pnpubid = $3 AND pnnspid = n.oid), 0),
			r.prqual IS NOT NULL OR r.prattrs IS NOT NULL
		FROM tree JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
			LEFT JOIN pg_publication_rel r ON prpubid = $3 AND prrelid = c.oid
		ORDER BY c.oid`, table.Schema, table.Name.Value, p.oid, p.hasGeneratedColumns)
	table.members, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*member, error) {
		m := &member{}
		var schemaName, name string
		err := row.Scan(&m.oid, &schemaName, &name, &m.kind, &m.isLogged, &m.isPartition, &m.hasInheritanceFlag,
			&m.hasRowSecurity, &m.hasToastTable, &m.fileNode,
			&m.rowVersion, &m.schemaRowVersion, &m.typeRowVersion, &m.parentRowVersion, &m.attachmentAge,
			(*[]int64)(&m.columnRows), &m.identityColumns, &m.generationExpressions,
			&m.publicationEntry, &m.schemaPublicationEntry, &m.hasPublicationFilter)
		m.quotedName = quoteIdentifier(schemaName, name)
		if m.parentRowVersion == "" {
			table.root = m
		}
		return m, err
	})
	if err == nil && table.root == nil {
		return table.Errorf("the table does not exist; names are case-sensitive, and the key \"schema\" sets the schema")
	}
	return err
}

func (s *source) describeColumns(ctx context.Context, table *sourceTable) error {
	var (
		column   mapping.Column
		current  attribute
		typeOIDs []uint32
	)
	rows, _ := s.connection.Query(ctx, `SELECT attname, attnum, atttypid, atttypmod, xmin::text, attgenerated::text,
			NOT attnotnull OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND attnum = ANY (conkey) AND NOT convalidated),
			CASE WHEN attstorage = 'p' THEN 0
				WHEN atttypmod < 0 THEN 1 << 30
				WHEN atttypid IN ('varchar'::regtype, 'bpchar'::regtype) THEN (atttypmod - 4) * pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding()))
				WHEN atttypid = 'numeric'::regtype THEN ((atttypmod - 4) >> 16) / 2 + 1
				WHEN atttypid IN ('bit'::regtype, 'varbit'::regtype) THEN atttypmod / 8 + 1
				ELSE 1 << 30 END,
			EXISTS (SELECT FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic)
		FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, table.root.oid)
	targets := []any{
		&current.name, &current.number, &current.typeOID, &column.TypeModifier, &current.rowVersion, &current.generation,
		&current.isNullable, &current.maxToastableBytes, &column.HasNondeterministicCollation,
	}
	_, err := pgx.ForEachRow(rows, targets, func() error {
		column.Name = current.name
		table.columns = append(table.columns, column)
		table.attributes = append(table.attributes, current)
		typeOIDs = append(typeOIDs, current.typeOID)
		return nil
	})
	if err != nil {
		return err
	}
	return s.resolveTypes(ctx, table.columns, typeOIDs)
}

// describeUniqueKeys leaves out an index that compares a citext column as another type, as text_pattern_ops does. That
// admits values that differ only in case, and so give one id.
func (s *source) describeUniqueKeys(ctx context.Context, table *sourceTable) (err error) {
	var caselessNumbers []int
	for index, column := range table.columns {
		if column.TypeName == "citext" && !column.Type.IsArray {
			caselessNumbers = append(caselessNumbers, table.attributes[index].number)
		}
	}
	rows, _ := s.connection.Query(ctx, `SELECT
			coalesce((SELECT oid FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')), indexrelid), indexrelid,
			ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1]))
		FROM pg_index WHERE indrelid = $1 AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL
			AND NOT EXISTS (SELECT FROM unnest(indkey::int2[], indclass::oid[]) key (number, class)
				WHERE number = ANY ($2::int2[]) AND (SELECT typname FROM pg_type WHERE oid = (SELECT opcintype FROM pg_opclass WHERE oid = class)) <> 'citext')
		ORDER BY 1`, table.root.oid, caselessNumbers)
	table.uniqueKeys, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (key uniqueKey, err error) {
		err = row.Scan(&key.oid, &key.indexOID, &key.columns)
		return key, err
	})
	return err
}

// describeUsedTypes looks through domains, arrays, ranges and composite types.
func (s *source) describeUsedTypes(ctx context.Context, table *sourceTable) error {
	typeOIDs := make([]uint32, len(table.attributes))
	for index, attribute := range table.attributes {
		if attribute.isUsed {
			typeOIDs[index] = attribute.typeOID
		}
	}
	rows, _ := s.connection.Query(ctx, `WITH RECURSIVE used (column_index, oid) AS (
			SELECT ordinality - 1, oid FROM unnest($1::oid[]) WITH ORDINALITY input (oid)
			UNION
			SELECT column_index, part.oid FROM used JOIN pg_type t USING (oid), LATERAL (
				VALUES (typbasetype), (typelem)
				UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
				UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part (oid))
		SELECT column_index, t.oid, typrelid,
			CASE WHEN t.oid = 'money'::regtype THEN current_setting('lc_monetary')
				WHEN typname = 'citext' AND getdatabaseencoding() <> 'UTF8' THEN current_setting('server_encoding')
				ELSE ARRAY(SELECT (attnum, atttypid) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)::text END,
			typnamespace = 'pg_catalog'::regnamespace AND (typname LIKE 'reg%' OR typname = 'aclitem'),
			coalesce(e.oid, 0), coalesce(e.xmin::text, ''), coalesce(enumlabel::text, '')
		FROM used JOIN pg_type t USING (oid) LEFT JOIN pg_enum e ON enumtypid = t.oid ORDER BY 1, 2`, typeOIDs)
	var (
		used  usedType
		label enumLabel
	)
	targets := []any{&used.columnIndex, &used.oid, &used.relationOID, &used.format, &used.refersToObjects, &label.oid, &label.rowVersion, &label.text}
	_, err := pgx.ForEachRow(rows, targets, func() error {
		table.types = append(table.types, used)
		if label.oid != 0 {
			label.columnIndex = used.columnIndex
			table.labels = append(table.labels, label)
		}
		return nil
	})
	table.types = slices.Compact(table.types)
	slices.SortStableFunc(table.labels, func(x, y enumLabel) int { return cmp.Compare(x.oid, y.oid) })
	return err
}

// findColumn returns the index of a column, or -1.
func (t *sourceTable) findColumn(name string) int {
	return slices.IndexFunc(t.attributes, func(candidate attribute) bool { return candidate.name == name })
}

func (t *sourceTable) listUsedColumns() []mapping.Column {
	var used []mapping.Column
	for index, column := range t.columns {
		if t.attributes[index].isUsed {
			used = append(used, column)
		}
	}
	return used
}

// listLeaves returns the members that hold rows.
func listLeaves(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.kind == partitionedKind })
}

// listPartitioned returns the members that have partitions instead of rows.
func listPartitioned(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.kind != partitionedKind })
}

func (t *sourceTable) isInAnyIdentity(column string) bool {
	return slices.ContainsFunc(listLeaves(t.members), func(leaf *member) bool { return slices.Contains(leaf.identityColumns, column) })
}

// assumesDocument reports whether every old row of the slot counts as having had a document, since it may lack its
// value of vectorColumn. A new partition has the default replica identity, whatever the others have.
func (t *sourceTable) assumesDocument(vectorColumn string) bool {
	mayLackValue := t.root.kind == partitionedKind || !slices.Contains(t.root.identityColumns, vectorColumn)
	return mayLackValue && !t.mayLackDocument(vectorColumn)
}

// mayLackDocument reports whether the value of vectorColumn decides whether a row has a document.
func (t *sourceTable) mayLackDocument(vectorColumn string) bool {
	return t.attributes[t.findColumn(vectorColumn)].isNullable || t.binding.OmitsInvalidValues()
}

// findUniqueKey returns the OID of the oldest unique key that columns include, or 0.
func (t *sourceTable) findUniqueKey(columns []string) uint32 {
	return t.findUniqueKeyBefore(columns, 0)
}

// findUniqueKeyBefore is findUniqueKey at a time when the constraints from newConstraintOID on were only indexes. With 0, none is.
func (t *sourceTable) findUniqueKeyBefore(columns []string, newConstraintOID uint32) (oldest uint32) {
	for _, key := range t.uniqueKeys {
		if slices.ContainsFunc(key.columns, func(name string) bool { return !slices.Contains(columns, name) }) {
			continue
		}
		oid := key.oid
		if newConstraintOID != 0 && oid >= newConstraintOID {
			oid = key.indexOID
		}
		oldest = min(cmp.Or(oldest, oid), oid)
	}
	return oldest
}
