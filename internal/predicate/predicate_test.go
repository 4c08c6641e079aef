package predicate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
)

func parseTextFormat(t *testing.T, text string) *genpinv1.Predicate {
	message := &genpinv1.Predicate{}
	require.NoError(t, prototext.Unmarshal([]byte(text), message), text)
	return message
}

func TestProgramAgreesWithNaiveEvaluator(t *testing.T) {
	const predicateCount, itemCount = 1500, 40
	matchCount := 0
	var parser predicate.Parser
	for seed := range uint64(predicateCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		source := predicatetest.Generator{Random: random, Label: "tier"}.DrawPredicate()
		program, err := predicate.Compile("p", source, predicate.InDocumentQuery)
		require.Nil(t, err, "%v", source)
		for range itemCount {
			item := predicatetest.Item{Labels: []string{fmt.Sprint("tier=", random.IntN(4))}, Properties: predicatetest.DrawProperties(random)}
			encoded, err := proto.Marshal(item.Properties)
			require.NoError(t, err)
			expected := predicatetest.Match(source, item)
			isParsedMatch, _ := program.MatchParsed(item.Labels, parser.ParseProperties(encoded))
			if program.MatchDocument(item.Labels, encoded, new(math.MaxInt)) != expected || isParsedMatch != expected {
				t.Fatalf("seed %d: expected %t for {%v} on %v", seed, expected, source, item)
			}
			if expected {
				matchCount++
			}
		}
	}
	assert.InDelta(t, 0.5, float64(matchCount)/(predicateCount*itemCount), 0.2)
}

func TestInvalidPredicateNamesItsField(t *testing.T) {
	const fromWalk = `operator: OPERATOR_EQUAL from_walk {property: "q"}`
	for _, test := range []struct {
		use          predicate.Use
		text, suffix string
	}{
		{text: ``, suffix: ""},
		{text: `property: "a" operator: OPERATOR_EXISTS all_of {}`, suffix: ""},
		{text: `values: "a" any_of {property: "a" operator: OPERATOR_EXISTS}`, suffix: ""},
		{text: `any_of {property: "a" operator: OPERATOR_EXISTS} any_of {none_of {}}`, suffix: ".any_of[1].none_of[0]"},
		{text: `property: "a" values: "x"`, suffix: ".operator"},
		{text: `property: "a" operator: 77`, suffix: ".operator"},
		{text: `property: "a" operator: OPERATOR_EXISTS values: "x"`, suffix: ".operator"},
		{text: `property: "a" operator: OPERATOR_EQUAL type: -1`, suffix: ".type"},
		{text: `property: "a" operator: OPERATOR_EQUAL type: 4`, suffix: ".type"},
		{text: `property: "a" operator: OPERATOR_AT_MOST values: "9"`, suffix: ".type"},
		{text: `property: "a" operator: OPERATOR_AT_MOST type: VALUE_TYPE_TEXT`, suffix: ".values"},
		{text: `property: "a" operator: OPERATOR_EQUAL type: VALUE_TYPE_NUMBER values: ["1", "NaN"]`, suffix: ".values[1]"},
		{text: `property: "a" operator: OPERATOR_AT_MOST type: VALUE_TYPE_TIME values: "2030-02-30"`, suffix: ".values[0]"},
		{text: `label: "a" operator: OPERATOR_EQUAL`, suffix: ".label"},
		{text: `property: "a" ` + fromWalk, suffix: ".from_walk"},
		{predicate.InDocumentQuery, `property: "a" values: "x" ` + fromWalk, ".values"},
		{predicate.InDocumentQuery, `label: "a" operator: OPERATOR_EXISTS`, ".label"},
		{predicate.InDocumentQuery, `label: "a=b" operator: OPERATOR_EQUAL`, ".label"},
	} {
		_, err := predicate.Compile("p", parseTextFormat(t, test.text), test.use)
		require.NotNil(t, err, test.text)
		assert.Equal(t, apierror.InvalidArgument, err.Reason)
		assert.Equal(t, "p"+test.suffix, err.Metadata[apierror.KeyField], test.text)
	}
}

func TestSizeIsLimitedBeforeAndAfterDecoding(t *testing.T) {
	const comparison = `property: "a" operator: OPERATOR_EXISTS`
	for _, excess := range []int{0, 1} {
		groupCount := limits.MaxPredicateDepth - 1 + excess
		for _, text := range []string{
			strings.Repeat("none_of {", groupCount) + comparison + strings.Repeat("}", groupCount),
			strings.Repeat("all_of {"+comparison+"}", limits.MaxComparisons+excess),
		} {
			source := parseTextFormat(t, text)
			encoded, err := source.MarshalVT()
			require.NoError(t, err)
			_, compileErr := predicate.Compile("p", source, predicate.InHopFilter)
			for _, refusal := range []*apierror.Error{new(predicate.SizeChecker).CheckEncoded("p", encoded), compileErr} {
				require.Equal(t, excess > 0, refusal != nil, refusal)
				assert.True(t, refusal == nil || refusal.Reason == apierror.LimitExceeded)
			}
		}
	}

	halfOfValues, err := (&genpinv1.Predicate{Values: slices.Repeat([]string{"x"}, limits.MaxPredicateValues/2)}).MarshalVT()
	require.NoError(t, err)
	var checker predicate.SizeChecker
	require.Nil(t, checker.CheckEncoded("p", halfOfValues))
	require.Nil(t, checker.CheckEncoded("p", halfOfValues))
	require.NotNil(t, checker.CheckEncoded("p", protowire.AppendString([]byte{8<<3 | 2}, "x")))
}

func TestParseGivesThePredicateOfItsText(t *testing.T) {
	const (
		a = `{property: "a" operator: OPERATOR_EXISTS}`
		b = `{property: "b" operator: OPERATOR_EXISTS}`
	)
	for text, expected := range map[string]string{
		`a exists or b exists AND not a exists`: `any_of ` + a + ` any_of {all_of ` + b + ` all_of {none_of ` + a + `}}`,
		`(a exists or b exists) and b exists`:   `all_of {any_of ` + a + ` any_of ` + b + `} all_of ` + b,
		`"the ""name""" = 'it''s'`:              `property: 'the "name"' operator: OPERATOR_EQUAL type: VALUE_TYPE_TEXT values: "it's"`,
		`größe!=TRUE`:                           `none_of {property: "größe" operator: OPERATOR_EQUAL type: VALUE_TYPE_TEXT values: "true"}`,
		`a not in (-1.50, 12345678901234567891)`: `none_of {property: "a" operator: OPERATOR_EQUAL type: VALUE_TYPE_NUMBER
			values: ["-1.5", "12345678901234567891"]}`,
		`a in ()`:                       `property: "a" operator: OPERATOR_EQUAL`,
		`a<2030-01-31T08:00+01:00`:      `property: "a" operator: OPERATOR_LESS_THAN type: VALUE_TYPE_TIME values: "2030-01-31T08:00+01:00"`,
		`a >= time '2030-01-31 08:00'`:  `property: "a" operator: OPERATOR_AT_LEAST type: VALUE_TYPE_TIME values: "2030-01-31 08:00"`,
		`label > 'x'`:                   `property: "label" operator: OPERATOR_GREATER_THAN type: VALUE_TYPE_TEXT values: "x"`,
		`label(tier) = 2.0`:             `label: "tier" operator: OPERATOR_EQUAL type: VALUE_TYPE_TEXT values: "2"`,
		`label(model) in walk(2,model)`: `label: "model" operator: OPERATOR_EQUAL from_walk {hop: 2 property: "model"}`,
		`a <= number walk(0, b)`:        `property: "a" operator: OPERATOR_AT_MOST type: VALUE_TYPE_NUMBER from_walk {property: "b"}`,
	} {
		actual, err := predicate.Parse(text)
		require.NoError(t, err, text)
		assert.True(t, proto.Equal(parseTextFormat(t, expected), actual), "%s gives {%v}", text, actual)
	}
}

func TestParseSaysWhatItExpects(t *testing.T) {
	for text, expected := range map[string]string{
		``:                          "the name of a property at the end",
		`status = active`:           `single quotes, a number, a date, true, false or walk(HOP, PROPERTY) at "active"`,
		`status == 'a'`:             `at "= 'a'"`,
		`status = 'a`:               `at "'a"`,
		`a = 1 b = 2`:               `and, or, or the end at "b = 2"`,
		`a = 007`:                   `at "007"`,
		`a > 2030-02-30`:            `at "2030-02-30"`,
		`(a exists`:                 `")" at the end`,
		`a in (1, 'b')`:             "the same type",
		`a in (1 2)`:                `"," at "2)"`,
		`a in (walk(1, b), 2)`:      "no other operand",
		`a < walk(1, b)`:            "number, time or text before walk",
		`a = walk(b)`:               "the number of a hop",
		strings.Repeat("(", 100000): "levels of nesting",
	} {
		_, err := predicate.Parse(text)
		assert.ErrorContains(t, err, expected)
	}
}
