package values

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const secondsPerDay = 24 * 60 * 60

// Interval is PostgreSQL's interval. Seconds and Nanoseconds have the same sign, and Nanoseconds is less than a second.
type Interval struct{ Months, Days, Seconds, Nanoseconds int64 }

// NewInterval returns count units, without months or days. unit is as for AddToEpoch.
func NewInterval(count int64, unit time.Duration) Interval {
	if unit >= time.Second {
		return Interval{Seconds: count * int64(unit/time.Second)}
	}
	unitsPerSecond := int64(time.Second / unit)
	return Interval{Seconds: count / unitsPerSecond, Nanoseconds: count % unitsPerSecond * int64(unit)}
}

// PackedIntervalBytes is the size of Parquet's INTERVAL and Avro's duration.
const PackedIntervalBytes = 12

// DecodePackedInterval takes the months, days and milliseconds in little-endian order. DuckDB gives the first two a sign.
func DecodePackedInterval(encoded []byte) Interval {
	interval := NewInterval(int64(binary.LittleEndian.Uint32(encoded[8:])), time.Millisecond)
	interval.Months = int64(int32(binary.LittleEndian.Uint32(encoded)))
	interval.Days = int64(int32(binary.LittleEndian.Uint32(encoded[4:])))
	return interval
}

var intervalPattern = regexp.MustCompile(
	`^(?:([-+]?\d{1,10}) years? ?)?(?:([-+]?\d{1,10}) mons? ?)?(?:([-+]?\d{1,14}) days? ?)?(?:([-+]?)(\d{2,15}):(\d\d):(\d\d)(?:\.(\d{1,9}))?)?$`)

// ParseInterval is the inverse of AppendText.
func ParseInterval(text string) (Interval, error) {
	match := intervalPattern.FindStringSubmatch(text)
	if match == nil || text == "" {
		return Interval{}, errors.New("the value is not an interval")
	}
	parse := func(digits string) int64 {
		number, _ := strconv.ParseInt(digits, 10, 64) // An absent part is 0.
		return number
	}
	sign := parse(match[4] + "1")
	return Interval{
		Months: 12*parse(match[1]) + parse(match[2]), Days: parse(match[3]),
		Seconds:     sign * (3600*parse(match[5]) + 60*parse(match[6]) + parse(match[7])),
		Nanoseconds: sign * parse((match[8] + "000000000")[:9]),
	}, nil
}

// Justify returns the result of PostgreSQL's justify_interval. It is the same for all intervals that SQL considers equal,
// with months of 30 days and days of 24 hours.
func (i Interval) Justify() Interval {
	days := 30*i.Months + i.Days + i.Seconds/secondsPerDay
	rest := time.Duration(i.Seconds%secondsPerDay)*time.Second + time.Duration(i.Nanoseconds)
	switch {
	case days > 0 && rest < 0:
		days, rest = days-1, rest+secondsPerDay*time.Second
	case days < 0 && rest > 0:
		days, rest = days+1, rest-secondsPerDay*time.Second
	}
	justified := NewInterval(int64(rest), time.Nanosecond)
	justified.Months, justified.Days = days/30, days%30
	return justified
}

// AppendText appends PostgreSQL's text. Without months and days, that is also the text of a time of day.
func (i Interval) AppendText(destination []byte) []byte {
	// A positive part that follows a negative one has a sign.
	separator, plusSign := "", ""
	for index, count := range [...]int64{i.Months / 12, i.Months % 12, i.Days} {
		if count == 0 {
			continue
		}
		unit := [...]string{"years", "mons", "days"}[index]
		if count == 1 {
			unit = strings.TrimSuffix(unit, "s")
		}
		if count < 0 {
			destination = fmt.Appendf(destination, "%s%d %s", separator, count, unit)
			plusSign = "+"
		} else {
			destination = fmt.Appendf(destination, "%s%s%d %s", separator, plusSign, count, unit)
			plusSign = ""
		}
		separator = " "
	}
	if i.Seconds == 0 && i.Nanoseconds == 0 && separator != "" {
		return destination
	}
	sign := plusSign
	if i.Seconds < 0 || i.Nanoseconds < 0 {
		sign, i.Seconds, i.Nanoseconds = "-", -i.Seconds, -i.Nanoseconds
	}
	fraction := strings.TrimRight(fmt.Sprintf(".%09d", i.Nanoseconds), ".0")
	return fmt.Appendf(destination, "%s%s%02d:%02d:%02d%s", separator, sign, i.Seconds/3600, i.Seconds/60%60, i.Seconds%60, fraction)
}
