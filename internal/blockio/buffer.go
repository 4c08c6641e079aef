package blockio

import (
	"math/bits"
	"sync"
	"unsafe"
)

// AlignUp returns the least multiple of Alignment that is not below length.
func AlignUp(length int) int { return (length + Alignment - 1) &^ (Alignment - 1) }

// AllocateBuffer returns an aligned buffer of length bytes.
func AllocateBuffer(length int) []byte {
	buffer := make([]byte, length+Alignment)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & (Alignment - 1))
	return buffer[start : start+length : start+length]
}

// bufferPools has, at each index, the first bytes of unused buffers of Alignment<<index bytes.
var bufferPools [bits.UintSize]sync.Pool

func getSizeClass(length int) int { return bits.Len(uint(length-1) / Alignment) }

// AcquireBuffer returns an aligned buffer of length bytes, which must be positive, with any contents.
func AcquireBuffer(length int) []byte {
	class := getSizeClass(length)
	if first, isPooled := bufferPools[class].Get().(*byte); isPooled {
		return unsafe.Slice(first, Alignment<<class)[:length]
	}
	return AllocateBuffer(Alignment << class)[:length]
}

// ReleaseBuffer lets a later call of AcquireBuffer return buffer, which must be the result of one.
func ReleaseBuffer(buffer []byte) { bufferPools[getSizeClass(len(buffer))].Put(&buffer[0]) }
