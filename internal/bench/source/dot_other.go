//go:build !amd64

package source

func sumLeadingProducts(_ []float64, _, _, _, _ []float32) (sum float64, count int) { return 0, 0 }
