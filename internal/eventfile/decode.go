package eventfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/jsoninput"
)

var transactionPattern = regexp.MustCompile(`^\{\s*"events"`)

// ReadMessage reads an input that holds one API message as JSON. name stands for the input in errors.
func ReadMessage(input io.Reader, name string, message proto.Message) error {
	text, isUTF16, err := NewTextReader(input)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	content, err := io.ReadAll(text)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if isUTF16 && !utf8.Valid(content) {
		return fmt.Errorf("%s: %w", name, errInvalidUTF16)
	}
	content = bytes.TrimPrefix(content, []byte(byteOrderMark))
	if len(bytes.TrimSpace(content)) == 0 {
		return fmt.Errorf("%s is empty, expected a JSON object", name)
	}
	err = jsoninput.Unmarshal(content, message)
	if refusal, isRefusal := errors.AsType[*jsoninput.Error](err); isRefusal {
		return fmt.Errorf("%s:%d: %w", name, refusal.LineNumber, err)
	}
	return err
}

// decodeLine returns the events of a line that is not blank.
func decodeLine(line []byte) ([]*genpinv1.Event, error) {
	if line[0] != '{' {
		return nil, fmt.Errorf("expected one JSON object on each line, but this line starts with %.12q", line)
	}
	events, err := unmarshalEvents(line)
	if refusal, isRefusal := errors.AsType[*jsoninput.Error](err); isRefusal && refusal.IsSyntaxError {
		return nil, fmt.Errorf("expected one complete JSON object on each line: %w", err)
	}
	return events, err
}

func unmarshalEvents(line []byte) ([]*genpinv1.Event, error) {
	if !transactionPattern.Match(line) {
		event := &genpinv1.Event{}
		return []*genpinv1.Event{event}, jsoninput.Unmarshal(line, event)
	}
	transaction := &genpinv1.Transaction{}
	if err := jsoninput.Unmarshal(line, transaction); err != nil {
		return nil, err
	}
	if len(transaction.Events) == 0 {
		return nil, errors.New("events is empty: a transaction needs at least one event")
	}
	return transaction.Events, nil
}
