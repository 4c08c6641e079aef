package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

var placeholderPattern = regexp.MustCompile(`\{([^{}]+)\}`)

// template builds an id from columns, as in "customer-{id}".
type template struct {
	text     string
	columns  []string
	literals []string // before each column, and after the last
}

func (t *template) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.ScalarNode {
		return fmt.Errorf(`line %d: expected a template in quotes, such as "{id}"`, node.Line)
	}
	t.text, t.literals = node.Value, placeholderPattern.Split(node.Value, -1)
	for _, match := range placeholderPattern.FindAllStringSubmatch(t.text, -1) {
		t.columns = append(t.columns, match[1])
	}
	switch {
	case strings.ContainsAny(strings.Join(t.literals, ""), "{}"):
		return fmt.Errorf("line %d: template %q has a brace that does not enclose a column name", node.Line, t.text)
	case len(t.columns) == 0:
		return fmt.Errorf(`line %d: template %q must name a column in braces, as in "customer-{id}"`, node.Line, t.text)
	case slices.Contains(t.literals[1:len(t.columns)], ""):
		return fmt.Errorf("line %d: template %q needs a separator between its columns", node.Line, t.text)
	}
	return nil
}

// getShape returns the template without the names of its columns.
func (t *template) getShape() string { return strings.Join(t.literals, "{}") }

// canOverlap is false only if no id fits both templates.
func (t *template) canOverlap(other *template) bool {
	return hasCommonPrefix(t.literals[0], other.literals[0])
}

func hasCommonPrefix(x, y string) bool { return strings.HasPrefix(x, y) || strings.HasPrefix(y, x) }
