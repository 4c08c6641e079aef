package values

import "time"

// FormatTime returns the text of a time that is data, such as an operand of a predicate. It is in UTC, because RFC 3339
// cannot express the offsets with seconds that time zones had before about 1900.
func FormatTime(value time.Time) string {
	return value.UTC().Format(time.RFC3339Nano)
}
