package kernel

import "unsafe"

const (
	// MatrixRowPadding is the granularity of the row count of Set.MultiplyVector.
	MatrixRowPadding = 8
	// MatrixColumnPadding is the granularity of the vector length of Set.MultiplyVector, and its number of partial sums.
	MatrixColumnPadding = 8
)

// MultiplyVector sets products[i] to the dot product of vector and the elements of matrix from i*stride on.
// A product passes through at most len(vector)/MatrixColumnPadding+3 roundings to float32, which differ between sets.
func (s *Set) MultiplyVector(products, matrix []float32, stride int, vector []float32) {
	if len(products)%MatrixRowPadding != 0 || len(vector)%MatrixColumnPadding != 0 {
		panic("kernel: the lengths of MultiplyVector are not padded")
	}
	matrix = matrix[:(len(products)-1)*stride+len(vector)]
	s.multiplyVector(&products[0], len(products), &matrix[0], stride, &vector[0], len(vector))
}

func multiplyVectorPortable(products *float32, rowCount int, matrix *float32, stride int, vector *float32, length int) {
	elements := unsafe.Slice(matrix, (rowCount-1)*stride+length)
	results := unsafe.Slice(products, rowCount)
	factors := unsafe.Slice(vector, length)
	for row := 0; row < rowCount; row += 2 {
		first := elements[row*stride:][:length]
		second := elements[(row+1)*stride:][:length]
		var firstSum, secondSum float64
		for i, factor := range factors {
			firstSum += float64(factor) * float64(first[i])
			secondSum += float64(factor) * float64(second[i])
		}
		results[row] = float32(firstSum)
		results[row+1] = float32(secondSum)
	}
}
