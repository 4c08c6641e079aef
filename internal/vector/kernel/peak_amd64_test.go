package kernel

import "testing"

// BenchmarkPeak reports the CPU's multiply-add rate, the roofline of BenchmarkKernels.
func BenchmarkPeak(b *testing.B) {
	if Supported()[0].Name != "vnni" {
		b.Skip("the CPU lacks AVX-512 VNNI")
	}
	const iterationCount, multiplyAddsPerIteration = 1000, 16 * 64
	for b.Loop() {
		runPeakVNNI(iterationCount)
	}
	b.ReportMetric(float64(b.N*iterationCount*multiplyAddsPerIteration)/float64(b.Elapsed()), "madd/ns")
}
