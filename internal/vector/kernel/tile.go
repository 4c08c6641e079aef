package kernel

import (
	"math"
	"unsafe"
)

// A tile holds the 4-bit codes of TileRows rows, after their TileTerms. Its step i has four bytes of each
// row: byte j holds dimension 8*i+j in its low half, and dimension 8*i+4+j in its high half.
const (
	// TileRows is the number of rows in a tile.
	TileRows = 32
	// TileStepDimensions is the granularity of the dimension count of a tile.
	TileStepDimensions = 8
	// MaxTileDimensions is the largest dimension count of a tile.
	MaxTileDimensions = 1536
	// TileCodeBias is the code that stands for zero.
	TileCodeBias = 7.5
	// MaxTileCodeRMS bounds the root mean square of the codes of a row, less TileCodeBias, unless its scale is zero.
	MaxTileCodeRMS = 3.5

	tileStepBytes = 4 * TileRows
)

// TileTerms converts the integer dot product of a row into an upper bound of its score:
// (dot*Scales + Commons*Common + Errors*Error + Tails*Tail)*Gain. The assembly kernels depend on its layout.
type TileTerms struct {
	Scales, Commons, Errors, Tails [TileRows]float32
}

// TileQuery is a query of Set.ScoreTiles. The assembly kernels depend on its layout.
type TileQuery struct {
	// Offset is added to an integer dot product, to cancel TileCodeBias.
	Offset              int32
	Common, Error, Tail float32
	Gain                float32
	_                   [cacheLineBytes - 20]byte
	// Codes has a norm of at most Set.GetTileQueryNormLimit.
	Codes [MaxTileDimensions]int8
}

// Tiles is consecutive tiles.
type Tiles struct {
	Data []byte
	// StepCount is the dimension count divided by TileStepDimensions.
	StepCount int
}

// CountTileBytes returns the size of one tile.
func (t Tiles) CountTileBytes() int {
	return int(unsafe.Sizeof(TileTerms{})) + t.StepCount*tileStepBytes
}

func (t Tiles) getTile(row int) []byte {
	tileBytes := t.CountTileBytes()
	return t.Data[row/TileRows*tileBytes:][:tileBytes]
}

// GetTerms returns the terms of the tile of row. Its own are at row%TileRows.
func (t Tiles) GetTerms(row int) *TileTerms { return (*TileTerms)(unsafe.Pointer(&t.getTile(row)[0])) }

// getCodes returns the memory from the first byte of row to the end of its tile.
func (t Tiles) getCodes(row int) []byte {
	return t.getTile(row)[int(unsafe.Sizeof(TileTerms{}))+4*(row%TileRows):]
}

// SetCodes stores the codes of row, each below 16.
func (t Tiles) SetCodes(row int, codes []byte) {
	target := t.getCodes(row)
	for step := range t.StepCount {
		for j := range 4 {
			target[step*tileStepBytes+j] = codes[8*step+j] | codes[8*step+4+j]<<4
		}
	}
}

// CopyRow copies the codes and terms of sourceRow of source, which has the same StepCount, to row.
func (t Tiles) CopyRow(row int, source Tiles, sourceRow int) {
	// The terms have the layout of four steps.
	to := t.getTile(row)[4*(row%TileRows):]
	from := source.getTile(sourceRow)[4*(sourceRow%TileRows):]
	for offset := 0; offset < len(to); offset += tileStepBytes {
		*(*[4]byte)(to[offset:]) = [4]byte(from[offset:])
	}
}

// GetTileQueryNormLimit returns the largest norm of the codes of a TileQuery.
func (s *Set) GetTileQueryNormLimit(dimensionCount int) float64 {
	return s.maxTileSum / (MaxTileCodeRMS * math.Sqrt(float64(dimensionCount)))
}

// A tileKernel may prefetch from upcoming on, prefetchStep bytes for every tileStepBytes that it reads. That memory need not exist.
type tileKernel func(tiles *byte, tileCount, stepCount int, queries *int32, bounds *int16, boundsStride int, upcoming uintptr, prefetchStep int)

// ScoreTiles scores the whole tiles that hold rowCount rows from firstRow on, which begins a tile. It stores the bounds of query i, rounded to nearest
// and saturated, in bounds from i*boundsStride on. The rounding of the float32 operations may differ between sets, and the terms must allow for it.
func (s *Set) ScoreTiles(tiles Tiles, firstRow, rowCount int, queries []TileQuery, bounds []int16, boundsStride int) {
	if tiles.StepCount*TileStepDimensions > MaxTileDimensions {
		panic("kernel: the tiles of ScoreTiles have too many dimensions")
	}
	tileCount := (rowCount + TileRows - 1) / TileRows
	tileBytes := tiles.CountTileBytes()
	data := tiles.Data[firstRow/TileRows*tileBytes:][:tileCount*tileBytes]
	groupCount := (len(queries) + len(s.scoreTiles) - 1) / len(s.scoreTiles)
	for group := range groupCount {
		first := group * len(queries) / groupCount
		end := (group + 1) * len(queries) / groupCount
		// Each group prefetches its share of the tiles that follow, so that reading them overlaps with all the arithmetic.
		upcoming := uintptr(unsafe.Pointer(&data[0])) + uintptr(len(data)+group*len(data)/groupCount)
		prefetchStep := (tileStepBytes + groupCount - 1) / groupCount
		groupBounds := bounds[first*boundsStride : (end-1)*boundsStride+tileCount*TileRows]
		s.scoreTiles[end-first-1](&data[0], tileCount, tiles.StepCount, &queries[first].Offset, &groupBounds[0], boundsStride, upcoming, prefetchStep)
	}
}

func scoreTilesPortable(data *byte, tileCount, stepCount int, queries *int32, bounds *int16, _ int, _ uintptr, _ int) {
	query := (*TileQuery)(unsafe.Pointer(queries))
	results := unsafe.Slice(bounds, tileCount*TileRows)
	tiles := Tiles{StepCount: stepCount}
	tiles.Data = unsafe.Slice(data, tileCount*tiles.CountTileBytes())
	for row := range results {
		codes := tiles.getCodes(row)
		sum := query.Offset
		for step := range stepCount {
			signed := (*[8]int8)(query.Codes[8*step:])
			for j, packed := range (*[4]byte)(codes[step*tileStepBytes:]) {
				sum += int32(packed&15)*int32(signed[j]) + int32(packed>>4)*int32(signed[4+j])
			}
		}
		terms := tiles.GetTerms(row)
		lane := row % TileRows
		bound := float32(sum)*terms.Scales[lane] + terms.Commons[lane]*query.Common + terms.Errors[lane]*query.Error + terms.Tails[lane]*query.Tail
		results[row] = int16(math.RoundToEven(float64(min(max(bound*query.Gain, math.MinInt16), math.MaxInt16))))
	}
}
