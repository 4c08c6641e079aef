package fieldnumber_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/bilmora/genpin/api/genpin/v1"
)

// addFields adds the number of each field under the message's and the field's name, in lower case without underscores.
func addFields(numbers map[string]string, messages protoreflect.MessageDescriptors) {
	for messageIndex := range messages.Len() {
		message := messages.Get(messageIndex)
		for fieldIndex := range message.Fields().Len() {
			field := message.Fields().Get(fieldIndex)
			name := strings.ReplaceAll(string(message.Name()+field.Name()), "_", "")
			numbers[strings.ToLower(name)] = strconv.Itoa(int(field.Number()))
		}
		addFields(numbers, message.Messages())
	}
}

func TestConstantsMatchDescriptors(t *testing.T) {
	numbers := map[string]string{}
	for _, packageName := range []protoreflect.FullName{"google.protobuf", "genpin.v1"} {
		protoregistry.GlobalFiles.RangeFilesByPackage(packageName, func(file protoreflect.FileDescriptor) bool {
			addFields(numbers, file.Messages())
			return true
		})
	}
	source, err := parser.ParseFile(token.NewFileSet(), "fieldnumber.go", nil, 0)
	require.NoError(t, err)
	require.Len(t, source.Decls, 1)
	for _, spec := range source.Decls[0].(*ast.GenDecl).Specs {
		constant := spec.(*ast.ValueSpec)
		name := constant.Names[0].Name
		assert.Equal(t, numbers[strings.ToLower(name)], constant.Values[0].(*ast.BasicLit).Value, name)
	}
}
