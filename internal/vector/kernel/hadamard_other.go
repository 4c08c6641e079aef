//go:build !amd64

package kernel

func detectTransform() func(values, weights []float32) { return transformElements }
