package tablefile

import (
	"bytes"
	"cmp"
	"slices"

	"golang.org/x/text/transform"
)

// delimiterHint begins a first line with which a spreadsheet names the delimiter.
const delimiterHint = "sep="

// listSampleRecords returns the records of a file's start that are not blank, with one letter for each quoted text.
func listSampleRecords(sample []byte) [][]byte {
	var unquoted []byte
	for index, part := range bytes.Split(sample, []byte(`"`)) {
		if index%2 == 1 {
			part = []byte("q")
		}
		unquoted = append(unquoted, part...)
	}
	records := bytes.Split(unquoted, []byte("\n"))
	if len(sample) == sampleBytes && len(records) > 1 {
		records = records[:len(records)-1]
	}
	return slices.DeleteFunc(records, func(record []byte) bool { return len(bytes.TrimSpace(record)) == 0 })
}

// newCSVFormat takes the header's delimiter that gives the most records as many cells as the header, and then the one
// that gives the most cells. Names and values have commas more often than semicolons or tabs, so those win a tie.
func newCSVFormat(input textFile, records [][]byte) csvFormat {
	header := bytes.TrimSuffix(records[0], []byte("\r"))
	if hint, hasHint := bytes.CutPrefix(header, []byte(delimiterHint)); hasHint && len(hint) == 1 {
		return csvFormat{textFile: input, delimiter: rune(hint[0]), hasHint: true}
	}
	delimiter, bestMatchCount, bestCount := byte(','), 0, 0
	for _, candidate := range []byte("\t;,|") {
		count, matchCount := bytes.Count(header, []byte{candidate}), 0
		for _, record := range records {
			if count > 0 && bytes.Count(record, []byte{candidate}) == count {
				matchCount++
			}
		}
		if cmp.Or(matchCount-bestMatchCount, count-bestCount) > 0 {
			delimiter, bestMatchCount, bestCount = candidate, matchCount, count
		}
	}
	hasSpaces := bestCount > 0 && bytes.Count(header, []byte{delimiter, ' '}) == bestCount
	return csvFormat{textFile: input, delimiter: rune(delimiter), hasSpaces: hasSpaces && delimiter != '\t'}
}

// returnProtector doubles the CR of each CRLF within quotes, because encoding/csv removes one.
type returnProtector struct{ isQuoted, followsReturn bool }

// Reset implements transform.Transformer.
func (p *returnProtector) Reset() { *p = returnProtector{} }

// Transform implements transform.Transformer.
func (p *returnProtector) Transform(destination, source []byte, _ bool) (writtenCount, readCount int, _ error) {
	for readCount < len(source) {
		// A line gains at most one byte.
		line := source[readCount:]
		line = line[:min(len(line), max(len(destination)-writtenCount-1, 0))]
		if len(line) == 0 {
			return writtenCount, readCount, transform.ErrShortDst
		}
		content, _, hasEnd := bytes.Cut(line, []byte("\n"))
		if len(content) > 0 {
			p.isQuoted = p.isQuoted != (bytes.Count(content, []byte(`"`))%2 == 1)
			p.followsReturn = content[len(content)-1] == '\r'
		}
		readCount += len(content)
		writtenCount += copy(destination[writtenCount:], content)
		if hasEnd {
			ending := "\n"
			if p.isQuoted && p.followsReturn {
				ending = "\r\n"
			}
			readCount++
			writtenCount += copy(destination[writtenCount:], ending)
			p.followsReturn = false
		}
	}
	return writtenCount, readCount, nil
}
