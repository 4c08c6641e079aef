// Package yamlfile decodes the YAML files that users write. It reads all of a file as its writer meant it, or
// refuses it with the path and the line.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"

	"go.yaml.in/yaml/v3"
)

// Decode decodes content, which must be one document without unknown keys or ambiguous values, into target.
// An error names path and the line. fileKind describes the file, as in "cluster file".
func Decode(fileKind, path string, content []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: the %s is empty", path, fileKind)
	} else if err != nil {
		return describeDecodeError(path, err)
	}
	for {
		var nextDocument any
		err := decoder.Decode(&nextDocument)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil || nextDocument != nil {
			return fmt.Errorf("%s: expected one YAML document, found more", path)
		}
	}
	// The decoder has refused cyclic and excessive aliases, so checkNode can follow them.
	var document yaml.Node
	err := yaml.Unmarshal(content, &document)
	if err == nil {
		err = checkNode(document.Content[0], reflect.TypeOf(target))
	}
	if err != nil {
		return describeDecodeError(path, err)
	}
	return nil
}
