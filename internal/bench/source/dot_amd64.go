package source

import "golang.org/x/sys/cpu"

// sumProductsAVX needs a count that is a positive multiple of 8.
//
//go:noescape
func sumProductsAVX(other *float64, centroid, first, second, third *float32, count int) float64

// sumLeadingProducts returns the part of ComputeDot that the first count components contribute. The slices have equal lengths.
func sumLeadingProducts(other []float64, centroid, first, second, third []float32) (sum float64, count int) {
	count = len(other) &^ 7
	if count == 0 || !cpu.X86.HasFMA {
		return 0, 0
	}
	return sumProductsAVX(&other[0], &centroid[0], &first[0], &second[0], &third[0], count), count
}
