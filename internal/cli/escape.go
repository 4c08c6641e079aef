package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// isControl reports whether a terminal may act on character, or reorder the text around it, instead of showing it.
func isControl(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
}

// escapeControls replaces control characters other than line feeds and tabs by JSON escapes, which keeps JSON valid.
func escapeControls(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if character != '\n' && character != '\t' && isControl(character) {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// escapingWriter applies escapeControls to each write.
type escapingWriter struct{ output io.Writer }

func (w escapingWriter) Write(data []byte) (int, error) {
	_, err := io.WriteString(w.output, escapeControls(string(data)))
	return len(data), err
}

// quoteIfUnsafe returns text as a quoted string if it has a control character, or could be mistaken for such a result.
func quoteIfUnsafe(text string) string {
	if strings.ContainsFunc(text, isControl) || strings.HasPrefix(text, `"`) {
		return strconv.Quote(text)
	}
	return text
}

// quotedFields are the fields that the text output quotes itself.
var quotedFields = []protoreflect.FullName{
	"genpin.v1.Document.text", "genpin.v1.SourceState.status", "genpin.v1.StreamState.source_status",
	"genpin.v1.WriteSet.feature_groups", "genpin.v1.WriteSet.edge_types", "genpin.v1.WriteSet.unique_keys",
}

// quoteFields applies quoteIfUnsafe to the strings of message, except those that are always printed in quotes:
// JSON values and quotedFields.
func quoteFields(message protoreflect.Message) {
	if message.Descriptor().FullName() == "google.protobuf.Struct" {
		return
	}
	for field, value := range message.Range {
		switch {
		case slices.Contains(quotedFields, field.FullName()):
		case field.IsList():
			for index := range value.List().Len() {
				value.List().Set(index, quoteValue(value.List().Get(index)))
			}
		case field.IsMap():
			for key, element := range value.Map().Range {
				value.Map().Set(key, quoteValue(element))
			}
		default:
			message.Set(field, quoteValue(value))
		}
	}
}

func quoteValue(value protoreflect.Value) protoreflect.Value {
	switch content := value.Interface().(type) {
	case string:
		return protoreflect.ValueOfString(quoteIfUnsafe(content))
	case protoreflect.Message:
		quoteFields(content)
	}
	return value
}
