package cluster

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// ByteSize is a number of bytes, written in YAML as 1048576, 1MiB or 1.5GB.
type ByteSize int64

// Binary multiples of ByteSize.
const (
	KiB ByteSize = 1 << 10
	MiB ByteSize = 1 << 20
	GiB ByteSize = 1 << 30
)

var fractionalBytesPattern = regexp.MustCompile(`\.\d*\s*[bB]?$`)

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *ByteSize) UnmarshalYAML(node *yaml.Node) error {
	size, err := humanize.ParseBytes(node.Value)
	// ParseBytes drops commas, so it would read 1,5GB as 15GB.
	hasComma := strings.Contains(node.Value, ",")
	// It also truncates, so it would read 200.000 as 200 bytes.
	hasFractionalBytes := fractionalBytesPattern.MatchString(node.Value)
	if err != nil || size > math.MaxInt64 || hasComma || hasFractionalBytes {
		return &yaml.TypeError{Errors: []string{fmt.Sprintf("line %d: %q is not a size such as 512MiB or 1.5GB", node.Line, node.Value)}}
	}
	*s = ByteSize(size)
	return nil
}

// MarshalYAML implements yaml.Marshaler without rounding.
func (s ByteSize) MarshalYAML() (any, error) {
	if s%MiB == 0 {
		return strconv.FormatInt(int64(s/MiB), 10) + "MiB", nil
	}
	return int64(s), nil
}
