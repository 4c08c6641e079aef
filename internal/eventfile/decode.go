package eventfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// maxExactInteger is the magnitude up to which a float64, and so a JSON number, holds every integer.
const maxExactInteger = 1 << 53

var (
	transactionPattern = regexp.MustCompile(`^\{\s*"events"`)
	integerPattern     = regexp.MustCompile(`^-?\d+$`)
	// protojson writes either a space or a no-break space after its prefix.
	protojsonPrefixPattern = regexp.MustCompile(`^proto:\pZ(?:syntax error )?(?:\(line (\d+):\d+\): )?`)
	idKeys                 = []string{"id", "entity_id", "source_id", "target_id", "entityId", "sourceId", "targetId"}
)

// ReadMessage reads an input that holds one API message as JSON. name stands for the input in errors.
func ReadMessage(input io.Reader, name string, message proto.Message) error {
	content, err := io.ReadAll(newTextReader(input))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return fmt.Errorf("%s is empty, expected a JSON object", name)
	}
	if lineNumber, err := unmarshal(content, message); err != nil {
		return fmt.Errorf("%s: %w", strings.TrimSuffix(name+":"+lineNumber, ":"), err)
	}
	return nil
}

// unmarshal separates the line number, if protojson gives one, from the rest of an error.
func unmarshal(data []byte, message proto.Message) (lineNumber string, err error) {
	if err = protojson.Unmarshal(data, message); err == nil {
		return "", nil
	}
	if match := protojsonPrefixPattern.FindStringSubmatch(err.Error()); match != nil {
		return match[1], errors.New(strings.TrimPrefix(err.Error(), match[0]))
	}
	return "", err
}

// decodeLine returns the events of a line that is not blank.
func decodeLine(line []byte) ([]*genpinv1.Event, error) {
	if line[0] != '{' {
		return nil, fmt.Errorf("expected one JSON object on each line, but this line starts with %.12q", line)
	}
	events, err := unmarshalEvents(line)
	if err == nil && !hasLongInteger(line) {
		return events, nil
	}
	if err := json.Unmarshal(line, new(json.RawMessage)); err != nil {
		return nil, fmt.Errorf("expected one complete JSON object on each line: %w", err)
	}
	if line, err = normalizeIntegers(line); err != nil {
		return nil, err
	}
	return unmarshalEvents(line)
}

func unmarshalEvents(line []byte) ([]*genpinv1.Event, error) {
	if !transactionPattern.Match(line) {
		event := &genpinv1.Event{}
		_, err := unmarshal(line, event)
		return []*genpinv1.Event{event}, err
	}
	transaction := &genpinv1.Transaction{}
	if _, err := unmarshal(line, transaction); err != nil {
		return nil, err
	}
	if len(transaction.Events) == 0 {
		return nil, errors.New("events is empty: a transaction needs at least one event")
	}
	return transaction.Events, nil
}

// hasLongInteger reports whether line may have an integer above maxExactInteger, which has 16 digits.
func hasLongInteger(line []byte) bool {
	digitCount, isFraction := 0, false
	for _, character := range line {
		if character < '0' || character > '9' {
			digitCount, isFraction = 0, character == '.'
		} else if digitCount++; digitCount == 16 && !isFraction {
			return true
		}
	}
	return false
}

// normalizeIntegers puts quotes around ids that are written as integers, and refuses a property that would be
// rounded. line must be valid JSON. Everything else stays as written, so that duplicate keys are still refused.
func normalizeIntegers(line []byte) ([]byte, error) {
	var result []byte
	copiedLength := 0
	err := visitNumbers(newNumberDecoder(line), nil, func(path []string, number string, end int) error {
		if len(path) > 0 && path[0] == "events" {
			path = path[1:]
		}
		if len(path) < 2 || !integerPattern.MatchString(number) {
			return nil
		}
		if len(path) == 2 && slices.Contains(idKeys, path[1]) {
			result = strconv.AppendQuote(append(result, line[copiedLength:end-len(number)]...), number)
			copiedLength = end
		} else if value, _ := strconv.ParseInt(number, 10, 64); path[1] == "properties" && (value > maxExactInteger || value < -maxExactInteger) {
			return fmt.Errorf("%s is %s: a JSON number holds integers only up to 2^53 exactly, so write it as a string", strings.Join(path, "."), number)
		}
		return nil
	})
	return append(result, line[copiedLength:]...), err
}

func newNumberDecoder(line []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.UseNumber()
	return decoder
}

// visitNumbers calls visit for each number in the decoder's next value, with the keys above it and its end offset.
func visitNumbers(decoder *json.Decoder, path []string, visit func(path []string, number string, end int) error) error {
	token, err := decoder.Token()
	if number, isNumber := token.(json.Number); isNumber {
		return visit(path, number.String(), int(decoder.InputOffset()))
	}
	if _, isContainer := token.(json.Delim); !isContainer {
		return err
	}
	for decoder.More() {
		elementPath := path
		if token == json.Delim('{') {
			key, err := decoder.Token()
			if err != nil {
				return err
			}
			elementPath = append(path, key.(string))
		}
		if err := visitNumbers(decoder, elementPath, visit); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
