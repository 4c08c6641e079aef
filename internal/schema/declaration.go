package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
)

// maxListedNames bounds the declared names that an error lists.
const maxListedNames = 20

// declaration is a declared edge type, label or unique key.
type declaration interface{ GetName() string }

// declaredNames is the set of the declarations of one kind. If it is empty, it accepts any name.
type declaredNames map[string]struct{}

func newDeclaredNames[Declaration declaration](declarations []Declaration) declaredNames {
	names := make(declaredNames, len(declarations))
	for _, declared := range declarations {
		names[declared.GetName()] = struct{}{}
	}
	return names
}

// checkName returns an error that names field and lists the declared names, which are of kind.
func (d declaredNames) checkName(field, name, kind string) *apierror.Error {
	if _, isDeclared := d[name]; isDeclared || len(d) == 0 {
		return nil
	}
	listed := slices.Sorted(maps.Keys(d))
	if len(listed) > maxListedNames {
		listed = append(listed[:maxListedNames], fmt.Sprintf("and %d more", len(d)-maxListedNames))
	}
	return apierror.NewInvalidField(field, name, "the schema declares no such %s, only %s", kind, strings.Join(listed, ", "))
}

// CheckEdgeType refuses name if the schema declares edge types, and name is not one of them.
func (x *Index) CheckEdgeType(field, name string) *apierror.Error {
	return x.edgeTypes.checkName(field, name, "edge type")
}

// CheckLabel refuses name if the schema declares labels, and name is not one of them.
func (x *Index) CheckLabel(field, name string) *apierror.Error {
	return x.labels.checkName(field, name, "label")
}

// CheckFormat refuses an addition that a cluster of formatVersion cannot represent.
func CheckFormat(addition *genpinv1.Schema, formatVersion uint32) error {
	if len(addition.GetEdgeTypes()) > 0 || len(addition.GetLabels()) > 0 || len(addition.GetUniqueKeys()) > 0 {
		return format.Require(formatVersion, format.V4, "declaring edge_types, labels or unique_keys")
	}
	if len(addition.GetReversibleEdgeTypes()) > 0 {
		return format.Require(formatVersion, format.V4, "declaring reversible_edge_types")
	}
	if len(addition.GetVectors()) > 0 {
		return format.Require(formatVersion, format.V4, "adding named vectors")
	}
	if addition.GetKeywords() != nil {
		return format.Require(formatVersion, format.V4, "adding keywords")
	}
	if field := FindRecallField(addition); field != "" {
		return format.Require(formatVersion, format.V4, field)
	}
	return nil
}

// CheckExtended refuses extended, the outbox's answer to addition, if a part of addition was ignored. A node of release
// 1f8b8a7 ignores the fields that it does not know, and stamps no change.
func CheckExtended(addition, extended *genpinv1.Schema) error {
	if GetGeneration(extended) != 0 {
		return nil
	}
	return CheckFormat(addition, format.V3)
}

// extendDeclarations adds the edge types, labels and unique keys of addition that schema lacks.
func extendDeclarations(schema, addition *genpinv1.Schema) (err *apierror.Error) {
	schema.EdgeTypes, err = appendMissing("edge_types", schema.EdgeTypes, addition.GetEdgeTypes(),
		func(name string) *genpinv1.EdgeTypeSchema { return &genpinv1.EdgeTypeSchema{Name: name} })
	if err != nil {
		return err
	}
	schema.ReversibleEdgeTypes, err = appendMissing(
		"reversible_edge_types", schema.ReversibleEdgeTypes, addition.GetReversibleEdgeTypes(),
		func(name string) *genpinv1.ReversibleEdgeType { return &genpinv1.ReversibleEdgeType{Name: name} })
	if err != nil {
		return err
	}
	schema.UniqueKeys, err = appendMissing("unique_keys", schema.UniqueKeys, addition.GetUniqueKeys(),
		func(name string) *genpinv1.UniqueKeySchema { return &genpinv1.UniqueKeySchema{Name: name} })
	if err != nil {
		return err
	}
	for index, label := range addition.GetLabels() {
		if strings.Contains(label.GetName(), "=") {
			return apierror.NewInvalidField(fmt.Sprintf("labels[%d].name", index), label.Name, `expected a name without "="`)
		}
	}
	schema.Labels, err = appendMissing("labels", schema.Labels, addition.GetLabels(),
		func(name string) *genpinv1.LabelSchema { return &genpinv1.LabelSchema{Name: name} })
	return err
}

func appendMissing[Declaration declaration](
	field string, declarations, additions []Declaration, newDeclaration func(name string) Declaration,
) ([]Declaration, *apierror.Error) {
	names := newDeclaredNames(declarations)
	for index, addition := range additions {
		name := addition.GetName()
		if err := CheckName(fmt.Sprintf("%s[%d].name", field, index), name); err != nil {
			return nil, err
		}
		if _, isDeclared := names[name]; !isDeclared {
			names[name] = struct{}{}
			declarations = append(declarations, newDeclaration(name))
		}
		if len(declarations) > limits.MaxDeclaredNames {
			return nil, apierror.NewLimitExceeded(field, len(declarations), limits.MaxDeclaredNames, "names")
		}
	}
	return declarations, nil
}
