package yamlfile

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	// leadingZeroPattern matches what the decoder reads as octal, or as decimal if it has an 8 or a 9.
	leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
	// groupedDigitsPattern matches a number such as 30.000, whose point is a thousands separator in much of Europe.
	groupedDigitsPattern = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}\.[0-9]{2}0$`)

	unmarshalerType = reflect.TypeFor[yaml.Unmarshaler]()
	nodeType        = reflect.TypeFor[yaml.Node]()
)

// checkNode returns an error for the first value within node that the decoder changes or drops without an error when
// it decodes node into targetType. A type that decodes itself makes its own checks.
func checkNode(node *yaml.Node, targetType reflect.Type) error {
	for targetType.Kind() == reflect.Pointer {
		targetType = targetType.Elem()
	}
	if targetType == nodeType || reflect.PointerTo(targetType).Implements(unmarshalerType) {
		return nil
	}
	switch node.Kind {
	case yaml.AliasNode:
		return checkNode(node.Alias, targetType)
	case yaml.SequenceNode:
		return checkSequence(node, targetType)
	case yaml.MappingNode:
		return checkMapping(node, targetType)
	default:
		return checkScalar(node, targetType)
	}
}

func checkSequence(node *yaml.Node, targetType reflect.Type) error {
	// Other than a list, the target is an interface, or a mapping into which the elements are merged.
	elementType := targetType
	if targetType.Kind() == reflect.Slice || targetType.Kind() == reflect.Array {
		elementType = targetType.Elem()
	}
	for _, element := range node.Content {
		// A null pointer stays in the list, where the caller finds it.
		if element.ShortTag() == "!!null" && elementType.Kind() != reflect.Pointer {
			return fmt.Errorf("line %d: a list has a null element %q; remove it, or quote it if it is text", element.Line, element.Value)
		}
		if err := checkNode(element, elementType); err != nil {
			return err
		}
	}
	return nil
}

func checkMapping(node *yaml.Node, targetType reflect.Type) error {
	for index := 0; index < len(node.Content); index += 2 {
		if err := checkNode(node.Content[index+1], getValueType(targetType, node.Content[index])); err != nil {
			return err
		}
	}
	return nil
}

// getValueType returns the type into which the decoder stores the value of key.
func getValueType(mappingType reflect.Type, key *yaml.Node) reflect.Type {
	if key.ShortTag() == "!!merge" {
		return mappingType
	}
	switch mappingType.Kind() {
	case reflect.Map:
		return mappingType.Elem()
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(mappingType) {
			name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if field.IsExported() && cmp.Or(name, strings.ToLower(field.Name)) == key.Value {
				return field.Type
			}
		}
	}
	return reflect.TypeFor[any]()
}

func checkScalar(node *yaml.Node, targetType reflect.Type) error {
	isFloat := node.ShortTag() == "!!float"
	isNumber := isFloat || node.ShortTag() == "!!int"
	if !isNumber || targetType.Kind() == reflect.String {
		return nil
	}
	zeroValue := reflect.Zero(targetType)
	expectsInteger := zeroValue.CanInt() || zeroValue.CanUint()
	switch {
	case leadingZeroPattern.MatchString(node.Value):
		return fmt.Errorf("line %d: %s has a leading zero, which YAML reads as octal; write the decimal number without it", node.Line, node.Value)
	case groupedDigitsPattern.MatchString(node.Value):
		return fmt.Errorf("line %d: %s is ambiguous; write %s or %s", node.Line, node.Value,
			strings.Replace(node.Value, ".", "", 1), strings.TrimSuffix(strings.TrimRight(node.Value, "0"), "."))
	case expectsInteger && isFloat && !isIntegerWithExponent(node):
		return fmt.Errorf("line %d: expected an integer without a decimal point, found %s", node.Line, node.Value)
	}
	return nil
}

// isIntegerWithExponent reports whether node is a number such as 2.5e5.
func isIntegerWithExponent(node *yaml.Node) bool {
	var value float64
	return strings.ContainsAny(node.Value, "eE") && node.Decode(&value) == nil && value == math.Trunc(value)
}
