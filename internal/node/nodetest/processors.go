//go:build !race

package nodetest

// processorCount lets the goroutines of a simulated test run in parallel.
const processorCount = 2
