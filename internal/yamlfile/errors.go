package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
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

// describeDecodeError rewrites the errors of the decoder, so that each begins with path and its line.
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
