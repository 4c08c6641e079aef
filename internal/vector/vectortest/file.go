package vectortest

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
)

// ReadVectors returns the vectors of an .fvecs file, in which each is a little-endian int32 dimension and as many float32 values.
func ReadVectors(path string) ([][]float32, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var vectors [][]float32
	for len(data) > 0 {
		if len(data) < 4 || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)/4-1) {
			return nil, fmt.Errorf("%s: vector %d is truncated", path, len(vectors))
		}
		values := make([]float32, binary.LittleEndian.Uint32(data))
		for i := range values {
			values[i] = math.Float32frombits(binary.LittleEndian.Uint32(data[4+4*i:]))
		}
		vectors = append(vectors, values)
		data = data[4+4*len(values):]
	}
	return vectors, nil
}

// NewCycle returns the elements of vectors in order, again and again.
func NewCycle(vectors [][]float32) Distribution {
	count := 0
	return func(*rand.Rand) []float32 {
		count++
		return vectors[(count-1)%len(vectors)]
	}
}
