package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

const maxExampleCount = 6

// report counts the evaluations and the violations of each check.
type report struct {
	checkCounts, violationCounts, coverage map[string]int
	examples                               []string
}

func newReport() *report {
	return &report{checkCounts: map[string]int{}, violationCounts: map[string]int{}, coverage: map[string]int{}}
}

// require counts one evaluation of check, which is a violation unless isMet.
func (r *report) require(check string, isMet bool, format string, arguments ...any) {
	r.checkCounts[check]++
	if isMet {
		return
	}
	r.violationCounts[check]++
	if r.violationCounts[check] <= maxExampleCount {
		r.examples = append(r.examples, fmt.Sprintf("VIOLATION of %s: %s", check, fmt.Sprintf(format, arguments...)))
	}
}

// printTable prints the rows of a Markdown table, and examples of the violations.
func (r *report) printTable(output io.Writer) (violationCount int) {
	for _, check := range slices.Sorted(maps.Keys(r.checkCounts)) {
		fmt.Fprintf(output, "| %s | %d | %d |\n", check, r.checkCounts[check], r.violationCounts[check])
		violationCount += r.violationCounts[check]
	}
	for _, name := range slices.Sorted(maps.Keys(r.coverage)) {
		fmt.Fprintf(output, "| (%s) | %d | |\n", name, r.coverage[name])
	}
	for _, example := range r.examples {
		fmt.Fprintln(output, example)
	}
	return violationCount
}
