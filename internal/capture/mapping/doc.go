// Package mapping reads a mapping file and converts the rows of source tables to events. It does no network I/O.
//
// Invariants:
//   - An item (feature row, node, edge, document or named vector) is a function of one source row, and a put carries the whole item.
//   - Unless the table has on_invalid: omit, a row's keys depend only on its id columns and on whether a vector is NULL.
//     An item with an invalid value is a mark under its own key, or under a surrogate id if the invalid value is in an id.
//   - Errors and marks name the table, the column and the item's id, but no other value of the row.
//
// # Templates and columns
//
//   - A value that contains the separator after its placeholder is invalid if another row could then give the same id. An id
//     that fits two templates is valid only for the one with the longer prefix, also where an item refers to a node or
//     a document with the same template: an edge's end, a feature's id, a key's entity, an owner and a named vector's id.
//   - The columns of a unique key's value alone must be unique.
//   - "all" in a document's properties leaves out its text and vector. YAML needs quotes around the column names null and ~.
//   - A float type in "types" permits rounding a fraction, but never an integer.
//   - text_sha256 names a column with the digest as bytea or in hexadecimal. A named vector's text may be the document's own
//     column only if every update of it sets the vector too. The vectors of an own document need its owner.
//   - With on_invalid: omit, an item that is too large loses its largest values.
//
// # Values
//
// Values that SQL considers equal give the same id, label and property.
//
//   - Numbers lose redundant zeros, and ids never have an exponent. A numeric property is a string if a float64 would round
//     it, and for integers from 2^53 to 10^21. A number in JSON that a float64 would round is invalid.
//   - An array is a list, nested for each dimension. It is invalid unless its indexes start at 1.
//   - char(n) loses its trailing spaces, and an interval is as justify_interval prints it. Predicates compare money and
//     interval as text. JSON strings, numbers and booleans compare by their text, as with ->>.
//   - citext is in lower case. In the C locale only A to Z have one. In others, a value is invalid if it has İ, Σ, or a
//     character for which the source's lower() departs from Unicode 15; in an EUC encoding, also a capital outside ASCII.
//   - Composite types, numrange, user-defined ranges, geometric shapes and columns with a nondeterministic collation are
//     refused in ids and labels. So are json and arrays of the types above in ids. A JSON object is invalid as a label.
//
// # Types that are not comparable
//
// For these pairs, SQL's = differs from the equality of the texts:
//
//	real                          double precision, numeric, integer, bigint
//	double precision              bigint; numeric without a precision of at most 15
//	citext                        every other string type, json, jsonb
//	char(n)                       varchar
//	a nondeterministic collation  every string type, json, jsonb
//	date, timestamp, timestamptz  each other
//	time                          timetz, interval
//	inet; macaddr; oid            cidr; macaddr8; smallint and integer
//
// [CheckComparedTypes] refuses such a pair in the same placeholder of a template, or as a label and a property or label of
// the same name. For different names, [ListFilterRestrictions] makes the reads fail that filter one by the other. A
// property's name counts for all node types. Columns of two captures, or of a capture and another producer, are compared by
// their texts.
package mapping
