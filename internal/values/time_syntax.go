package values

// The groups of a time's text.
const (
	yearGroup = iota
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

// timeScanner divides a text into the groups of a time. A regular expression takes ten times as long.
type timeScanner struct {
	rest   []byte
	groups [eraGroup + 1][]byte
}

// scanTime reports whether s.rest is a date, which a time and then an offset may follow, as RFC 3339 and PostgreSQL
// write them.
func (s *timeScanner) scanTime() bool {
	if !s.scanDigits(yearGroup, 4, 7) || !s.scanPair(monthGroup, '-') || !s.scanPair(dayGroup, '-') {
		return false
	}
	if s.scanPair(hourGroup, 'T') || s.scanPair(hourGroup, 't') || s.scanPair(hourGroup, ' ') {
		if !s.scanPair(minuteGroup, ':') {
			return false
		}
		if s.scanPair(secondGroup, ':') && s.skipByte('.') && !s.scanDigits(fractionGroup, 1, len(s.rest)) {
			return false
		}
		s.scanOffset()
	}
	s.groups[eraGroup] = s.rest
	return len(s.rest) == 0 || string(s.rest) == " BC"
}

func (s *timeScanner) scanOffset() {
	start := s.rest
	if s.skipByte('Z') || s.skipByte('z') || !s.scanPair(offsetHourGroup, '+') && !s.scanPair(offsetHourGroup, '-') {
		return
	}
	s.groups[offsetSignGroup] = start[:1]
	if s.scanPair(offsetMinuteGroup, ':') || s.scanDigits(offsetMinuteGroup, 2, 2) {
		s.scanPair(offsetSecondGroup, ':')
	}
}

func (s *timeScanner) skipByte(expected byte) bool {
	isPresent := len(s.rest) > 0 && s.rest[0] == expected
	if isPresent {
		s.rest = s.rest[1:]
	}
	return isPresent
}

// scanPair takes separator and two digits, or nothing.
func (s *timeScanner) scanPair(group int, separator byte) bool {
	start := s.rest
	if s.skipByte(separator) && s.scanDigits(group, 2, 2) {
		return true
	}
	s.rest = start
	return false
}

// scanDigits takes from minCount to maxCount digits, or nothing.
func (s *timeScanner) scanDigits(group, minCount, maxCount int) bool {
	count := 0
	for count < min(maxCount, len(s.rest)) && isDigit(s.rest[count]) {
		count++
	}
	if count < minCount {
		return false
	}
	s.groups[group], s.rest = s.rest[:count], s.rest[count:]
	return true
}
