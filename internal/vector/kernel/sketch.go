package kernel

import "encoding/binary"

// A sketch holds a level from 0 to 3 for each dimension of BlockRows rows. Each
// cache line covers 16 dimensions, with a little-endian 32-bit word per row.

// SketchBytes returns the size of a sketch of width dimensions, a multiple of 16.
func SketchBytes(width int) int { return width * BlockRows / 4 }

// SetSketchLevels stores the levels of one row in a sketch.
func SetSketchLevels(sketch []byte, row int, levels []byte) {
	for first := 0; first < len(levels); first += 16 {
		line := levels[first : first+16]
		word := binary.LittleEndian.Uint32(line) | binary.LittleEndian.Uint32(line[4:])<<2 |
			binary.LittleEndian.Uint32(line[8:])<<4 | binary.LittleEndian.Uint32(line[12:])<<6
		binary.LittleEndian.PutUint32(sketch[4*first+4*row:], word)
	}
}

// ScreenSketches sets maxima[i] to the largest dot product of query and a row of
// sketch groups[i], which must lie inside sketches. The length of query is their width.
func (s *Set) ScreenSketches(sketches []byte, groups []uint32, query []int8, maxima []int32) {
	sketchBytes := SketchBytes(len(query))
	maxima = maxima[:len(groups)]
	splitForPrefetch(len(groups), max(lookaheadBytes/sketchBytes, 1), func(start, end, lookahead int) {
		s.screenSketches(&sketches[0], sketchBytes, &groups[start], end-start, lookahead, &query[0], &maxima[start])
	})
}
