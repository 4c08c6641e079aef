package values

import (
	"encoding/binary"
	"math"
	"regexp"
	"strings"
	"time"
)

// The first byte of a sort key.
const (
	keyNegative = iota
	keyZero
	keyPositive
)

// timePattern matches a date, which a time and then an offset may follow, as RFC 3339 and PostgreSQL write them.
var timePattern = regexp.MustCompile(`^(\d{4,7})-(\d\d)-(\d\d)` +
	`(?:[Tt ](\d\d):(\d\d)(?::(\d\d)(?:\.(\d{1,9}))?)?(?:[Zz]|([-+])(\d\d)(?::?(\d\d)(?::(\d\d))?)?)?)?( BC)?$`)

// The groups of timePattern.
const (
	yearGroup = iota + 1
	monthGroup
	dayGroup
	hourGroup
	minuteGroup
	secondGroup
	fractionGroup
	offsetSignGroup
	offsetHourGroup
	offsetMinuteGroup
	offsetSecondGroup
	eraGroup
)

// AppendNumberKey appends bytes that compare as the number in text does, exactly and at any precision. It appends
// nothing and returns false unless text has the syntax of a JSON number, so a phone number such as 0171 is none.
func AppendNumberKey(destination, text []byte) (extended []byte, isNumber bool) {
	if !hasNumberStart(text) {
		return destination, false
	}
	decimal, err := ParseDecimal(string(text))
	mantissa, _, _ := strings.Cut(strings.ToLower(string(text)), "e")
	if err != nil || strings.HasSuffix(mantissa, ".") {
		return destination, false
	}
	if decimal.digits == "" {
		return append(destination, keyZero), true
	}
	start := len(destination)
	destination = append(destination, keyPositive)
	destination = binary.BigEndian.AppendUint32(destination, uint32(decimal.pointIndex-math.MinInt32))
	// The terminator makes the complement of a shorter number compare higher.
	destination = append(append(destination, decimal.digits...), 0)
	if decimal.isNegative {
		for index := start; index < len(destination); index++ {
			destination[index] = ^destination[index]
		}
		destination[start] = keyNegative
	}
	return destination, true
}

// hasNumberStart reports whether text begins with an optional minus sign and a digit that is no redundant zero.
func hasNumberStart(text []byte) bool {
	if len(text) > 0 && text[0] == '-' {
		text = text[1:]
	}
	if len(text) == 0 || !isDigit(text[0]) {
		return false
	}
	return text[0] != '0' || len(text) == 1 || !isDigit(text[1])
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

// AppendTimeKey appends bytes that compare as the instant in text does. A date stands for its start, and a time without
// an offset is in UTC. It appends nothing and returns false unless text is such a time, "infinity" or "-infinity".
func AppendTimeKey(destination, text []byte) (extended []byte, isTime bool) {
	switch string(text) {
	case "-infinity":
		return append(destination, keyNegative), true
	case "infinity":
		return append(destination, keyPositive), true
	}
	instant, isTime := parseTime(text)
	if !isTime {
		return destination, false
	}
	destination = binary.BigEndian.AppendUint64(append(destination, keyZero), uint64(instant.Unix())^1<<63)
	return binary.BigEndian.AppendUint32(destination, uint32(instant.Nanosecond())), true
}

func parseTime(text []byte) (instant time.Time, isTime bool) {
	// Most texts fail this test, which is far quicker than the pattern.
	if len(text) < len(time.DateOnly) || !isDigit(text[0]) {
		return instant, false
	}
	groups := timePattern.FindSubmatch(text)
	if groups == nil {
		return instant, false
	}
	var numbers [eraGroup]int
	for group := yearGroup; group < eraGroup; group++ {
		for _, digit := range groups[group] {
			numbers[group] = 10*numbers[group] + int(digit-'0')
		}
	}
	const fractionDigitCount = 9
	nanosecond := numbers[fractionGroup] * int(math.Pow10(fractionDigitCount-len(groups[fractionGroup])))
	year := numbers[yearGroup]
	if len(groups[eraGroup]) > 0 {
		year = 1 - year
	}
	month := time.Month(numbers[monthGroup])
	instant = time.Date(year, month, numbers[dayGroup], numbers[hourGroup], numbers[minuteGroup], numbers[secondGroup],
		nanosecond, time.UTC)
	// time.Date carries a field that is out of range, such as that of February 30, into the next.
	isDateValid := instant.Month() == month && instant.Day() == numbers[dayGroup]
	isClockValid := instant.Hour() == numbers[hourGroup] && instant.Minute() == numbers[minuteGroup]
	isOffsetValid := numbers[offsetHourGroup] < 24 && numbers[offsetMinuteGroup] < 60 && numbers[offsetSecondGroup] < 60
	offset := time.Duration(3600*numbers[offsetHourGroup]+60*numbers[offsetMinuteGroup]+numbers[offsetSecondGroup]) * time.Second
	if string(groups[offsetSignGroup]) == "-" {
		offset = -offset
	}
	return instant.Add(-offset), isDateValid && isClockValid && isOffsetValid
}
