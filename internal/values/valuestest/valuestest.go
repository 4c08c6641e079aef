// Package valuestest holds the expected conversions of numbers. The tests of the Python client read the same file.
package valuestest

import (
	_ "embed"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed numbers.json
var numbersJSON []byte

// Number is one number with its expected forms.
type Number struct {
	// Texts are equal ways to write the number.
	Texts []string `json:"texts"`
	ID    string   `json:"id"`
	Label string   `json:"label"`
	// Property is the float64 or string that a column or variable of an exact numeric type gives.
	Property any `json:"property"`
	// IsFloat64 and IsFloat32 are true if the number is read back unchanged from a float of that size.
	IsFloat64 bool `json:"is_float64"`
	IsFloat32 bool `json:"is_float32"`
}

// ListNumbers returns all cases.
func ListNumbers(t testing.TB) []Number {
	var numbers []Number
	require.NoError(t, json.Unmarshal(numbersJSON, &numbers))
	return numbers
}
