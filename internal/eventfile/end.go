package eventfile

import (
	"errors"
	"regexp"
)

// EndRecord is the line with which a program states that its output is complete.
const EndRecord = `{"end":true}`

var endRecordPattern = regexp.MustCompile(`^\{\s*"end"\s*:\s*true\s*\}$`)

// ErrMissingEnd means that Options.RequiresEnd is set, and that the input has no end record.
var ErrMissingEnd = errors.New("the pipe closed without an end record, so its input may be incomplete; " +
	"write one after the exporter has succeeded, as in: { exporter && echo '" + EndRecord + "'; } | genpin COMMAND")

var errLineAfterEnd = errors.New("this line follows the end record " + EndRecord + ", which must be the last line")
