package predicate

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// Use says where a predicate stands, which decides what it may contain.
type Use uint8

// The uses.
const (
	// InHopFilter permits neither label nor from_walk.
	InHopFilter Use = iota
	// InDocumentQuery permits both. A comparison with from_walk has no values yet.
	InDocumentQuery
	// InSearchQuery is InDocumentQuery after the gateway has added the walk's texts to values.
	InSearchQuery
)

// compiler holds the state of one call of Compile.
type compiler struct {
	use     Use
	program *Program
}

// Compile checks source and returns its Program, which retains no part of it but the names of its properties.
// The field of an error begins with field. Use a SizeChecker before decoding a predicate from a client.
func Compile(field string, source *genpinv1.Predicate, use Use) (*Program, *apierror.Error) {
	return compileProgram(field, source, use, false)
}

// CompileQuery is Compile for the predicate of query, which has one.
func CompileQuery(query *genpinv1.SearchQuery) (*Program, *apierror.Error) {
	return compileProgram("predicate", query.Predicate, InSearchQuery, query.IsBeforeFormat_5)
}

func compileProgram(field string, source *genpinv1.Predicate, use Use, hasFormat4Times bool) (*Program, *apierror.Error) {
	c := compiler{use: use, program: &Program{testsByProperty: map[string]*[typeCount]columnTests{}, hasFormat4Times: hasFormat4Times}}
	root, err := c.compileNode(source, 1)
	if err != nil {
		return nil, err.WithFieldPrefix(field)
	}
	c.program.Root = root
	return c.program, nil
}

// compileNode returns an error whose field is empty or begins with a dot.
func (c *compiler) compileNode(source *genpinv1.Predicate, depth int) (Expression, *apierror.Error) {
	if depth > limits.MaxPredicateDepth {
		return Expression{}, NewDepthError("")
	}
	groups := [...][]*genpinv1.Predicate{AllOf: source.GetAllOf(), AnyOf: source.GetAnyOf(), NoneOf: source.GetNoneOf()}
	formCount := min(len(source.GetProperty()), 1) + min(len(source.GetLabel()), 1)
	for _, operands := range groups {
		formCount += min(len(operands), 1)
	}
	if formCount != 1 {
		return Expression{}, apierror.NewInvalidField("", source, "set exactly one of all_of, any_of, none_of, property and label")
	}
	for kind, operands := range groups {
		if len(operands) > 0 {
			return c.compileGroup(source, Kind(kind), operands, depth)
		}
	}
	if c.program.comparisonCount == limits.MaxComparisons {
		return Expression{}, newComparisonCountError("")
	}
	comparison, err := c.compileComparison(source)
	if err != nil {
		return Expression{}, err
	}
	comparison.HasExtendedTimes = comparison.Column.Type == Time && !c.program.hasFormat4Times
	comparison.bit = 1 << c.program.comparisonCount
	c.program.comparisonCount++
	c.program.addTest(comparison)
	return comparison, nil
}

func (c *compiler) compileGroup(
	source *genpinv1.Predicate, kind Kind, operands []*genpinv1.Predicate, depth int,
) (Expression, *apierror.Error) {
	name := [...]string{AllOf: "all_of", AnyOf: "any_of", NoneOf: "none_of"}[kind]
	if source.Operator != 0 || source.Type != 0 || len(source.Values) > 0 || source.FromWalk != nil {
		return Expression{}, apierror.NewInvalidField("", source, "%s excludes operator, type, values and from_walk", name)
	}
	group := Expression{Kind: kind, Operands: make([]Expression, 0, min(len(operands), limits.MaxComparisons))}
	for index, operand := range operands {
		compiled, err := c.compileNode(operand, depth+1)
		if err != nil {
			return Expression{}, err.WithFieldPrefix(fmt.Sprintf(".%s[%d]", name, index))
		}
		group.Operands = append(group.Operands, compiled)
	}
	return group, nil
}

func (c *compiler) compileComparison(source *genpinv1.Predicate) (Expression, *apierror.Error) {
	if err := c.checkComparison(source); err != nil {
		return Expression{}, err
	}
	if source.Operator == genpinv1.Operator_OPERATOR_EXISTS {
		return Expression{Kind: InSet, Column: Column{source.Property, Presence}, Keys: []string{""}}, nil
	}
	comparison := Expression{Kind: InSet, Column: Column{source.Property, max(source.Type, Text)}}
	keys, err := c.listKeys(source, comparison.Column.Type)
	if err != nil {
		return Expression{}, err
	}
	if source.Label != "" {
		return Expression{Kind: HasLabel, Keys: keys}, nil
	}
	if source.Operator == genpinv1.Operator_OPERATOR_EQUAL || len(keys) == 0 {
		comparison.Keys = keys
		return comparison, nil
	}
	// A range holds for any operand exactly if it holds for the most permissive one. The successor of a key is itself
	// followed by a zero byte.
	lowest := keys[0]
	highest := keys[len(keys)-1]
	switch source.Operator {
	case genpinv1.Operator_OPERATOR_LESS_THAN:
		return Expression{Kind: Below, Column: comparison.Column, Bound: highest}, nil
	case genpinv1.Operator_OPERATOR_AT_MOST:
		return Expression{Kind: Below, Column: comparison.Column, Bound: highest + "\x00"}, nil
	case genpinv1.Operator_OPERATOR_GREATER_THAN:
		return Expression{Kind: AtLeast, Column: comparison.Column, Bound: lowest + "\x00"}, nil
	}
	return Expression{Kind: AtLeast, Column: comparison.Column, Bound: lowest}, nil
}

// listKeys returns the distinct keys of the operands in ascending order. The key of a label is the whole label.
func (c *compiler) listKeys(source *genpinv1.Predicate, valueType genpinv1.ValueType) ([]string, *apierror.Error) {
	keys := make([]string, 0, len(source.Values))
	var prefix []byte
	if source.Label != "" {
		prefix = []byte(source.Label + "=")
	}
	for index, value := range source.Values {
		key, hasKey := c.program.appendKey(prefix, valueType, []byte(value))
		if hasKey && utf8.ValidString(value) {
			keys = append(keys, string(key))
		} else if source.FromWalk == nil {
			expected := [...]string{
				Text: "UTF-8", Number: "a number", Time: "a time such as 2030-01-31 or 2030-01-31T08:00:00+01:00",
			}
			return nil, apierror.NewInvalidField(fmt.Sprintf(".values[%d]", index), value, "expected %s", expected[valueType])
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// checkComparison checks everything of a comparison except the syntax of its values.
func (c *compiler) checkComparison(source *genpinv1.Predicate) *apierror.Error {
	_, isKnownOperator := genpinv1.Operator_name[int32(source.Operator)]
	isExistence := source.Operator == genpinv1.Operator_OPERATOR_EXISTS
	isRange := !isExistence && source.Operator != genpinv1.Operator_OPERATOR_EQUAL
	hasOperand := len(source.Values) > 0 || source.FromWalk != nil
	switch {
	case !isKnownOperator || source.Operator == 0:
		return apierror.NewInvalidField(".operator", source.Operator,
			"expected OPERATOR_EQUAL, _LESS_THAN, _AT_MOST, _GREATER_THAN, _AT_LEAST or _EXISTS")
	case source.Type < 0 || source.Type >= typeCount, isRange && source.Type == 0:
		return apierror.NewInvalidField(".type", source.Type, "expected VALUE_TYPE_NUMBER, _TIME or _TEXT; a range needs one")
	case isExistence && (hasOperand || source.Type != 0):
		return apierror.NewInvalidField(".operator", source.Operator, "it excludes type, values and from_walk")
	case isRange && source.FromWalk == nil && len(source.Values) != 1:
		return apierror.NewInvalidField(".values", source.Values, "a range needs exactly one value")
	}
	if source.FromWalk != nil {
		if err := c.checkFromWalk(source); err != nil {
			return err
		}
	}
	if source.Label != "" {
		return c.checkLabel(source)
	}
	if !utf8.ValidString(source.Property) {
		return apierror.NewInvalidField(".property", source.Property, "expected UTF-8")
	}
	return nil
}

func (c *compiler) checkFromWalk(source *genpinv1.Predicate) *apierror.Error {
	switch {
	case c.use == InHopFilter:
		return apierror.NewInvalidField(".from_walk", source.FromWalk, "only a predicate on documents can take values from the walk")
	case c.use == InDocumentQuery && len(source.Values) > 0:
		return apierror.NewInvalidField(".values", source.Values, "set at most one of values and from_walk")
	}
	return nil
}

func (c *compiler) checkLabel(source *genpinv1.Predicate) *apierror.Error {
	switch {
	case c.use == InHopFilter:
		return apierror.NewInvalidField(".label", source.Label, "only documents have labels; set property")
	case source.Operator != genpinv1.Operator_OPERATOR_EQUAL || source.Type > Text:
		return apierror.NewInvalidField(".label", source.Label, "a label supports only OPERATOR_EQUAL on text; store it as a property")
	case strings.Contains(source.Label, "="):
		return apierror.NewInvalidField(".label", source.Label, `a label name must not contain "="`)
	}
	return schema.CheckName(".label", source.Label)
}
