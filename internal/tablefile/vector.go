package tablefile

import (
	"bytes"
	"context"
	"errors"
)

// maxSampleCount vectors decide a column's dimension.
const maxSampleCount = 100

var errSampleComplete = errors.New("the sample is complete")

// UseAsVectors gives the named columns the kind Vector, whatever their cells have. The dimension is the most frequent
// length among the first lists, so that a bad row is invalid and not the others. Unknown names are ignored.
func (t *Table) UseAsVectors(ctx context.Context, names []string) error {
	for _, name := range names {
		if found := t.columnByName[name]; found != nil {
			found.isVector = true
			if err := t.findDimension(ctx, found); err != nil && !errors.Is(err, errSampleComplete) {
				return err
			}
		}
	}
	return nil
}

func (t *Table) findDimension(ctx context.Context, found *column) error {
	if found.unusableErr != nil {
		return found.unusableErr
	}
	countByLength, sampleCount := map[int]int{}, 0
	for _, fileFormat := range t.formats {
		err := fileFormat.readRows(ctx, []string{found.name}, func(_ int64, cells []cell) error {
			text := bytes.TrimSpace(cells[0].text)
			if components := bytes.Trim(text, "[]{} "); len(components) == 0 || len(components) == len(text) {
				return ctx.Err()
			}
			length := bytes.Count(text, []byte(",")) + 1
			if countByLength[length]++; countByLength[length] > countByLength[found.dimension] {
				found.dimension = length
			}
			if sampleCount++; sampleCount == maxSampleCount {
				return errSampleComplete
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
