package mapping

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
)

// The values of on_invalid, which say what becomes of an item with a value that cannot be saved.
const (
	// policyMark, the default, saves a mark instead of the item. A document with an unusable vector is saved without it.
	policyMark = "mark"
	// policyOmit leaves out the value, or the item if that cannot exist without it.
	policyOmit = "omit"
	// policyStop makes AppendEvents fail.
	policyStop = "stop"
)

// The outcomes that a Binding reports with each invalid value that does not make it fail.
const (
	OutcomeMarked  = "marked an item as invalid"
	OutcomeOmitted = "omitted an invalid value"
)

const (
	// surrogatePrefix begins the id under which the mark of a row without a usable id is saved. No column gives such an
	// id, because a source's texts lack U+0000.
	surrogatePrefix = "\x00invalid-"
	// maxQuotedIDBytes bounds each value in the name of a row, so that an oversized one leaves room for the others.
	maxQuotedIDBytes = 128
)

// invalidValueError says why the value of a column cannot be saved.
type invalidValueError struct {
	column string
	cause  error
}

func (e *invalidValueError) Error() string { return fmt.Sprintf("column %q: %v", e.column, e.cause) }

func (e *invalidValueError) Unwrap() error { return e.cause }

// OmitsInvalidValues reports whether the table has on_invalid: omit.
func (b *Binding) OmitsInvalidValues() bool { return b.Table.OnInvalid == policyOmit }

// ToleratesInvalidValues reports whether the mapping file itself gives the table on_invalid: mark or omit.
func (t *Table) ToleratesInvalidValues() bool { return t.hasPolicy && t.OnInvalid != policyStop }

// omitOrFail returns err, or reports it and returns nil if the table has on_invalid: omit.
func (b *Binding) omitOrFail(err error) error {
	if !b.OmitsInvalidValues() {
		return err
	}
	b.onInvalid(OutcomeOmitted, b.Table.Errorf("%w", err))
	return nil
}

// isMarkable reports whether the table's policy continues after err, an error of newCheckedPut. A value that the source
// did not send is not invalid: the table must be copied.
func (b *Binding) isMarkable(err error) bool {
	return b.Table.OnInvalid == policyMark && !errors.Is(err, errUnavailable)
}

// newPutOrMark returns the event that saves a row's item, or nil if the row has none.
func (b *Binding) newPutOrMark(item *boundItem, key itemKey, values []Value) (*genpinv1.Event, error) {
	put, err := b.newCheckedPut(item, key, values)
	if err == nil {
		return put, nil
	}
	invalid, isInvalid := errors.AsType[*invalidValueError](err)
	if !isInvalid || errors.Is(err, errUnavailable) {
		return nil, b.Table.Errorf("%w", err)
	}
	if !b.isMarkable(err) {
		return nil, b.Table.Errorf("%w; remove \"on_invalid: stop\" from the table to mark the item and continue", err)
	}
	b.onInvalid(OutcomeMarked, b.Table.Errorf("%w", err))
	return item.newMark(key, b.describeRow(item, values), invalid), nil
}

func (m *boundItem) newMark(key itemKey, rowName string, invalid *invalidValueError) *genpinv1.Event {
	mark := &genpinv1.MarkInvalid{
		Store:  m.kind.getStore(),
		Item:   Key{m.kind, m.name, key.ids}.newItem(),
		Row:    truncateText(rowName, limits.MaxMarkTextBytes),
		Column: truncateText(invalid.column, limits.MaxMarkTextBytes),
		Cause:  truncateText(invalid.cause.Error(), limits.MaxMarkTextBytes),
	}
	return &genpinv1.Event{Change: &genpinv1.Event_MarkInvalid{MarkInvalid: mark}}
}

// describeRow returns the table and the values of the item's id columns, which include a unique key, as in
// `public.devices (id="7")`.
func (b *Binding) describeRow(item *boundItem, values []Value) string {
	var pairs []string
	for _, index := range slices.Concat(item.idIndexes...) {
		pair := b.columns[index].Name + "=" + strconv.Quote(truncateText(string(values[index].Text), maxQuotedIDBytes))
		if !slices.Contains(pairs, pair) {
			pairs = append(pairs, pair)
		}
	}
	return fmt.Sprintf("%s (%s)", b.Table, strings.Join(pairs, ", "))
}

// truncateText returns valid UTF-8 of at most maxBytes. It ends in "..." if text was longer.
func truncateText(text string, maxBytes int) string {
	const ellipsis = "..."
	if len(text) <= maxBytes {
		return strings.ToValidUTF8(text, "?")
	}
	return strings.ToValidUTF8(text[:maxBytes-len(ellipsis)], "") + ellipsis
}

// formatSurrogateID returns the id that stands for an unusable one of the row. It differs between the rows of a table,
// and begins with a prefix by which a copy finds the marks of this mapping.
func (b *Binding) formatSurrogateID(item *boundItem, values []Value) string {
	hash := sha256.New()
	for _, index := range slices.Concat(item.idIndexes...) {
		fmt.Fprintf(hash, "%d:%s", len(values[index].Text), values[index].Text)
	}
	const digestBytes = 16
	return fmt.Sprintf("%s%x", b.getKeySpace(item).formatSurrogatePrefix(), hash.Sum(nil)[:digestBytes])
}

// formatSurrogatePrefix returns what the surrogate ids of the space begin with. Saved marks depend on the result.
func (s KeySpace) formatSurrogatePrefix() string {
	definition := strings.Join([]string{string(s.Kind), s.Name, s.Patterns[0], s.Patterns[1]}, "\x00")
	return fmt.Sprintf("%s%016x-", surrogatePrefix, xxhash.Sum64String(definition))
}

// findSurrogateID returns one of the key's ids that is a surrogate, or "".
func (k Key) findSurrogateID() string {
	for _, id := range k.ids {
		if strings.HasPrefix(id, surrogatePrefix) {
			return id
		}
	}
	return ""
}
