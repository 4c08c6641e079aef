package values

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"
	"time"
)

// The first byte of a sort key.
const (
	keyNegative = iota
	keyZero
	keyPositive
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
	extended, form := AppendTimeKeyWithForm(destination, text)
	return extended, form != NoTime
}

// TimeForm says from which format version on a text is a time.
type TimeForm uint8

// The forms.
const (
	NoTime TimeForm = iota
	// A BasicTime is one in every format version.
	BasicTime
	// An ExtendedTime has a leap second or more than 9 fractional digits, and is a time from format version 5 on.
	ExtendedTime
)

// AppendTimeKeyWithForm is AppendTimeKey that returns the form of text.
func AppendTimeKeyWithForm(destination, text []byte) (extended []byte, form TimeForm) {
	switch string(text) {
	case "-infinity":
		return append(destination, keyNegative), BasicTime
	case "infinity":
		return append(destination, keyPositive), BasicTime
	}
	parsed, isTime := parseTime(text)
	if !isTime {
		return destination, NoTime
	}
	nanosecond := uint32(parsed.instant.Nanosecond())
	if parsed.isLeapSecond {
		nanosecond += uint32(time.Second)
	}
	destination = binary.BigEndian.AppendUint64(append(destination, keyZero), uint64(parsed.instant.Unix())^1<<63)
	destination = append(binary.BigEndian.AppendUint32(destination, nanosecond), bytes.TrimRight(parsed.furtherDigits, "0")...)
	if parsed.isLeapSecond || len(parsed.furtherDigits) > 0 {
		return destination, ExtendedTime
	}
	return destination, BasicTime
}

type parsedTime struct {
	// instant is one second early if isLeapSecond is set.
	instant      time.Time
	isLeapSecond bool
	// furtherDigits follow those of the nanoseconds.
	furtherDigits []byte
}

func parseTime(text []byte) (parsed parsedTime, isTime bool) {
	scanner := timeScanner{rest: text}
	if !scanner.scanTime() {
		return parsed, false
	}
	groups := &scanner.groups
	const fractionDigitCount = 9
	if fraction := groups[fractionGroup]; len(fraction) > fractionDigitCount {
		groups[fractionGroup], parsed.furtherDigits = fraction[:fractionDigitCount], fraction[fractionDigitCount:]
	}
	var numbers [eraGroup]int
	for group := yearGroup; group < eraGroup; group++ {
		for _, digit := range groups[group] {
			numbers[group] = 10*numbers[group] + int(digit-'0')
		}
	}
	if parsed.isLeapSecond = numbers[secondGroup] == 60; parsed.isLeapSecond {
		numbers[secondGroup]--
	}
	nanosecond := numbers[fractionGroup] * int(math.Pow10(fractionDigitCount-len(groups[fractionGroup])))
	year := numbers[yearGroup]
	if len(groups[eraGroup]) > 0 {
		year = 1 - year
	}
	month := time.Month(numbers[monthGroup])
	instant := time.Date(year, month, numbers[dayGroup], numbers[hourGroup], numbers[minuteGroup], numbers[secondGroup],
		nanosecond, time.UTC)
	// time.Date carries a field that is out of range, such as that of February 30, into the next.
	isDateValid := instant.Month() == month && instant.Day() == numbers[dayGroup]
	isClockValid := instant.Hour() == numbers[hourGroup] && instant.Minute() == numbers[minuteGroup]
	isOffsetValid := numbers[offsetHourGroup] < 24 && numbers[offsetMinuteGroup] < 60 && numbers[offsetSecondGroup] < 60
	offset := time.Duration(3600*numbers[offsetHourGroup]+60*numbers[offsetMinuteGroup]+numbers[offsetSecondGroup]) * time.Second
	if string(groups[offsetSignGroup]) == "-" {
		offset = -offset
	}
	parsed.instant = instant.Add(-offset)
	// A leap second ends a day of UTC.
	isSecondValid := !parsed.isLeapSecond || parsed.instant.Hour() == 23 && parsed.instant.Minute() == 59
	return parsed, isDateValid && isClockValid && isOffsetValid && isSecondValid
}
