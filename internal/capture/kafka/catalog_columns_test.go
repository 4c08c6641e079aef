package kafka

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	plainTable    = "10 0 r d t 10 5 0 0 1 public.d"
	namedMapping  = `{debezium: {topic_prefix: p}, tables: [{table: d, nodes: [{type: d, id: "d-{id}", properties: [state]}]}]}`
	enumTypesJSON = `"enum_types": {"50": 50, "51": 50, "60": 60}`
)

// formatColumnDetails returns the details of a published table, and the enums. columns has "NAME" or "NAME:TYPE", and
// labels those of enum 50, whose array is type 51.
func formatColumnDetails(columns, labels string) string {
	details := []string{"7", "f"}
	for column := range strings.FieldsSeq(columns) {
		name, _, _ := strings.Cut(column, ":")
		details = append(details, hashName(name)+column[len(name):])
	}
	var rows []string
	for index, text := range strings.Fields(labels) {
		rows = append(rows, fmt.Sprintf(`{"id": %d, "text": %q}`, 100+index, text))
	}
	return fmt.Sprintf(`"details": [%q], %s, "enum_labels": {"50": [%s], "60": [{"id": 61, "text": "other"}]}`,
		strings.Join(details, " "), enumTypesJSON, strings.Join(rows, ","))
}

// K1721, K1780
func TestRenamedLabelOrReplacedColumnStopsCapture(t *testing.T) {
	type version struct{ columns, labels string }
	for name, test := range map[string]struct {
		versions                   []version
		expectedNamed, expectedAll string
	}{
		"added label":           {[]version{{"id state:50", "a"}, {"id state:50", "a b"}, {"id state:50", "a b c"}}, "", ""},
		"renamed label":         {[]version{{"id state:50", "a b"}, {"id state:50", "a c"}}, "was renamed", "was renamed"},
		"swapped labels":        {[]version{{"id state:51", "a b"}, {"id state:51", "b a"}}, "was renamed", "was renamed"},
		"renamed and added":     {[]version{{"id state:50", "a"}, {"id state:50", "b a"}}, "was renamed", "was renamed"},
		"added, then renamed":   {[]version{{"id state:50", "a"}, {"id state:50", "a b"}, {"id state:50", "a c"}}, "was renamed", "was renamed"},
		"label of other column": {[]version{{"id state:60 x:50", "a"}, {"id state:60 x:50", "b"}}, "", "was renamed"},
		"label of other table":  {[]version{{"id state:60", "a"}, {"id state:60", "b"}}, "", ""},
		"new enum column":       {[]version{{"id", "a"}, {"id state:50", "a"}, {"id state:50", "a"}}, "", ""},
		"replaced column":       {[]version{{"id state x", ""}, {"id dropped state", ""}}, "number 2 to column number 3", "number 2 to column number 3"},
		"swapped columns":       {[]version{{"id state x", ""}, {"id x state", ""}}, "has given the name", "has given the name"},
		"dropped, then added":   {[]version{{"id state", ""}, {"id dropped", ""}, {"id dropped state", ""}}, "has given the name", "has given the name"},
		"renamed and back":      {[]version{{"id state", ""}, {"id x", ""}, {"id state", ""}}, "", ""},
		"other column replaced": {[]version{{"id state x", ""}, {"id state dropped x", ""}}, "", "has given the name"},
	} {
		for _, selectsAll := range []bool{false, true} {
			f, expected := newCatalogFixture(t), test.expectedAll
			if !selectsAll {
				f.converter, expected = newTestConverter(t, namedMapping), test.expectedNamed
			}
			var err error
			for _, current := range test.versions {
				require.NoError(t, err, name)
				f.otherFields = formatColumnDetails(current.columns, current.labels)
				err = f.addHeartbeat(90, true, plainTable)
			}
			if expected == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, expected, name)
			}
		}
	}
}
