// Package load saves the rows of Parquet, CSV and JSON Lines files in a cluster.
//
// A load reads its files to find the columns' kinds, again to check every row, and once more to save them. So a file
// with a bad row changes nothing. The check also gives a digest of the rows and the mapping, which names the load in the
// cluster: a run with the same input continues an interrupted one.
package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/tablefile"
)

// Options describes one load.
type Options struct {
	Client *client.Client
	// CallTimeout bounds the calls that precede the first write.
	CallTimeout time.Duration
	// Locations are paths or s3:// URLs, of files or directories.
	Locations []string
	// SelectMapping returns the mapping for files that have the named columns.
	SelectMapping func(columnNames []string) (*mapping.Table, error)
	// IsReplacement makes the mapping's one feature group, or its documents, exactly the files, in one generation.
	IsReplacement bool
	Progress      Progress
}

// Progress shows what a load does. Its methods are called by one goroutine at a time.
type Progress interface {
	// BeginPhase starts a count of rows. rowCount is -1 if it is unknown.
	BeginPhase(activity string, rowCount int64)
	AddRows(count int)
	// Warn reports why the load waits, or a value that the mapping lets it mark or omit.
	Warn(message string)
}

// Result describes a finished load. The generation is a JSON string, as everywhere in the API.
type Result struct {
	RowCount int64 `json:"row_count"`
	// InvalidValueCount counts the values that were marked or omitted, as the mapping's on_invalid permits.
	InvalidValueCount int64 `json:"invalid_value_count,omitempty"`
	// DeletedCount counts the documents and vectors that a replacement has deleted.
	DeletedCount int    `json:"deleted_count,omitempty"`
	Generation   uint64 `json:"generation,string"`
	SessionToken string `json:"session_token"`
}

// loader is one run.
type loader struct {
	Options
	table   *tablefile.Table
	mapping *mapping.Table
	// schema has what the mapping needs.
	schema    *genpinv1.Schema
	keySpaces []mapping.KeySpace
	// digest identifies the rows that were checked, and the mapping.
	digest uint64
	// batchDigests has the digest of each checked batch.
	batchDigests []uint64
	result       Result
}

// Run loads the files. After an error, or the end of ctx, another run with the same input continues the load.
func Run(ctx context.Context, options Options) (Result, error) {
	l := &loader{Options: options}
	current, err := l.prepare(ctx)
	if err != nil {
		return Result{}, err
	}
	save, err := l.selectWriter()
	if err != nil {
		return Result{}, err
	}
	if err := l.checkRows(ctx); err != nil {
		return Result{}, fmt.Errorf("%w\nnothing was saved", err)
	}
	if l.schema.Version != current.Version {
		callContext, cancel := context.WithTimeout(ctx, l.CallTimeout)
		defer cancel()
		if l.schema, err = l.Client.ExtendSchema(callContext, l.schema); err != nil {
			return Result{}, fmt.Errorf("add the mapping's groups, columns and vectors to the schema: %w", err)
		}
	}
	err = save(ctx)
	return l.result, err
}

// prepare binds the mapping to the files' columns, and returns the cluster's schema.
func (l *loader) prepare(ctx context.Context) (current *genpinv1.Schema, err error) {
	callContext, cancel := context.WithTimeout(ctx, l.CallTimeout)
	defer cancel()
	if current, err = l.Client.GetOutboxSchema(callContext); err != nil {
		return nil, fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	l.Progress.BeginPhase("inspecting", -1)
	if l.table, err = tablefile.Inspect(ctx, l.Locations, l.Progress.AddRows); err != nil {
		return nil, err
	}
	if l.table.RowCount == 0 {
		return nil, errors.New("the input has no row; a CSV file needs a header, and rows after it")
	}
	var names []string
	for _, column := range l.table.ListColumns() {
		names = append(names, column.Name)
	}
	if l.mapping, err = l.SelectMapping(names); err != nil {
		return nil, err
	}
	l.schema = current
	binding, err := l.bindColumns(nil)
	if err != nil {
		return nil, fmt.Errorf("%w\nthe input has the columns %.40q", err, names[:min(len(names), 100)])
	}
	if err := l.table.SelectColumns(binding.ListColumnUses()); err != nil {
		return nil, err
	}
	if binding, err = l.bindColumns(nil); err != nil {
		return nil, err
	}
	l.keySpaces = binding.ListKeySpaces()
	l.schema, err = binding.ExtendSchema(current)
	return current, err
}

func (l *loader) bindColumns(onInvalid func(outcome string, cause error)) (*mapping.Binding, error) {
	binding, err := mapping.Bind(l.mapping, l.table.ListColumns(), onInvalid)
	if err != nil {
		return nil, err
	}
	binding.AdoptFeatureTypes(l.schema)
	return binding, mapping.ReserveKeys([]*mapping.Binding{binding})
}

// selectWriter returns the function that saves the rows.
func (l *loader) selectWriter() (func(context.Context) error, error) {
	var stores []genpinv1.Store
	for _, space := range l.keySpaces {
		stores = append(stores, space.GetStore())
	}
	slices.Sort(stores)
	stores = slices.Compact(stores)
	switch {
	case !l.IsReplacement:
		return func(ctx context.Context) error { return l.runBackfills(ctx, stores, "") }, nil
	case len(l.keySpaces) == 1 && stores[0] == genpinv1.Store_STORE_FEATURE:
		return func(ctx context.Context) error { return l.runBackfills(ctx, stores, l.keySpaces[0].Name) }, nil
	case len(stores) == 1 && stores[0] == genpinv1.Store_STORE_DOCUMENT:
		return l.replaceDocuments, nil
	}
	return nil, l.mapping.Errorf("--replace needs a mapping with exactly one feature group, or with only documents and vectors")
}

// checkRows converts every row, and sets the digest and the result's counts.
func (l *loader) checkRows(ctx context.Context) (err error) {
	const maxWarningCount = 10
	l.Progress.BeginPhase("checking", l.table.RowCount)
	l.digest, err = l.convertRows(ctx, func(batch *convertedBatch) error {
		l.batchDigests = append(l.batchDigests, batch.digest)
		l.result.RowCount += int64(batch.rowCount)
		for _, warning := range batch.warnings {
			if l.result.InvalidValueCount++; l.result.InvalidValueCount <= maxWarningCount {
				l.Progress.Warn(warning)
			}
		}
		return nil
	})
	return err
}

// saveRows is convertRows that fails unless the rows are those that were checked. save gets no other rows, because a
// later run with the checked input would keep them.
func (l *loader) saveRows(ctx context.Context, save func(*convertedBatch) error) error {
	l.Progress.BeginPhase("loading", l.result.RowCount)
	digest, err := l.convertRows(ctx, func(batch *convertedBatch) error {
		if batch.number > uint64(len(l.batchDigests)) || batch.digest != l.batchDigests[batch.number-1] {
			return tablefile.ErrInputChanged
		}
		return save(batch)
	})
	if err == nil && digest != l.digest {
		return tablefile.ErrInputChanged
	}
	return err
}

// formatName returns the name of the load's stream, and the start of those of its backfills.
func (l *loader) formatName() string { return fmt.Sprintf("load-%016x", l.digest) }
