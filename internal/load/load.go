// Package load saves the rows of Parquet, CSV and JSON Lines files in a cluster.
//
// A load reads its files to find the columns' kinds, again to check every row, and once more to save them. So a file
// with a bad row changes nothing. The check also gives a digest of the rows and the mapping, by which a run with the same
// input continues an interrupted one. The backfills get a source marker from the start of the run, and overwrite no later
// live write. They begin before the first read if they can, so that few of those writes have to be read from the log.
package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/tablefile"
)

// Options describes one load.
type Options struct {
	Client *client.Client
	// CallTimeout bounds the calls that precede the first write.
	CallTimeout time.Duration
	// Locations are paths or s3:// URLs, of files or directories.
	Locations []string
	// SelectMapping returns the mapping for files that have the named columns. Before the files are read, columnNames
	// is nil, and only the templates of the result count.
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
	// backfills is nil for a replacement of documents.
	backfills *backfillSet
	// digest identifies the rows that were checked, and the mapping.
	digest uint64
	// batchDigests has the digest of each checked batch.
	batchDigests []uint64
	result       Result
}

// Run loads the files. After an error, or the end of ctx, another run with the same input continues the load.
func Run(ctx context.Context, options Options) (Result, error) {
	l := &loader{Options: options}
	input, err := tablefile.ListInput(ctx, l.Locations)
	if err == nil {
		err = l.planBackfills(input)
	}
	if err == nil && l.backfills != nil {
		err = l.loadWithBackfills(ctx, input)
	} else if err == nil {
		if err = l.checkInput(ctx, input); err == nil {
			err = l.replaceDocuments(ctx)
		}
	}
	if err != nil {
		return Result{}, err
	}
	l.waitForPublication(ctx)
	return l.result, nil
}

func (l *loader) loadWithBackfills(ctx context.Context, input tablefile.Input) error {
	current, err := l.fetchSchema(ctx)
	if err != nil {
		return err
	}
	if l.backfills.startMarker, err = retryCall(ctx, func() (uint64, error) { return l.Client.CreateSourceMarker(ctx) }); err != nil {
		return err
	}
	// A group can be replaced only once it exists, and a bad row must not leave a new one behind.
	if group := l.backfills.replacedGroup; group == "" || schema.NewIndex(current).GetGroup(group) != nil {
		err = l.backfills.begin(ctx)
	}
	if err == nil {
		stopRenewal := l.backfills.startRenewal(ctx)
		err = l.checkInput(ctx, input)
		stopRenewal()
	}
	if err != nil {
		return l.backfills.abandon(ctx, err)
	}
	return l.runBackfills(ctx)
}

func (l *loader) fetchSchema(ctx context.Context) (*genpinv1.Schema, error) {
	ctx, cancel := context.WithTimeout(ctx, l.CallTimeout)
	defer cancel()
	current, err := l.Client.GetOutboxSchema(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	return current, nil
}

// checkInput checks every row, and then extends the cluster's schema for them.
func (l *loader) checkInput(ctx context.Context, input tablefile.Input) error {
	current, err := l.prepare(ctx, input)
	if err != nil {
		return err
	}
	if err := l.checkRows(ctx); err != nil {
		return fmt.Errorf("%w\nnothing was saved", err)
	}
	if l.schema.Version == current.Version {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.CallTimeout)
	defer cancel()
	if l.schema, err = l.Client.ExtendSchema(ctx, l.schema); err != nil {
		return fmt.Errorf("add the mapping's groups, columns and vectors to the schema: %w", err)
	}
	return nil
}

// prepare binds the mapping to the files' columns, and returns the cluster's schema.
func (l *loader) prepare(ctx context.Context, input tablefile.Input) (current *genpinv1.Schema, err error) {
	if current, err = l.fetchSchema(ctx); err != nil {
		return nil, err
	}
	l.Progress.BeginPhase("inspecting", -1)
	if l.table, err = input.Inspect(ctx, l.Progress.AddRows); err != nil {
		return nil, err
	}
	if l.table.RowCount == 0 {
		return nil, errors.New("the input has no row; a CSV file needs a header, and rows after it")
	}
	names := []string{}
	for _, column := range l.table.ListColumns() {
		names = append(names, column.Name)
	}
	if l.mapping, err = l.SelectMapping(names); err != nil {
		return nil, err
	}
	if err := l.table.UseAsVectors(ctx, l.mapping.ListNamedColumns().Vectors); err != nil {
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
	l.schema, err = binding.ExtendSchema(current)
	return current, err
}

func (l *loader) bindColumns(onInvalid func(outcome string, cause error)) (*mapping.Binding, error) {
	binding, err := mapping.Bind(l.mapping, l.table.ListColumns(), onInvalid)
	if err != nil {
		return nil, err
	}
	binding.AdoptFeatureTypes(l.schema)
	return binding, binding.ReserveFileKeys()
}

// planBackfills sets keySpaces and, unless the load replaces documents, backfills. Their name has the files' base
// names and sizes, which are known before the first read and survive a copy.
func (l *loader) planBackfills(input tablefile.Input) error {
	outline, err := l.SelectMapping(nil)
	if err != nil {
		return err
	}
	l.keySpaces = outline.ListKeySpaces()
	var stores []genpinv1.Store
	for _, space := range l.keySpaces {
		stores = append(stores, space.GetStore())
	}
	slices.Sort(stores)
	stores = slices.Compact(stores)
	// They end in the opposite order.
	slices.Reverse(stores)
	identity := fmt.Sprint(l.IsReplacement, outline.FormatDefinition(), input.DescribeFiles())
	backfills := &backfillSet{Options: &l.Options, stores: stores, namePrefix: fmt.Sprintf("load-%016x", xxhash.Sum64String(identity))}
	switch {
	case !l.IsReplacement:
	case len(l.keySpaces) == 1 && stores[0] == genpinv1.Store_STORE_FEATURE:
		backfills.replacedGroup = l.keySpaces[0].Name
	case len(stores) == 1 && stores[0] == genpinv1.Store_STORE_DOCUMENT:
		return nil
	default:
		return outline.Errorf("--replace needs a mapping with exactly one feature group, or with only documents and vectors")
	}
	l.backfills = backfills
	return nil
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

// formatName returns the name of the load's stream.
func (l *loader) formatName() string { return fmt.Sprintf("load-%016x", l.digest) }
