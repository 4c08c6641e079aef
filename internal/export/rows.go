package export

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"gocloud.dev/blob"
	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
	"github.com/bilmora/genpin/row"
	"github.com/bilmora/genpin/storekit"
)

var (
	textNode         = parquet.String()
	optionalTextNode = parquet.Optional(textNode)
	vectorNode       = parquet.Optional(parquet.List(parquet.Leaf(parquet.FloatType)))

	nodeColumns     = []column{{"id", textNode}, {"type", textNode}, {"properties", parquet.JSON()}}
	edgeColumns     = []column{{"source_id", textNode}, {"type", textNode}, {"target_id", textNode}, {"properties", parquet.JSON()}}
	keyColumns      = []column{{"name", textNode}, {"value", textNode}, {"entity_id", textNode}}
	documentColumns = []column{
		{"id", textNode}, {"owner_id", optionalTextNode}, {"text", textNode}, {"labels", parquet.Optional(parquet.List(textNode))},
		{"properties", parquet.JSON()}, {"vector", vectorNode},
	}
	vectorColumns = []column{{"id", textNode}, {"owner_id", optionalTextNode}, {"text_sha256", textNode}, {"vector", vectorNode}}
	markColumns   = []column{{"store", textNode}, {"item", textNode}, {"row", textNode}, {"column", textNode}, {"cause", textNode}}

	nodeByColumnType = map[genpinv1.ColumnType]parquet.Node{
		genpinv1.ColumnType_COLUMN_TYPE_FLOAT32: parquet.Leaf(parquet.FloatType),
		genpinv1.ColumnType_COLUMN_TYPE_FLOAT64: parquet.Leaf(parquet.DoubleType),
		genpinv1.ColumnType_COLUMN_TYPE_INT64:   parquet.Int(64),
		genpinv1.ColumnType_COLUMN_TYPE_BOOL:    parquet.Leaf(parquet.BooleanType),
		genpinv1.ColumnType_COLUMN_TYPE_STRING:  textNode,
	}
)

// maxFileNameBytes is the limit of the common file systems.
const maxFileNameBytes = 255

// formatDirectoryName returns name as one element of a path, which no reader of Parquet skips or takes for a partition.
// Only a shortened result has a "+".
func formatDirectoryName(name string) string {
	escaped := strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	if first := escaped[0]; first == '.' || first == '_' {
		escaped = fmt.Sprintf("%%%02X%s", first, escaped[1:])
	}
	if len(escaped) > maxFileNameBytes {
		suffix := fmt.Sprintf("+%.8x", sha256.Sum256([]byte(name)))
		return escaped[:maxFileNameBytes-len(suffix)] + suffix
	}
	return escaped
}

// rowDecoder adds the stored rows of one shard to its files.
type rowDecoder struct {
	store  genpinv1.Store
	schema *schema.Index
	files  *shardFiles

	fileByGroup map[*schema.Group]*tableFile
	cells       []row.Cell
	// properties has the JSON of the current chunk.
	properties []byte
}

func newRowDecoder(ctx context.Context, bucket *blob.Bucket, store genpinv1.Store, shard uint32, current *genpinv1.Schema) *rowDecoder {
	featureCount := 0
	if store == genpinv1.Store_STORE_FEATURE {
		for _, group := range current.FeatureGroups {
			featureCount += len(group.Columns)
		}
	}
	files := newShardFiles(ctx, bucket, fmt.Sprintf("%s-%05d.parquet", apierror.GetStoreName(store), shard), featureCount)
	return &rowDecoder{store: store, schema: schema.NewIndex(current), files: files, fileByGroup: map[*schema.Group]*tableFile{}}
}

func (d *rowDecoder) addChunk(chunk []byte) error {
	d.properties = d.properties[:0]
	if err := storekit.VisitVersions(chunk, d.addRow); err != nil {
		return fmt.Errorf("export the %s store: %w", apierror.GetStoreName(d.store), err)
	}
	return d.files.writeValues(len(chunk))
}

// addRow is the inverse of the table in the comment on Mutation. It leaves out what the schema has dropped.
func (d *rowDecoder) addRow(version storekit.Version) error {
	var group *schema.Group
	var document storekit.DocumentRow
	isDropped := false
	switch d.store {
	case genpinv1.Store_STORE_FEATURE:
		if group = d.schema.GetGroup(string(version.Subkey)); group == nil {
			return fmt.Errorf("the schema has no feature group %q", version.Subkey)
		}
		isDropped = group.IsDropped()
	case genpinv1.Store_STORE_DOCUMENT:
		document = storekit.DecodeDocumentRow(version.Key, version.Subkey)
		isDropped = document.VectorName != "" && !d.hasVector(document.VectorName)
	}
	switch {
	case isDropped:
		return nil
	case storekit.IsMark(version.Value):
		return d.addMark(version.Value)
	case group != nil:
		return d.addFeatures(group, version)
	case d.store == genpinv1.Store_STORE_GRAPH:
		return d.addGraphRow(version)
	case document.VectorName != "":
		return d.addVector(document, version.Value)
	}
	return d.addDocument(document, version.Value)
}

func (d *rowDecoder) hasVector(name string) bool {
	vector := d.schema.FindVector(name)
	return vector != nil && vector.EndGeneration == 0
}

// addTexts adds a row whose first columns are texts, and returns the file for the others.
func (d *rowDecoder) addTexts(directory string, columns []column, texts ...[]byte) (*tableFile, error) {
	file, err := d.files.getFile(directory, columns)
	if err != nil {
		return nil, err
	}
	for _, text := range texts {
		file.addRequired(parquet.ByteArrayValue(text))
	}
	if len(texts) == len(columns) {
		file.endRow()
	}
	return file, nil
}

// formatProperties returns the JSON of an encoded Struct, which is valid until the next chunk.
func (d *rowDecoder) formatProperties(encoded []byte) (text []byte, err error) {
	start := len(d.properties)
	if d.properties, err = wire.AppendJSONStruct(d.properties, encoded); err != nil {
		return nil, err
	}
	return d.properties[start:], nil
}

func (d *rowDecoder) addMark(value []byte) error {
	mark, err := schema.DecodeMark(value)
	if err == nil {
		_, err = d.addTexts("invalid", markColumns, []byte(apierror.GetStoreName(d.store)), []byte(schema.DescribeItem(mark.Item)),
			[]byte(mark.Row), []byte(mark.Column), []byte(mark.Cause))
	}
	return err
}

// listFeatureColumns puts underscores before entity_id while a feature has its name.
func listFeatureColumns(group *schema.Group) []column {
	columns := []column{{"entity_id", textNode}}
	for _, feature := range group.Columns {
		if feature.EndGeneration == 0 {
			columns = append(columns, column{feature.Name, parquet.Optional(nodeByColumnType[feature.Type])})
		}
	}
	for slices.ContainsFunc(columns[1:], func(other column) bool { return strings.EqualFold(other.name, columns[0].name) }) {
		columns[0].name = "_" + columns[0].name
	}
	return columns
}

func (d *rowDecoder) addFeatures(group *schema.Group, version storekit.Version) (err error) {
	file := d.fileByGroup[group]
	if file == nil {
		if file, err = d.files.getFile("features/"+formatDirectoryName(group.Name), listFeatureColumns(group)); err != nil {
			return err
		}
		d.fileByGroup[group] = file
	}
	if d.cells, err = row.Decode(d.cells, group.Columns, version.Value); err != nil {
		return err
	}
	file.addRequired(parquet.ByteArrayValue(version.Key))
	for index, feature := range group.Columns {
		if feature.EndGeneration == 0 {
			file.addOptional(newFeatureValue(feature.Type, &d.cells[index]))
		}
	}
	file.endRow()
	return d.files.countFeatures(len(file.values))
}

func newFeatureValue(columnType genpinv1.ColumnType, cell *row.Cell) parquet.Value {
	if cell.State != row.Present {
		return parquet.NullValue()
	}
	switch columnType {
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
		return parquet.FloatValue(float32(cell.Float))
	case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
		return parquet.DoubleValue(cell.Float)
	case genpinv1.ColumnType_COLUMN_TYPE_INT64:
		return parquet.Int64Value(cell.Int)
	case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
		return parquet.BooleanValue(cell.Bool)
	}
	return newTextValue(cell.String)
}

// findField returns the content of a field of an encoded message, or nil.
func findField(message []byte, number protowire.Number) []byte {
	for fields := (wire.Reader{Rest: message}); fields.Next(); {
		if fields.Number == number {
			return fields.Bytes
		}
	}
	return nil
}

func (d *rowDecoder) addGraphRow(version storekit.Version) error {
	if name, isKey := schema.CutKeySubkey(version.Subkey); isKey {
		entityID, err := schema.DecodeKeyEntity(version.Value)
		if err == nil {
			_, err = d.addTexts("keys", keyColumns, []byte(name), version.Key, []byte(entityID))
		}
		return err
	}
	if edgeType, targetID, isEdge := bytes.Cut(version.Subkey, []byte{0}); isEdge {
		properties, err := d.formatProperties(version.Value)
		if err == nil {
			_, err = d.addTexts("edges", edgeColumns, version.Key, edgeType, targetID, properties)
		}
		return err
	}
	properties, err := d.formatProperties(findField(version.Value, fieldnumber.NodeProperties))
	if err == nil {
		_, err = d.addTexts("nodes", nodeColumns, version.Key, findField(version.Value, fieldnumber.NodeType), properties)
	}
	return err
}

func addComponents(file *tableFile, vector []float32) {
	file.addList(len(vector), true, func(index int) parquet.Value { return parquet.FloatValue(vector[index]) })
}

func (d *rowDecoder) addDocument(document storekit.DocumentRow, value []byte) error {
	var stored genpinv1.StoredDocument
	if err := stored.UnmarshalVT(value); err != nil {
		return err
	}
	if !d.hasVector("") {
		stored.Vector = nil
	}
	properties, err := d.formatProperties(findField(value, fieldnumber.StoredDocumentProperties))
	if err != nil {
		return err
	}
	file, err := d.addTexts("documents", documentColumns, []byte(document.ID))
	if err != nil {
		return err
	}
	file.addOptional(newOptionalText(document.OwnerID))
	file.addRequired(newTextValue(stored.Text))
	file.addList(len(stored.Labels), false, func(index int) parquet.Value { return newTextValue(stored.Labels[index]) })
	file.addRequired(parquet.ByteArrayValue(properties))
	addComponents(file, stored.Vector)
	file.endRow()
	return nil
}

func (d *rowDecoder) addVector(document storekit.DocumentRow, value []byte) error {
	var stored genpinv1.StoredVector
	if err := stored.UnmarshalVT(value); err != nil {
		return err
	}
	file, err := d.addTexts("vectors/"+formatDirectoryName(document.VectorName), vectorColumns, []byte(document.ID))
	if err != nil {
		return err
	}
	file.addOptional(newOptionalText(document.OwnerID))
	file.addRequired(newTextValue(hex.EncodeToString(stored.TextSha256)))
	addComponents(file, stored.Vector)
	file.endRow()
	return nil
}
