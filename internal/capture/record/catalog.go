package record

import (
	"context"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// Cluster is the part of the client that a Catalog uses.
type Cluster interface {
	GetOutboxSchema(ctx context.Context) (*genpinv1.Schema, error)
	ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error)
}

// Reporter receives what passes without an error. Its functions must be safe for concurrent use.
type Reporter struct {
	// OnInvalid is as for mapping.Bind.
	OnInvalid func(outcome string, cause error)
	// OnMissingColumns gets the columns that a mapping names and the first row of its table lacks.
	OnMissingColumns func(table *mapping.Table, names []string)
}

// Catalog has the columns that the records of each table have shown. It is safe for concurrent use.
//
// A column keeps its index, and the first kind other than Untyped. The cluster's schema has every feature that the
// columns give.
type Catalog struct {
	file     *mapping.File
	cluster  Cluster
	reporter Reporter
	// firstRows reports the missing columns of each table once.
	firstRows []sync.Once
	// prototypes has a binding of each table with its key reservations. It converts no row.
	prototypes []*mapping.Binding

	mutex sync.Mutex
	// columns has those of each table. Its slices are replaced, never changed.
	columns       [][]mapping.Column
	clusterSchema *schema.Index
}

// NewCatalog returns a catalog with the columns that file names, and extends the cluster's schema for them.
func NewCatalog(ctx context.Context, file *mapping.File, cluster Cluster, reporter Reporter) (*Catalog, error) {
	c := &Catalog{file: file, cluster: cluster, reporter: reporter, firstRows: make([]sync.Once, len(file.Tables))}
	columns := make([][]mapping.Column, len(file.Tables))
	for index, table := range file.Tables {
		for _, name := range table.ListNamedColumns().All {
			columns[index] = append(columns[index], mapping.Column{Name: name, Type: mapping.Type{Kind: mapping.Untyped}})
		}
	}
	if err := c.setColumnsLocked(ctx, columns); err != nil {
		return nil, err
	}
	for index, table := range file.Tables {
		prototype, err := mapping.BindRecords(table, columns[index], c.clusterSchema, reporter.OnInvalid)
		if err != nil {
			return nil, err
		}
		c.prototypes = append(c.prototypes, prototype)
	}
	return c, mapping.ReserveKeys(c.prototypes)
}

// addColumns adds the columns that are new, and sets the kinds of those that were Untyped. The keys are indexes of tables.
func (c *Catalog) addColumns(ctx context.Context, additionsByTable map[int][]mapping.Column) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extended := slices.Clone(c.columns)
	hasChanged := false
	for tableIndex, additions := range additionsByTable {
		columns, err := mergeColumns(c.columns[tableIndex], additions)
		if err != nil {
			return err
		}
		if slices.Equal(columns, c.columns[tableIndex]) {
			continue
		}
		if _, err := mapping.BindRecords(c.file.Tables[tableIndex], columns, c.clusterSchema, nil); err != nil {
			return NewInvalidError("%v", err)
		}
		extended[tableIndex], hasChanged = columns, true
	}
	if !hasChanged {
		return nil
	}
	err := c.setColumnsLocked(ctx, extended)
	if apierror.GetReason(err) == apierror.LimitExceeded {
		return NewInvalidError("the record's new fields do not fit the schema: %v", err)
	}
	return err
}

// mergeColumns leaves known unchanged.
func mergeColumns(known, additions []mapping.Column) ([]mapping.Column, error) {
	columns := slices.Clone(known)
	indexByName := indexColumns(columns)
	for _, addition := range additions {
		index, isKnown := indexByName[addition.Name]
		switch {
		case isKnown && columns[index].Type.Kind == mapping.Untyped:
			columns[index] = addition
		case isKnown:
		case schema.CheckName("field", addition.Name) != nil:
			return nil, NewInvalidError("the name of a field must have 1 to %d bytes, without U+0000", limits.MaxNameBytes)
		case len(columns) >= limits.MaxColumnsPerGroup:
			return nil, NewInvalidError("the records have more than %d different fields", limits.MaxColumnsPerGroup)
		default:
			indexByName[addition.Name] = len(columns)
			columns = append(columns, addition)
		}
	}
	return columns, nil
}

func indexColumns(columns []mapping.Column) map[string]int {
	indexByName := make(map[string]int, len(columns))
	for index, column := range columns {
		indexByName[column.Name] = index
	}
	return indexByName
}

// setColumnsLocked extends the cluster's schema for columns, and then adopts them.
func (c *Catalog) setColumnsLocked(ctx context.Context, columns [][]mapping.Column) error {
	current, err := c.cluster.GetOutboxSchema(ctx)
	if err != nil {
		return err
	}
	extended := current
	isSchemaKnown := c.clusterSchema != nil && c.clusterSchema.Schema.Version == current.Version
	for index, table := range c.file.Tables {
		if isSchemaKnown && slices.Equal(columns[index], c.columns[index]) {
			continue
		}
		binding, err := mapping.BindRecords(table, columns[index], schema.NewIndex(extended), nil)
		if err != nil {
			return err
		}
		if extended, err = binding.ExtendSchema(extended); err != nil {
			return err
		}
	}
	if extended.Version != current.Version {
		if extended, err = c.cluster.ExtendSchema(ctx, extended); err != nil {
			return err
		}
	}
	c.columns = columns
	c.clusterSchema = schema.NewIndex(extended)
	return nil
}

// GetSchemaVersion returns the version of the cluster's schema that new bindings follow.
func (c *Catalog) GetSchemaVersion() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterSchema.Schema.Version
}

// bindTable returns a new binding of the table at index, and the columns that it was made for.
func (c *Catalog) bindTable(index int) (*mapping.Binding, []mapping.Column, error) {
	c.mutex.Lock()
	columns, clusterSchema := c.columns[index], c.clusterSchema
	c.mutex.Unlock()
	binding, err := c.prototypes[index].Rebind(slices.Clone(columns), clusterSchema)
	return binding, columns, err
}
