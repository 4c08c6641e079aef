package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/sourcelag"
	"github.com/bilmora/genpin/internal/yamlfile"
)

// namePattern is what PostgreSQL accepts as the name of a replication slot.
var namePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// File is a mapping file.
type File struct {
	// Name is the name of the stream and the publication, and begins that of the replication slot.
	Name   string   `yaml:"name"`
	Tables []*Table `yaml:"tables"`
	// MaxSourceLag is the lag above which reads of the mapped data fail, unless they have max_staleness.
	MaxSourceLag time.Duration `yaml:"max_source_lag"`
	// TrustedOwners are the roles of the source whose code may run with the privileges of capture's user.
	TrustedOwners []string `yaml:"trusted_owners"`
	// Format is that of a Kafka source's records: FormatJSON or FormatAvro. Empty means FormatJSON.
	Format string `yaml:"format"`
	// Debezium is set if a Kafka source's records have Debezium's envelope.
	Debezium *Debezium `yaml:"debezium"`
}

// Table holds the mappings of one source table.
type Table struct {
	Name      locatedString     `yaml:"table"`
	Schema    string            `yaml:"schema"`
	Features  []featureMapping  `yaml:"features"`
	Nodes     []nodeMapping     `yaml:"nodes"`
	Edges     []edgeMapping     `yaml:"edges"`
	Keys      []keyMapping      `yaml:"keys"`
	Documents []documentMapping `yaml:"documents"`
	Vectors   []vectorMapping   `yaml:"vectors"`
	OnInvalid string            `yaml:"on_invalid"`
	// Topic has the table's records, if the source is Kafka.
	Topic locatedString `yaml:"topic"`
	// KeyColumns are the columns in the key of a record without an envelope.
	KeyColumns []string `yaml:"key"`
	// HasFullReplicaIdentity states that a table of Debezium has REPLICA IDENTITY FULL, which not every record shows.
	HasFullReplicaIdentity bool `yaml:"replica_identity_full"`

	file  *File
	path  string
	items []itemMapping
	// hasPolicy is set if the file gives OnInvalid.
	hasPolicy bool
	// overlappingNodeShapes are those of the file's other node templates that an end of one of the table's edges can fit.
	overlappingNodeShapes []string
}

type featureMapping struct {
	Group   string            `yaml:"group"`
	ID      template          `yaml:"id"`
	Columns columnSelection   `yaml:"columns"`
	Rename  map[string]string `yaml:"rename"`
	Types   map[string]string `yaml:"types"`
}

type nodeMapping struct {
	Type       string            `yaml:"type"`
	ID         template          `yaml:"id"`
	Properties columnSelection   `yaml:"properties"`
	Rename     map[string]string `yaml:"rename"`
}

type edgeMapping struct {
	Type       string            `yaml:"type"`
	Source     template          `yaml:"source"`
	Target     template          `yaml:"target"`
	Reversible bool              `yaml:"reversible"`
	Properties columnSelection   `yaml:"properties"`
	Rename     map[string]string `yaml:"rename"`
}

type keyMapping struct {
	Name   string   `yaml:"name"`
	Value  template `yaml:"value"`
	Entity template `yaml:"entity"`
}

type vectorMapping struct {
	Name       string   `yaml:"name"`
	ID         template `yaml:"id"`
	Owner      template `yaml:"owner"`
	Vector     string   `yaml:"vector"`
	Text       string   `yaml:"text"`
	TextSHA256 string   `yaml:"text_sha256"`
	Dimension  uint32   `yaml:"dimension"`
	Metric     string   `yaml:"metric"`
}

type documentMapping struct {
	ID         template          `yaml:"id"`
	Owner      template          `yaml:"owner"`
	Text       string            `yaml:"text"`
	Vector     string            `yaml:"vector"`
	Labels     columnSelection   `yaml:"labels"`
	Properties columnSelection   `yaml:"properties"`
	Rename     map[string]string `yaml:"rename"`
	Dimension  uint32            `yaml:"dimension"`
	Metric     string            `yaml:"metric"`
}

// itemKind is the key of Table under which a mapping is listed.
type itemKind string

const (
	featureKind itemKind = "features"
	nodeKind    itemKind = "nodes"
	edgeKind    itemKind = "edges"
	// uniqueKeyKind has two templates like an edge, but the second, the entity, is not part of the stored key.
	uniqueKeyKind itemKind = "keys"
	documentKind  itemKind = "documents"
	vectorKind    itemKind = "vectors"
)

// itemMapping is the common form of the kinds of mapping.
type itemMapping struct {
	kind      itemKind
	name      string     // the group, type or vector
	templates []template // the id and an optional owner, or an edge's source and target
	selection columnSelection
	rename    map[string]string
	types     map[string]string
	// document also has the columns, the dimension and the metric of a named vector.
	document documentMapping
	// isTextDigest is set if document.Text names a column with the digest of a text.
	isTextDigest bool
	// isReversible is set if the schema must have the type of an edge in reversible_edge_types.
	isReversible bool
}

var (
	metricByName = map[string]genpinv1.Metric{
		"": genpinv1.Metric_METRIC_COSINE, "cosine": genpinv1.Metric_METRIC_COSINE, "inner_product": genpinv1.Metric_METRIC_INNER_PRODUCT,
	}
	columnTypeByName = map[string]genpinv1.ColumnType{
		"float32": genpinv1.ColumnType_COLUMN_TYPE_FLOAT32, "float64": genpinv1.ColumnType_COLUMN_TYPE_FLOAT64,
		"int64": genpinv1.ColumnType_COLUMN_TYPE_INT64, "bool": genpinv1.ColumnType_COLUMN_TYPE_BOOL,
		"string": genpinv1.ColumnType_COLUMN_TYPE_STRING,
	}
)

// locatedString is a string with its line in the file.
type locatedString struct {
	Value string
	line  int
}

func (s *locatedString) UnmarshalYAML(node *yaml.Node) error {
	s.line = node.Line
	return node.Decode(&s.Value)
}

// columnSelection is "all" or a list of column names.
type columnSelection struct {
	isAll bool
	names []string
}

func (s *columnSelection) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.SequenceNode {
		return node.Decode(&s.names)
	}
	if s.isAll = node.Value == "all"; !s.isAll {
		return fmt.Errorf("line %d: expected all or a list of columns such as [a, b], got %q", node.Line, node.Value)
	}
	return nil
}

// Load reads a mapping file.
func Load(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read mapping file: %w", err)
	}
	return Parse(path, content)
}

// Parse decodes the content of the mapping file at path, and checks all that does not depend on the source.
func Parse(path string, content []byte) (*File, error) {
	file := &File{Name: "genpin", MaxSourceLag: limits.DefaultMaxSourceLag}
	if err := yamlfile.Decode("mapping file", path, content, file); err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yamlfile.Decode("mapping file", path, content, &document); err != nil {
		return nil, err
	}
	if null := findNullName(&document, ""); null != nil {
		return nil, fmt.Errorf("%s:%d: %s is YAML's null value; write %[3]q in quotes if it is a name, or else remove it", path, null.Line, null.Value)
	}
	if key := findNullOwner(&document); key != nil {
		return nil, fmt.Errorf("%s:%d: owner has no value; give it a template in quotes, "+
			"or remove it if every reader may see these documents", path, key.Line)
	}
	if !namePattern.MatchString(file.Name) {
		return nil, fmt.Errorf("%s: name %q must have 1 to 63 lowercase letters, digits or underscores", path, file.Name)
	}
	if err := sourcelag.CheckMaxLag(file.MaxSourceLag); err != nil {
		return nil, fmt.Errorf("%s: %s", path, apierror.FromError(err).Message)
	}
	if len(file.Tables) == 0 {
		return nil, fmt.Errorf("%s: tables is empty", path)
	}
	isListed, tableByKeySpace := map[[2]string]bool{}, map[string]*Table{}
	for index, table := range file.Tables {
		if table == nil || table.Name.Value+table.Topic.Value == "" {
			return nil, fmt.Errorf("%s: tables[%d] needs the key \"table\", or \"topic\" for Kafka", path, index)
		}
		table.file, table.path = file, path
		if table.Name.Value == "" {
			table.Name = table.Topic
		} else {
			table.Schema = cmp.Or(table.Schema, "public")
		}
		if err := table.complete(); err != nil {
			return nil, table.Errorf("%w", err)
		}
		qualifiedName := [2]string{table.Schema, table.Name.Value}
		if isListed[qualifiedName] {
			return nil, table.Errorf("the table is listed twice; list all its mappings in one entry")
		}
		isListed[qualifiedName] = true
		for _, item := range table.items {
			keySpace := item.getKeySpace()
			if other := tableByKeySpace[keySpace]; other != nil {
				return nil, table.Errorf("%s: another mapping, of table %s, can produce the same ids; give each its own prefix, group or edge type", &item, other)
			}
			tableByKeySpace[keySpace] = table
		}
	}
	for _, table := range file.Tables {
		for _, edge := range table.Edges {
			table.overlappingNodeShapes = slices.Concat(table.overlappingNodeShapes,
				file.listOverlappingNodeShapes(&edge.Source), file.listOverlappingNodeShapes(&edge.Target))
		}
	}
	return file, nil
}

// findNullName returns the first unquoted null or ~ within node that stands for a name, which the decoder would drop.
// key is the last mapping key above node.
func findNullName(node *yaml.Node, key string) *yaml.Node {
	for index, child := range node.Content {
		childKey := key
		isName := slices.Contains([]string{"columns", "properties", "labels", "rename", "types"}, key)
		if node.Kind == yaml.MappingNode && index%2 == 1 {
			childKey = node.Content[index-1].Value
			isName = isName || slices.Contains([]string{"name", "table", "schema", "text", "text_sha256", "vector"}, childKey)
		}
		if isName && child.ShortTag() == "!!null" && child.Value != "" {
			return child
		}
		if null := findNullName(child, childKey); null != nil {
			return null
		}
	}
	return nil
}

// findNullOwner returns the first key "owner" within node whose value is null. The decoder would treat it as absent,
// and so make own documents shared.
func findNullOwner(node *yaml.Node) *yaml.Node {
	for index, child := range node.Content {
		isOwnerKey := node.Kind == yaml.MappingNode && index%2 == 0 && child.Value == "owner"
		if isOwnerKey && node.Content[index+1].ShortTag() == "!!null" {
			return child
		}
		if key := findNullOwner(child); key != nil {
			return key
		}
	}
	return nil
}

func (f *File) listOverlappingNodeShapes(id *template) (shapes []string) {
	for _, table := range f.Tables {
		for _, node := range table.Nodes {
			if shape := node.ID.getShape(); shape != id.getShape() && id.canOverlap(&node.ID) {
				shapes = append(shapes, shape)
			}
		}
	}
	return shapes
}

func (t *Table) complete() error {
	for _, m := range t.Features {
		t.items = append(t.items, itemMapping{kind: featureKind, name: m.Group, templates: []template{m.ID}, selection: m.Columns, rename: m.Rename, types: m.Types})
	}
	for _, m := range t.Nodes {
		t.items = append(t.items, itemMapping{kind: nodeKind, name: m.Type, templates: []template{m.ID}, selection: m.Properties, rename: m.Rename})
	}
	for _, m := range t.Edges {
		t.items = append(t.items, itemMapping{
			kind: edgeKind, name: m.Type, templates: []template{m.Source, m.Target}, selection: m.Properties, rename: m.Rename,
			isReversible: m.Reversible,
		})
	}
	for _, m := range t.Keys {
		t.items = append(t.items, itemMapping{kind: uniqueKeyKind, name: m.Name, templates: []template{m.Value, m.Entity}})
	}
	for _, m := range t.Documents {
		t.items = append(t.items, itemMapping{
			kind: documentKind, templates: listDocumentTemplates(m.ID, m.Owner), selection: m.Labels, rename: m.Rename, document: m,
		})
	}
	for _, m := range t.Vectors {
		if (m.Text == "") == (m.TextSHA256 == "") {
			return errors.New("vectors: exactly one of text and text_sha256 must name a column, which says what the vector was computed from")
		}
		columns := documentMapping{Text: m.Text + m.TextSHA256, Vector: m.Vector, Dimension: m.Dimension, Metric: m.Metric}
		t.items = append(t.items, itemMapping{
			kind: vectorKind, name: m.Name, templates: listDocumentTemplates(m.ID, m.Owner), document: columns,
			isTextDigest: m.TextSHA256 != "",
		})
	}
	t.hasPolicy = t.OnInvalid != ""
	t.OnInvalid = cmp.Or(t.OnInvalid, policyMark)
	switch {
	case len(t.items) == 0:
		return errors.New("expected at least one of features, nodes, edges, keys, documents and vectors")
	case !slices.Contains([]string{policyMark, policyOmit, policyStop}, t.OnInvalid):
		return fmt.Errorf("on_invalid %q must be mark, omit or stop", t.OnInvalid)
	}
	for _, item := range t.items {
		if err := item.check(); err != nil {
			return fmt.Errorf("%s: %w", item.kind, err)
		}
	}
	return nil
}

func listDocumentTemplates(id, owner template) []template {
	if owner.text == "" {
		return []template{id}
	}
	return []template{id, owner}
}

func (m *itemMapping) check() error {
	nameKey, idKeys := "type", []string{"id"}
	switch m.kind {
	case featureKind:
		nameKey = "group"
		if !m.selection.isAll && len(m.selection.names) == 0 {
			return errors.New("columns must be all or a list of columns")
		}
	case edgeKind:
		idKeys = []string{"source", "target"}
	case uniqueKeyKind:
		nameKey = "name"
		idKeys = []string{"value", "entity"}
	case documentKind:
		if m.document.Vector == "" && (m.document.Dimension != 0 || m.document.Metric != "") {
			return errors.New("vector must name a column if dimension or metric is set")
		}
	case vectorKind:
		nameKey = "name"
		if m.document.Vector == "" {
			return errors.New("vector must name a column")
		}
	}
	if _, isKnown := metricByName[m.document.Metric]; !isKnown {
		return fmt.Errorf("metric %q must be cosine or inner_product", m.document.Metric)
	}
	if err := schema.CheckName(nameKey, m.name); err != nil && m.kind != documentKind {
		return errors.New(err.Message)
	}
	for index, key := range idKeys {
		if m.templates[index].text == "" {
			return fmt.Errorf("%s must be a template such as \"customer-{id}\"", key)
		}
	}
	for column, typeName := range m.types {
		if _, isKnown := columnTypeByName[typeName]; !isKnown {
			return fmt.Errorf("types: %q of column %q must be float32, float64, int64, bool or string", typeName, column)
		}
	}
	return nil
}

// countStoredTemplates returns how many of the first templates give the key under which the item is stored.
func (m *itemMapping) countStoredTemplates() int {
	if m.kind == uniqueKeyKind {
		return 1
	}
	return len(m.templates)
}

// getKeySpace returns equal strings for two mappings whose keys differ only in the columns that fill them.
func (m *itemMapping) getKeySpace() string {
	parts := []string{string(m.kind)}
	if m.kind != nodeKind { // A node's type is not part of its key.
		parts = append(parts, m.name)
	}
	for _, id := range m.templates[:m.countStoredTemplates()] {
		parts = append(parts, id.getShape())
	}
	return strings.Join(parts, "\x00")
}

func (m *itemMapping) String() string {
	text := strings.TrimSpace(string(m.kind) + " " + m.name)
	for _, id := range m.templates {
		text += fmt.Sprintf(" %q", id.text)
	}
	return text
}

// FormatDefinition describes all of the table's mappings that determines its items, whatever their order in the file.
func (t *Table) FormatDefinition() string {
	// Whatever policyStop has saved, policyMark saves too, and both remove a mark. A change between them needs no copy.
	policy := policyStop
	if t.OnInvalid == policyOmit {
		policy = policyOmit
	}
	definitions := append([]string{policy}, t.overlappingNodeShapes...)
	for _, item := range t.items {
		definition := fmt.Sprintf("%s %t %q %q %q %q %q", &item, item.selection.isAll, item.selection.names,
			item.rename, item.types, item.document.Text, item.document.Vector)
		// A mapping without them keeps the definition that checkpoints have recorded.
		if properties := item.document.Properties; properties.isAll || len(properties.names) > 0 {
			definition += fmt.Sprintf(" %t %q", properties.isAll, properties.names)
		}
		if item.isTextDigest {
			definition += " sha256"
		}
		definitions = append(definitions, definition)
	}
	slices.Sort(definitions)
	return strings.Join(definitions, "\n")
}

// String returns the qualified name of the table, or its topic if it has no name.
func (t *Table) String() string {
	if t.Schema == "" {
		return t.Name.Value
	}
	return t.Schema + "." + t.Name.Value
}

// ForgetFile leaves the table's name and line out of later errors. It is for a mapping that stands for a command's flags.
func (t *Table) ForgetFile() { t.path = "" }

// Errorf returns an error that names the table and its line in the mapping file.
func (t *Table) Errorf(format string, arguments ...any) error {
	if t.path == "" {
		return fmt.Errorf("%w", fmt.Errorf(format, arguments...))
	}
	return fmt.Errorf("%s:%d: table %s: %w", t.path, t.Name.line, t, fmt.Errorf(format, arguments...))
}
