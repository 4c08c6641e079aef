package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/tablefile"
	"github.com/bilmora/genpin/internal/wait"
)

// maxConverterCount converters keep up with the one goroutine that reads.
const maxConverterCount = 8

// convertedBatch has the events of one tablefile.Batch.
type convertedBatch struct {
	// number starts at 1.
	number   uint64
	rowCount int
	events   []*genpinv1.Event
	warnings []string

	// The converter sets digest or err, and then closes done.
	digest uint64
	err    error
	done   chan struct{}
}

// converter belongs to one goroutine at a time.
type converter struct {
	binding *mapping.Binding
	// invalidErrors are those of the current row.
	invalidErrors []error
	digestInput   []byte
	row           tablefile.Row
}

// convertRows calls visit for each batch, in order, and returns the digest of the load.
func (l *loader) convertRows(ctx context.Context, visit func(*convertedBatch) error) (uint64, error) {
	converterCount := min(runtime.GOMAXPROCS(0), maxConverterCount)
	idleConverters := make(chan *converter, converterCount)
	for range converterCount {
		c := &converter{}
		var err error
		if c.binding, err = l.bindColumns(func(_ string, cause error) { c.invalidErrors = append(c.invalidErrors, cause) }); err != nil {
			return 0, err
		}
		c.binding.SetSchema(l.schema)
		idleConverters <- c
	}
	ctx, cancel := context.WithCancel(ctx)
	var tasks errgroup.Group
	pending := make(chan *convertedBatch, 2*converterCount)
	tasks.Go(func() error {
		defer close(pending)
		number := uint64(0)
		return l.table.ReadBatches(ctx, func(rows *tablefile.Batch) error {
			number++
			batch := &convertedBatch{number: number, rowCount: rows.CountRows(), done: make(chan struct{})}
			c := <-idleConverters
			tasks.Go(func() error {
				defer close(batch.done)
				batch.err = c.convertBatch(rows, batch)
				idleConverters <- c
				return nil
			})
			select {
			case pending <- batch:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	digest, err := l.visitBatches(ctx, pending, visit)
	if err != nil {
		cancel()
	}
	defer cancel()
	if readErr := tasks.Wait(); err == nil {
		err = readErr
	}
	return digest, err
}

func (l *loader) visitBatches(ctx context.Context, pending <-chan *convertedBatch, visit func(*convertedBatch) error) (uint64, error) {
	digest := xxhash.New()
	fmt.Fprint(digest, l.IsReplacement, l.mapping.FormatDefinition(), l.table.ListColumns())
	for batch := range pending {
		if err := wait.Receive(ctx, batch.done); err != nil {
			return 0, err
		}
		if batch.err != nil {
			return 0, batch.err
		}
		if err := visit(batch); err != nil {
			return 0, err
		}
		fmt.Fprintln(digest, batch.digest)
		l.Progress.AddRows(batch.rowCount)
	}
	return digest.Sum64(), nil
}

// convertBatch fails at an invalid value, and at a row that gives no item, unless the mapping has an on_invalid.
func (c *converter) convertBatch(rows *tablefile.Batch, batch *convertedBatch) (err error) {
	c.digestInput = c.digestInput[:0]
	batch.events = make([]*genpinv1.Event, 0, rows.CountRows())
	table := c.binding.Table
	for index := range rows.CountRows() {
		if err := rows.ConvertRow(index, &c.row); err != nil {
			return err
		}
		c.binding.SetKinds(c.row.Kinds)
		for columnIndex, value := range c.row.Values {
			c.digestInput = binary.AppendUvarint(append(c.digestInput, byte(value.State), byte(c.row.Kinds[columnIndex])), uint64(len(value.Text)))
			c.digestInput = append(c.digestInput, value.Text...)
		}
		eventCount := len(batch.events)
		c.invalidErrors = c.invalidErrors[:0]
		if batch.events, _, err = c.binding.AppendEvents(batch.events, nil, c.row.Values); err != nil {
			return fmt.Errorf("%s: %w", rows.LocateRow(index), errors.Unwrap(err))
		}
		if len(batch.events) == eventCount && len(c.invalidErrors) == 0 {
			c.invalidErrors = append(c.invalidErrors, table.Errorf("the row gives no item, because an id or its vector is empty"))
		}
		for _, invalid := range c.invalidErrors {
			// The row says more than the mapping's line.
			located := fmt.Errorf("%s: %w", rows.LocateRow(index), errors.Unwrap(invalid))
			if !table.ToleratesInvalidValues() {
				return located
			}
			batch.warnings = append(batch.warnings, located.Error())
		}
	}
	batch.digest = xxhash.Sum64(c.digestInput)
	return nil
}
