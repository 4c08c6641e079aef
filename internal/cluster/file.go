package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	linePrefixPattern = regexp.MustCompile(`(?m)^(?:yaml: )?line (\d+): `)
	unknownKeyPattern = regexp.MustCompile(`field (.+) not found in type \S+`)
	wrongTypePattern  = regexp.MustCompile("(?s)cannot unmarshal !!(\\w+)(?: `(.*)`)? into (\\S+)$")
	// syntaxErrorReplacer adds the usual cause to the parser's messages.
	syntaxErrorReplacer = strings.NewReplacer(
		"found character that cannot start any token", "expected YAML, found a tab or a reserved character",
		"did not find expected ',' or '}'", "expected ',' or '}' on this line or a later one; a value that contains braces needs quotes",
	)
)

// Load reads a cluster file.
func Load(path string) (*Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	config, err := Parse(path, content)
	if err == nil {
		config.Path = path
	}
	return config, err
}

// Parse decodes the content of the cluster file at path. Relative paths in it are relative to that file.
func Parse(path string, content []byte) (*Config, error) {
	config := newDefaultConfig()
	if err := DecodeYAML("cluster file", path, content, config); err != nil {
		return nil, err
	}
	if err := config.complete(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// DecodeYAML decodes content, which must be one document without unknown keys, into target. An error names
// path and the line. fileKind describes the file, as in "cluster file".
func DecodeYAML(fileKind, path string, content []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: the %s is empty", path, fileKind)
	} else if err != nil {
		return describeDecodeError(path, err)
	}
	var nextDocument any
	if err := decoder.Decode(&nextDocument); !errors.Is(err, io.EOF) && (err != nil || nextDocument != nil) {
		return fmt.Errorf("%s: expected one YAML document, found more", path)
	}
	return nil
}

func describeDecodeError(path string, err error) error {
	messages := []string{err.Error()}
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		messages = typeError.Errors
	}
	for index, message := range messages {
		message = unknownKeyPattern.ReplaceAllString(message, `unknown key "$1"`)
		message = wrongTypePattern.ReplaceAllStringFunc(message, describeWrongType)
		message = syntaxErrorReplacer.Replace(message)
		if match := linePrefixPattern.FindStringSubmatch(message); match != nil {
			messages[index] = fmt.Sprintf("%s:%s: %s", path, match[1], strings.TrimPrefix(message, match[0]))
		} else {
			messages[index] = path + ": " + message
		}
	}
	return errors.New(strings.Join(messages, "\n"))
}

// describeWrongType rewrites a match of wrongTypePattern, which names a Go type, in the terms of YAML.
func describeWrongType(message string) string {
	match := wrongTypePattern.FindStringSubmatch(message)
	tag, value, goType := match[1], match[2], match[3]
	expected := "a mapping"
	switch {
	case goType == "time.Duration":
		expected = "a duration such as 20ms or 60s"
	case goType == "bool":
		expected = "true or false"
	case goType == "int" || goType == "uint32":
		expected = "an integer without quotes"
	case goType == "string" || goType == "cluster.Engine":
		expected = "a string"
	case strings.HasPrefix(goType, "[]") || goType == "cluster.ShardList":
		expected = "a list"
	}
	found := cmp.Or(map[string]string{"map": "a mapping", "seq": "a list"}[tag], strconv.Quote(value))
	return fmt.Sprintf("expected %s, found %s", expected, found)
}

// Marshal encodes the configuration as a cluster file.
func (c *Config) Marshal() ([]byte, error) {
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(c), encoder.Close())
	return content.Bytes(), err
}

// Save writes the configuration to path as a cluster file. A data directory beside the file is written as a
// relative path, so that both can be moved together.
func (c *Config) Save(path string) error {
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	portable := *c
	if c.BackupURL == c.getDefaultBackupURL() {
		portable.BackupURL = ""
	}
	if relative, err := filepath.Rel(baseDirectory, c.DataDirectory); err == nil && filepath.IsLocal(relative) {
		portable.DataDirectory = relative
	}
	content, err := portable.Marshal()
	if err != nil {
		return fmt.Errorf("encode cluster file %s: %w", path, err)
	}
	return os.WriteFile(path, content, 0o600)
}
