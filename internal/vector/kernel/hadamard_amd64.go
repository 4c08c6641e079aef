package kernel

import "golang.org/x/sys/cpu"

func detectTransform() func(values, weights []float32) {
	if !cpu.X86.HasAVX2 {
		return transformElements
	}
	return func(values, weights []float32) { transformAVX2(&values[0], &weights[:len(values)][0], len(values)) }
}
