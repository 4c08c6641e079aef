package values

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/values/valuestest"
)

func listTexts(t *testing.T, value *structpb.Value) (texts []string) {
	encoded, err := proto.Marshal(value)
	require.NoError(t, err)
	VisitTexts(encoded, func(text []byte) { texts = append(texts, string(text)) })
	return texts
}

func TestNumbersHaveTheExpectedForms(t *testing.T) {
	for _, expected := range valuestest.ListNumbers(t) {
		for _, text := range expected.Texts {
			decimal, err := ParseDecimal(text)
			require.NoError(t, err, text)
			assert.Equal(t, expected.ID, decimal.String(), text)
			assert.Equal(t, expected.Label, decimal.FormatLabel(), text)
			assert.Equal(t, expected.Property, decimal.ToProperty().AsInterface(), text)
			assert.Equal(t, []string{expected.Label}, listTexts(t, decimal.ToProperty()), text)
			_, err = decimal.ToNumber()
			assert.Equal(t, expected.IsFloat64, err == nil, text)
			_, isFloat32 := decimal.ToFloat(32)
			assert.Equal(t, expected.IsFloat32, isFloat32, text)
		}
	}
}

func TestOtherTextsAreRefused(t *testing.T) {
	for _, text := range []string{"", "-", "NaN", "Infinity", "1e", "1e99999999999", "0x10", "1_0", "1.2.3", ".5", "+1", " 1"} {
		_, err := ParseDecimal(text)
		assert.ErrorIs(t, err, ErrNotFinite, text)
	}
	for _, text := range []string{"1e400", "-1e400", "1e-400"} {
		decimal, err := ParseDecimal(text)
		require.NoError(t, err)
		_, err = decimal.ToNumber()
		assert.ErrorIs(t, err, ErrInexact, text)
	}
}

func TestEveryFloatKeepsItsValueAndHasItsJSONFormAsLabel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		number := math.Float64frombits(random.Uint64())
		expected, err := json.Marshal(number)
		if err != nil {
			continue
		}
		decimal, err := ParseDecimal(NewDecimal(number, 64).String())
		require.NoError(t, err)
		converted, err := decimal.ToNumber()
		require.NoError(t, err)
		require.Equal(t, number, converted)
		require.Equal(t, string(expected), decimal.FormatLabel())
	}
}

func TestListsGiveTheTextsOfTheirElements(t *testing.T) {
	value, err := structpb.NewValue([]any{"a", nil, true, math.Copysign(0, -1), []any{1.5}, map[string]any{"b": "c"}})
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "true", "0", "1.5"}, listTexts(t, value))
}

func TestIntegerThatIsOnlyTheShortestFormOfAFloatIsInexact(t *testing.T) {
	const text = "1234567890123456800"
	decimal, err := ParseDecimal(text)
	require.NoError(t, err)
	_, isExact := decimal.ToFloat(64)
	assert.False(t, isExact)
	_, err = ParseNumber([]byte(text))
	assert.ErrorIs(t, err, ErrInexact)

	number, err := ParseNumber([]byte("1.2345678901234568e+18"))
	require.NoError(t, err, "a float")
	feature, err := ParseFeatureNumber([]byte(text))
	require.NoError(t, err, "a value of a float column")
	assert.Equal(t, []float64{1234567890123456768, 1234567890123456768}, []float64{number, feature})
}
