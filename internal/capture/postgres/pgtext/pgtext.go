// Package pgtext parses the text forms of PostgreSQL's arrays and intervals for package mapping, which so needs no driver.
package pgtext

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Decoder implements mapping.Decoder. It is safe for concurrent use.
type Decoder struct{}

// codecPool holds values of *pgtype.Map, which caches its plans and so is not safe for concurrent use.
var codecPool = sync.Pool{New: func() any { return pgtype.NewMap() }}

// ParseArray implements mapping.Decoder.
func (Decoder) ParseArray(arrayType mapping.Type, text []byte) (mapping.Array, error) {
	// pgtype splits only at commas.
	var swapper *strings.Replacer
	if arrayType.Delimiter != 0 {
		delimiter := string([]byte{arrayType.Delimiter})
		swapper = strings.NewReplacer(",", delimiter, delimiter, ",")
		start := max(bytes.IndexByte(text, '{'), 0) // Bounds such as [0:1]= may precede the elements.
		text = []byte(string(text[:start]) + swapper.Replace(string(text[start:])))
	}
	codecs := codecPool.Get().(*pgtype.Map)
	defer codecPool.Put(codecs)
	var parsed pgtype.Array[*string]
	if codecs.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, text, &parsed) != nil {
		return mapping.Array{}, errors.New("the value is not an array")
	}
	array := mapping.Array{Elements: parsed.Elements}
	for _, element := range array.Elements {
		if swapper != nil && element != nil {
			*element = swapper.Replace(*element)
		}
	}
	for _, dimension := range parsed.Dims {
		array.Lengths = append(array.Lengths, int(dimension.Length))
		array.HasOtherLowerBound = array.HasOtherLowerBound || dimension.LowerBound != 1
	}
	return array, nil
}

// NormalizeInterval returns the text of PostgreSQL's justify_interval. The source compares intervals with months of
// 30 days and days of 24 hours.
func (Decoder) NormalizeInterval(text string) (string, error) {
	const secondMicroseconds, dayMicroseconds = 1_000_000, 86_400_000_000
	if strings.HasSuffix(text, "infinity") {
		return text, nil
	}
	var interval pgtype.Interval
	if interval.Scan(text) != nil {
		return "", errors.New("the value is not an interval")
	}
	days := 30*int64(interval.Months) + int64(interval.Days) + interval.Microseconds/dayMicroseconds
	microseconds := interval.Microseconds % dayMicroseconds
	switch {
	case days > 0 && microseconds < 0:
		days--
		microseconds += dayMicroseconds
	case days < 0 && microseconds > 0:
		days++
		microseconds -= dayMicroseconds
	}
	var parts []string
	for index, count := range []int64{days / 360, days % 360 / 30, days % 30} {
		unit := [...]string{"year", "mon", "day"}[index]
		if count != 1 {
			unit += "s"
		}
		if count != 0 {
			parts = append(parts, fmt.Sprint(count, " ", unit))
		}
	}
	if microseconds != 0 || len(parts) == 0 {
		sign := ""
		if microseconds < 0 {
			sign = "-"
			microseconds = -microseconds
		}
		seconds := microseconds / secondMicroseconds
		fraction := strings.TrimRight(fmt.Sprintf(".%06d", microseconds%secondMicroseconds), ".0")
		parts = append(parts, fmt.Sprintf("%s%02d:%02d:%02d%s", sign, seconds/3600, seconds/60%60, seconds%60, fraction))
	}
	return strings.Join(parts, " "), nil
}
