package mapping

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/row"
)

// itemKey is an item's id and optional owner, or an edge's source and target. A row with a NULL in an id has no item.
type itemKey struct {
	ids    [2]string
	exists bool
	// invalidErr is set if the row's values give no id that genpin can keep. That element of ids is then a surrogate.
	invalidErr error
}

// AppendEvents appends the events of one row change. oldRow is nil for an insert and newRow for a delete. It fills
// the Unavailable values of newRow from oldRow. It also returns what the change adds to the digest of the table's keys.
func (b *Binding) AppendEvents(events []*genpinv1.Event, oldRow, newRow []Value) ([]*genpinv1.Event, KeyDigest, error) {
	var digestChange KeyDigest
	isUpdate := oldRow != nil && newRow != nil
	for index := 0; isUpdate && index < len(newRow); index++ {
		if newRow[index].State == Unavailable {
			newRow[index] = oldRow[index]
		}
	}
	for _, item := range b.items {
		isChanged := func(index int) bool { return !oldRow[index].isEqual(newRow[index]) }
		if isUpdate && !b.isForRecords() && !slices.ContainsFunc(item.usedIndexes, isChanged) {
			continue
		}
		oldKey, oldErr := b.getKey(item, oldRow)
		newKey, newErr := b.getKey(item, newRow)
		if err := cmp.Or(oldErr, newErr); err != nil {
			return nil, 0, err
		}
		var put *genpinv1.Event
		if newKey.exists {
			var err error
			if put, err = b.newPutOrMark(item, newKey, newRow); err != nil {
				return nil, 0, err
			}
		}
		if b.canBeSaved(oldKey) && (put == nil || oldKey.ids != newKey.ids) {
			events = append(events, item.newDelete(oldKey))
		}
		if put != nil {
			events = append(events, put)
		}
		if b.isForRecords() {
			continue
		}
		if put != nil {
			digestChange += Key{item.kind, item.name, newKey.ids}.GetDigest()
		}
		if b.hasSavedItem(item, oldKey, oldRow) {
			digestChange -= Key{item.kind, item.name, oldKey.ids}.GetDigest()
		}
	}
	return events, digestChange, nil
}

// KeyUse says what AppendKeys needs to know of a column.
type KeyUse uint8

// The uses. For NullnessUse, any Present value may stand for one that is not NULL.
const (
	NoUse KeyUse = iota
	NullnessUse
	ValueUse
)

// GetKeyUse returns what decides, in the column at columnIndex, which items a valid row has.
func (b *Binding) GetKeyUse(columnIndex int) KeyUse {
	use := NoUse
	for _, item := range b.items {
		switch {
		case slices.Contains(slices.Concat(item.idIndexes...), columnIndex), b.OmitsInvalidValues() && slices.Contains(item.usedIndexes, columnIndex):
			return ValueUse
		case item.vectorIndex == columnIndex:
			use = NullnessUse
		}
	}
	return use
}

// AppendKeys appends the keys of the puts that AppendEvents has given for a row, which needs only what GetKeyUse says.
func (b *Binding) AppendKeys(keys []Key, values []Value) ([]Key, error) {
	for _, item := range b.items {
		key, err := b.getKey(item, values)
		if err != nil {
			return nil, err
		}
		if b.hasSavedItem(item, key, values) {
			keys = append(keys, Key{item.kind, item.name, key.ids})
		}
	}
	return keys, nil
}

// canBeSaved is false if no row with key has an item or a mark.
func (b *Binding) canBeSaved(key itemKey) bool {
	return key.exists && (key.invalidErr == nil || !b.OmitsInvalidValues())
}

// hasSavedItem reports whether oldRow gave a put or a mark. Its Unavailable values are taken to be valid.
func (b *Binding) hasSavedItem(item *boundItem, key itemKey, oldRow []Value) bool {
	if !b.canBeSaved(key) {
		return false
	}
	if item.vectorIndex >= 0 && oldRow[item.vectorIndex].State != Present {
		return oldRow[item.vectorIndex].State == Unavailable
	}
	if !b.OmitsInvalidValues() {
		return true
	}
	knownValues := slices.Clone(oldRow)
	for index := range knownValues {
		if knownValues[index].State == Unavailable {
			knownValues[index].State = Null
		}
	}
	// The row's omissions were reported when it was saved.
	onInvalid := b.onInvalid
	b.onInvalid = func(string, error) {}
	put, _ := b.newCheckedPut(item, key, knownValues) // It does not fail under this policy.
	b.onInvalid = onInvalid
	return put != nil
}

func (b *Binding) getKey(item *boundItem, values []Value) (key itemKey, err error) {
	if values == nil {
		return key, nil
	}
	for _, indexes := range item.idIndexes {
		for _, index := range indexes {
			if values[index].State == Unavailable {
				return key, b.Table.Errorf("%s: the source did not send the previous value of column %q, which was not in the replica identity", item, b.columns[index].Name)
			}
		}
		if slices.ContainsFunc(indexes, func(index int) bool { return values[index].State == Null }) {
			return itemKey{}, nil
		}
	}
	return b.formatKey(item, values), nil
}

// formatKey returns the key of a row whose id columns are Present. An edge keeps a usable source, so that the walks
// which would follow it find its mark.
func (b *Binding) formatKey(item *boundItem, values []Value) itemKey {
	key := itemKey{exists: true}
	for position, indexes := range item.idIndexes {
		template := &item.templates[position]
		id, err := b.formatID(template, indexes, values)
		if err == nil {
			err = checkReservation(item.reservedNodes[position], Key{kind: nodeKind, ids: [2]string{id}}, template)
		}
		if err != nil {
			id = b.formatSurrogateID(item, values)
			key.invalidErr = cmp.Or(key.invalidErr, err)
		}
		key.ids[position] = id
	}
	storedKey := Key{item.kind, item.name, key.ids}.GetStoredKey()
	if key.invalidErr != nil && storedKey.findSurrogateID() != "" {
		return key
	}
	err := cmp.Or(
		checkReservation(item.reservedKeys, storedKey, &item.templates[0]),
		checkReservation(item.reservedDocuments, Key{kind: documentKind, ids: key.ids}, &item.templates[0]),
	)
	switch {
	case err != nil && item.kind == edgeKind:
		key.ids[1] = b.formatSurrogateID(item, values)
	case err != nil:
		key.ids[0] = b.formatSurrogateID(item, values)
	}
	key.invalidErr = cmp.Or(key.invalidErr, err)
	return key
}

func (m *boundItem) newDelete(key itemKey) *genpinv1.Event {
	event, id := &genpinv1.Event{}, key.ids[0]
	switch m.kind {
	case featureKind:
		event.Change = &genpinv1.Event_DeleteFeatures{DeleteFeatures: &genpinv1.DeleteFeatures{EntityId: id, Group: m.name}}
	case nodeKind:
		event.Change = &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: id}}
	case edgeKind:
		event.Change = &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{SourceId: id, Type: m.name, TargetId: key.ids[1]}}
	case uniqueKeyKind:
		event.Change = &genpinv1.Event_DeleteKey{DeleteKey: &genpinv1.DeleteKey{Name: m.name, Value: id}}
	case documentKind:
		event.Change = &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: id}}
		if ownerID := key.ids[1]; ownerID != "" {
			event.Change = &genpinv1.Event_RetractOwnDocument{RetractOwnDocument: &genpinv1.RetractOwnDocument{OwnerId: ownerID, Id: id}}
		}
	case vectorKind:
		event.Change = &genpinv1.Event_DeleteVector{DeleteVector: &genpinv1.DeleteVector{Id: id, OwnerId: key.ids[1], Name: m.name}}
	}
	return event
}

// newCheckedPut returns a put that the outbox accepts, or nil if the row has no item.
func (b *Binding) newCheckedPut(item *boundItem, key itemKey, values []Value) (*genpinv1.Event, error) {
	if item.vectorIndex >= 0 && values[item.vectorIndex].State == Null {
		return nil, nil
	}
	if key.invalidErr != nil {
		return nil, b.omitOrFail(fmt.Errorf("%s: %w", item, key.invalidErr))
	}
	source := rowSource{Binding: b, item: item, key: key, values: values}
	for {
		event, err := source.newPut()
		if event == nil || err != nil {
			return nil, err
		}
		_, _, refusal := b.converter.Convert(b.schemaIndex, event)
		if refusal == nil {
			return event, nil
		}
		columnIndex, isOptional, cause := source.explainRefusal(refusal)
		err = source.reportInvalid(b.columns[columnIndex].Name, cause)
		if isVectorRefusal(refusal) && source.dropVector(err) {
			err = nil
			isOptional = true
		}
		if err != nil || !isOptional {
			return nil, err
		}
		source.omittedIndexes = append(source.omittedIndexes, columnIndex)
	}
}

// HashValue returns the Item.value_hash that the item has after put, which AppendEvents has given.
func (b *Binding) HashValue(put *genpinv1.Event) uint64 {
	store, mutation, _ := b.converter.Convert(b.schemaIndex, put) // It accepts every mark, and newCheckedPut has converted a put.
	return schema.HashValue(store, mutation.Subkey, mutation.Value)
}

func findLargestValue(indexes []int, values []Value) int {
	return slices.MaxFunc(indexes, func(x, y int) int { return len(values[x].Text) - len(values[y].Text) })
}

// rowSource builds one item from one row.
type rowSource struct {
	*Binding
	item   *boundItem
	key    itemKey
	values []Value
	// omittedIndexes are the columns that are left out of the fields and the text, because the outbox would refuse the item with them.
	omittedIndexes []int
}

// reportInvalid applies the table's policy to a value that cannot be saved.
func (s rowSource) reportInvalid(column string, cause error) error {
	ids := strings.Join(s.key.ids[:len(s.item.templates)], " -> ")
	return s.omitOrFail(fmt.Errorf("%s %q: %w", s.item.kind, ids, &invalidValueError{column, cause}))
}

// dropVector reports whether the document is saved without its vector, for which reportInvalid has returned err.
func (s rowSource) dropVector(err error) bool {
	if err == nil || s.item.kind != documentKind || !s.isMarkable(err) || s.values[s.item.vectorIndex].State == Invalid {
		return false
	}
	s.onInvalid(OutcomeOmitted, s.Table.Errorf("%w; no search finds the document until its vector is corrected", err))
	return true
}

func isVectorRefusal(refusal *apierror.Error) bool {
	return strings.HasPrefix(getRefusedField(refusal), "vector")
}

// getRefusedField returns the path of the refused field within its put.
func getRefusedField(refusal *apierror.Error) string {
	_, fieldPath, _ := strings.Cut(strings.TrimPrefix(refusal.Metadata[apierror.KeyField], "put_own_document."), ".")
	return fieldPath
}

// explainRefusal returns the column for which the outbox would refuse the item, and whether the item can exist without it.
func (s rowSource) explainRefusal(refusal *apierror.Error) (columnIndex int, isOptional bool, cause error) {
	fieldPath := getRefusedField(refusal)
	if isVectorRefusal(refusal) {
		return s.item.vectorIndex, false, refusal
	}
	var optionalIndexes []int
	if fieldPath != "properties" {
		optionalIndexes = []int{s.item.textIndex}
	}
	for _, bound := range s.item.fields {
		isRefusedProperty := !bound.isLabel && fieldPath == "properties."+bound.name
		if isRefusedProperty && refusal.Reason == apierror.LimitExceeded {
			return bound.columnIndex, true, refusal
		}
		if isRefusedProperty {
			// The refusal quotes the value.
			return bound.columnIndex, true, fmt.Errorf("the value has more than %d levels of nesting", limits.MaxPropertyDepth)
		}
		if !bound.isLabel || fieldPath != "properties" {
			optionalIndexes = append(optionalIndexes, bound.columnIndex)
		}
	}
	optionalIndexes = slices.DeleteFunc(optionalIndexes, func(index int) bool { return index < 0 || s.isOmitted(index) })
	if len(optionalIndexes) == 0 {
		return findLargestValue(s.item.usedIndexes, s.values), false, refusal
	}
	return findLargestValue(optionalIndexes, s.values), true, refusal
}

func (s rowSource) isOmitted(columnIndex int) bool {
	return slices.Contains(s.omittedIndexes, columnIndex)
}

// visitValue calls parse with the text of a column, unless it is NULL or omitted.
func (s rowSource) visitValue(index int, parse func(text []byte) error) error {
	if s.isOmitted(index) {
		return nil
	}
	var err error
	switch value := s.values[index]; value.State {
	case Unavailable:
		err = errUnavailable
	case Invalid:
		err = errors.New(string(value.Text))
	case Present:
		err = parse(value.Text)
	}
	if err != nil {
		return s.reportInvalid(s.columns[index].Name, err)
	}
	return nil
}

func (s rowSource) newPut() (*genpinv1.Event, error) {
	event, id := &genpinv1.Event{}, s.key.ids[0]
	var err error
	switch s.item.kind {
	case featureKind:
		put := &genpinv1.PutFeatures{EntityId: id, Group: s.item.name}
		put.PackedRow, err = s.packFeatures()
		event.Change = &genpinv1.Event_PutFeatures{PutFeatures: put}
	case nodeKind:
		put := &genpinv1.PutNode{Id: id, Type: s.item.name}
		put.Properties, err = s.newProperties()
		event.Change = &genpinv1.Event_PutNode{PutNode: put}
	case edgeKind:
		put := &genpinv1.PutEdge{SourceId: id, Type: s.item.name, TargetId: s.key.ids[1]}
		put.Properties, err = s.newProperties()
		event.Change = &genpinv1.Event_PutEdge{PutEdge: put}
	case uniqueKeyKind:
		event.Change = &genpinv1.Event_PutKey{PutKey: &genpinv1.PutKey{Name: s.item.name, Value: id, EntityId: s.key.ids[1]}}
	case documentKind:
		put := &genpinv1.PutDocument{Id: id}
		if s.item.vectorIndex >= 0 {
			put.Vector, err = s.getVector()
			isVectorDropped := s.isOmitted(s.item.vectorIndex) || s.dropVector(err)
			if put.Vector == nil && !isVectorDropped {
				return nil, err
			}
		}
		err = s.fillDocument(put)
		event.Change = &genpinv1.Event_PutDocument{PutDocument: put}
		if ownerID := s.key.ids[1]; ownerID != "" {
			event.Change = &genpinv1.Event_PutOwnDocument{PutOwnDocument: &genpinv1.PutOwnDocument{OwnerId: ownerID, Document: put}}
		}
	case vectorKind:
		return s.newPutVector()
	}
	return event, err
}

// getVector returns nil if the row's vector is invalid or omitted.
func (s rowSource) getVector() (vector []float32, err error) {
	err = s.visitValue(s.item.vectorIndex, func(text []byte) (err error) {
		vector, err = parseVector(text)
		return err
	})
	return vector, err
}

// newPutVector returns nil if the vector, or what it was computed from, is invalid.
func (s rowSource) newPutVector() (*genpinv1.Event, error) {
	vector, err := s.getVector()
	if vector == nil || err != nil {
		return nil, err
	}
	digest, err := computeTextDigest(s.values[s.item.textIndex], s.item.isTextDigest)
	if err != nil {
		return nil, s.reportInvalid(s.columns[s.item.textIndex].Name, err)
	}
	put := &genpinv1.PutVector{
		Id: s.key.ids[0], OwnerId: s.key.ids[1], Name: s.item.name, Vector: vector,
		ComputedFrom: &genpinv1.PutVector_TextSha256{TextSha256: hex.EncodeToString(digest)},
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutVector{PutVector: put}}, nil
}

// computeTextDigest returns the digest of value or, with isDigest, the one that it holds as a text or a bytea. As in a
// document, a NULL text is empty.
func computeTextDigest(value Value, isDigest bool) ([]byte, error) {
	if value.State == Unavailable {
		return nil, errUnavailable
	}
	if value.State == Invalid {
		return nil, errors.New(string(value.Text))
	}
	var text []byte
	if value.State == Present {
		text = value.Text
	}
	if !isDigest {
		digest := sha256.Sum256(text)
		return digest[:], nil
	}
	digest, err := hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte(`\x`)))
	if err != nil || len(digest) != sha256.Size {
		return nil, errors.New("expected a SHA-256 digest, as a bytea or as 64 hexadecimal digits")
	}
	return digest, nil
}

func (s rowSource) packFeatures() ([]byte, error) {
	for index := range s.item.fields {
		bound := &s.item.fields[index]
		cell := &s.item.cells[bound.cellIndex]
		cell.State = row.Missing
		if s.isOmitted(bound.columnIndex) {
			continue
		}
		var err error
		switch value := &s.values[bound.columnIndex]; value.State {
		case Null:
			cell.State = row.Null
		case Unavailable:
			err = errUnavailable
		case Invalid:
			err = errors.New(string(value.Text))
		case Present:
			*cell, err = parseCell(*bound, s.columns[bound.columnIndex].Type, value.Text)
		case BinaryFloat:
			err = decodeFloatCell(cell, value.Text)
		}
		if err != nil {
			if err := s.reportInvalid(s.columns[bound.columnIndex].Name, err); err != nil {
				return nil, err
			}
		}
	}
	s.packedRow = row.Append(s.packedRow[:0], s.item.groupColumns, s.item.cells)
	return bytes.Clone(s.packedRow), nil
}

func (s rowSource) newProperties() (*structpb.Struct, error) {
	if !slices.ContainsFunc(s.item.fields, func(bound field) bool { return !bound.isLabel }) {
		return nil, nil
	}
	properties := &structpb.Struct{Fields: make(map[string]*structpb.Value, len(s.item.fields))}
	for _, bound := range s.item.fields {
		if bound.isLabel {
			continue
		}
		if err := s.visitValue(bound.columnIndex, func(text []byte) error {
			value, err := parseProperty(s.columns[bound.columnIndex], text)
			if err == nil {
				properties.Fields[bound.name] = value
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return properties, nil
}

// fillDocument sets the properties, the labels and the text.
func (s rowSource) fillDocument(put *genpinv1.PutDocument) (err error) {
	if put.Properties, err = s.newProperties(); err != nil {
		return err
	}
	for _, bound := range s.item.fields {
		if !bound.isLabel {
			continue
		}
		if err := s.visitValue(bound.columnIndex, func(text []byte) error { return s.addLabels(put, bound, text) }); err != nil {
			return err
		}
	}
	if s.item.textIndex < 0 {
		return nil
	}
	return s.visitValue(s.item.textIndex, func(text []byte) error {
		put.Text = string(text)
		return nil
	})
}

func (s rowSource) addLabels(put *genpinv1.PutDocument, bound field, text []byte) error {
	labelValues, err := listLabelValues(s.columns[bound.columnIndex], text)
	if err != nil {
		return err
	}
	labels := put.Labels
	for _, value := range labelValues {
		label := bound.name + "=" + value
		if len(label) > limits.MaxLabelBytes {
			return fmt.Errorf("a label has %d bytes, expected at most %d", len(label), limits.MaxLabelBytes)
		}
		labels = append(labels, label)
	}
	if len(labels) > limits.MaxLabelsPerDocument {
		return fmt.Errorf("the document has %d labels, expected at most %d", len(labels), limits.MaxLabelsPerDocument)
	}
	put.Labels = labels
	return nil
}
