package yamlfile

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type settings struct {
	Count    int            `yaml:"count,omitempty"`
	Rate     float64        `yaml:"rate"`
	Name     string         `yaml:"name"`
	Shards   []uint32       `yaml:"shards"`
	Children []*settings    `yaml:"children"`
	Other    map[string]any `yaml:"other"`
}

func TestValuesAreReadAsMeant(t *testing.T) {
	for content, expected := range map[string]settings{
		"count: 200000":                  {Count: 200_000},
		"count: 200_000":                 {Count: 200_000},
		"count: 2.5e5":                   {Count: 250_000},
		"count: 0":                       {},
		"rate: 0.500":                    {Rate: 0.5},
		"rate: 1.125":                    {Rate: 1.125},
		"name: 012":                      {Name: "012"},
		"name: 200.000":                  {Name: "200.000"},
		"\uFEFF---\r\ncount: 1\r\n---\n": {Count: 1},
	} {
		var actual settings
		require.NoError(t, Decode("test file", "a.yaml", []byte(content), &actual), content)
		assert.Equal(t, expected, actual, content)
	}
}

func TestValuesThatTheDecoderWouldChangeAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"count: 200.000":                          "a.yaml:1: 200.000 is ambiguous; write 200000 or 200",
		"rate: 1.500":                             "write 1500 or 1.5",
		"count: 1.5":                              "expected an integer without a decimal point, found 1.5",
		"count: 15e-1":                            "expected an integer",
		"name: a\ncount: 012":                     "a.yaml:2: 012 has a leading zero",
		"count: 09":                               "leading zero",
		"rate: 010":                               "leading zero",
		"shards: [0, 010]":                        "leading zero",
		"shards: [0.1]":                           "expected an integer",
		"shards: [0, ~, 1]":                       "a list has a null element",
		"children: [{count: 2.5}]":                "expected an integer",
		"other: {a: [{b: 012}]}":                  "leading zero",
		"name: &n 012\ncount: *n":                 "leading zero",
		"children: [{<<: [{count: 2.5}]}]":        "expected an integer",
		"count: 1\n---\n---\ncount: 2":            "expected one YAML document",
		"count: 1\ncount: 2":                      "already defined",
		"children: &cycle [{children: *cycle}]\n": "contains itself",
	} {
		assert.ErrorContains(t, Decode("test file", "a.yaml", []byte(content), &settings{}), expected, content)
	}
}
