package record

import (
	"encoding/base64"
	"errors"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/values"
)

const (
	day = 24 * time.Hour
	// minYear is PostgreSQL's 4713 BC. The microseconds of a year after maxYear can be an infinity, or overflow.
	minYear = -4712
	maxYear = 294246
)

var (
	errTimeOutOfRange  = errors.New("the value is not a time in the years 4713 BC to 294246")
	errInvalidInterval = errors.New("the value is not an interval")
)

// infinityByValue has what Debezium writes for PostgreSQL's infinities: in days, in milliseconds, in smaller units, and
// in ISO 8601.
var infinityByValue = map[string]string{
	"2146033979": "infinity", "-2147472691": "-infinity",
	"9223372036825200000": "infinity", "-9223372036832400000": "-infinity",
	strconv.Itoa(math.MaxInt64): "infinity", strconv.Itoa(math.MinInt64): "-infinity",
	"+5877611-06-21Z": "infinity", "-5877611-06-22Z": "-infinity",
	"+292278994-08-16T23:00:00Z": "infinity", "-292275055-05-16T23:00:00Z": "-infinity",
	"infinity": "infinity", "-infinity": "-infinity",
}

// timeFormatter appends PostgreSQL's text of one type.
type timeFormatter func(text []byte, instant time.Time) []byte

func appendTimestamp(text []byte, instant time.Time) []byte {
	return values.AppendTimestamp(text, instant, false)
}

func appendZonedTimestamp(text []byte, instant time.Time) []byte {
	return values.AppendTimestamp(text, instant, true)
}

// newInstantSchema returns the schema of the values that parse accepts, and of the infinities.
func newInstantSchema(parse func(input string) (instant time.Time, isValid bool), format timeFormatter) *Schema {
	convert := func(text, input []byte) ([]byte, error) {
		if instant, isValid := parse(string(input)); isValid && instant.Year() >= minYear && instant.Year() <= maxYear {
			return format(text, instant), nil
		}
		if infinity, isInfinite := infinityByValue[string(input)]; isInfinite {
			return append(text, infinity...), nil
		}
		return nil, errTimeOutOfRange
	}
	return &Schema{kind: mapping.Formatted, convert: convert}
}

// newEpochSchema returns the schema of a count of units since the epoch.
func newEpochSchema(unit time.Duration, format timeFormatter) *Schema {
	return newInstantSchema(func(input string) (time.Time, bool) {
		count, err := strconv.ParseInt(input, 10, 64)
		isExtreme := count == math.MinInt64 || count == math.MaxInt64 || unit == day && count != int64(int32(count))
		return values.AddToEpoch(count, unit), err == nil && !isExtreme
	}, format)
}

// newISOSchema returns the schema of a text in ISO 8601, whose year may have a sign and more than four digits.
func newISOSchema(layout string, format timeFormatter) *Schema {
	return newInstantSchema(func(input string) (time.Time, bool) {
		if instant, err := time.Parse(layout, input); err == nil {
			return instant, true
		}
		match := expandedYearPattern.FindStringSubmatch(input)
		if match == nil {
			return time.Time{}, false
		}
		// The calendar repeats itself after 400 years.
		year, _ := strconv.Atoi(match[1])
		equivalentYear := 2000 + year%400
		instant, err := time.Parse(layout, strconv.Itoa(equivalentYear)+match[2])
		return instant.AddDate(year-equivalentYear, 0, 0), err == nil
	}, format)
}

var expandedYearPattern = regexp.MustCompile(`^([-+]\d{4,7})(-.*)$`)

// newTimeOfDaySchema returns the schema of a count of units since midnight.
func newTimeOfDaySchema(unit time.Duration) *Schema {
	convert := func(text, input []byte) ([]byte, error) {
		count, err := strconv.ParseInt(string(input), 10, 64)
		if err != nil {
			return nil, errInvalidTimeOfDay
		}
		return values.NewInterval(count, unit).AppendText(text), nil
	}
	return &Schema{kind: mapping.Formatted, convert: convert}
}

var errInvalidTimeOfDay = errors.New("the value is not a time of day")

func convertISOTime(text, input []byte) ([]byte, error) {
	instant, err := time.Parse("15:04:05Z", string(input))
	if err != nil {
		return nil, errInvalidTimeOfDay
	}
	return values.NewInterval(int64(instant.Sub(instant.Truncate(day))), time.Nanosecond).AppendText(text), nil
}

func refuseDuration(_, _ []byte) ([]byte, error) {
	return nil, errors.New("the connector has approximated the interval; give it interval.handling.mode=string")
}

var isoIntervalPattern = regexp.MustCompile(`^P(-?\d{1,10})Y(-?\d{1,10})M(-?\d{1,10})DT(-?\d{1,10})H(-?\d{1,10})M(-?[\d.]{1,20})S$`)

// convertISOInterval takes Debezium's form, which has every part.
func convertISOInterval(text, input []byte) ([]byte, error) {
	match := isoIntervalPattern.FindStringSubmatch(string(input))
	if match == nil {
		return nil, errInvalidInterval
	}
	var parts [5]int64
	for index := range parts {
		parts[index], _ = strconv.ParseInt(match[index+1], 10, 64) // The pattern bounds the digits.
	}
	seconds, err := time.ParseDuration(match[6] + "s")
	minutes := 60*parts[3] + parts[4]
	if err != nil || minutes > 0 && seconds < 0 || minutes < 0 && seconds > 0 {
		return nil, errInvalidInterval
	}
	interval := values.NewInterval(int64(seconds), time.Nanosecond)
	interval.Months, interval.Days = 12*parts[0]+parts[1], parts[2]
	interval.Seconds += 60 * minutes
	return interval.AppendText(text), nil
}

func convertAvroDuration(text, input []byte) ([]byte, error) {
	encoded, err := base64.StdEncoding.AppendDecode(nil, input)
	if err != nil || len(encoded) != values.PackedIntervalBytes {
		return nil, errInvalidInterval
	}
	return values.DecodePackedInterval(encoded).AppendText(text), nil
}
