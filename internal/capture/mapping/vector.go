package mapping

import (
	"bytes"

	"github.com/bilmora/genpin/internal/values"
)

// parseVector parses a pgvector value, [1,2], or an array of numbers, {1,2}.
func parseVector(text []byte) ([]float32, error) {
	vector := make([]float32, 0, bytes.Count(text, []byte{','})+1)
	for componentText := range bytes.SplitSeq(bytes.Trim(bytes.TrimSpace(text), "[]{}"), []byte{','}) {
		component, err := values.ParseFloat(bytes.TrimSpace(componentText), 32)
		if err != nil {
			return nil, err
		}
		vector = append(vector, float32(component))
	}
	return vector, nil
}
