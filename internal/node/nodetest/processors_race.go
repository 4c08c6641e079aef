//go:build race

package nodetest

// processorCount is 1 because Go 1.26 runs all timers of a synctest bubble in one context of the race detector, which
// crashes if two threads use it at once. The detector finds races without parallelism.
const processorCount = 1
