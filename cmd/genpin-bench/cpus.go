package main

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

const maxCPU = 1023

// parseCPUs parses a list such as "0-5,8". The empty list is nil.
func parseCPUs(flag, text string) (cpus []int, err error) {
	if text == "" {
		return nil, nil
	}
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || last < first || last > maxCPU {
			return nil, fmt.Errorf("%s is %q: expected CPU numbers and ranges, such as 0-5,8", flag, text)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}

// restrictGenerator confines this process to the listed CPUs, if there are any.
func restrictGenerator(text string) error {
	cpus, err := parseCPUs("--generator-cpus", text)
	if len(cpus) == 0 {
		return err
	}
	// The two pacers keep their processors while they sleep in a system call, and the checker for milliseconds.
	runtime.GOMAXPROCS(len(cpus) + 3)
	return setProcessCPUs(cpus)
}
