package arena

import "unsafe"

// PrefetchValue starts loading the cache lines of *value.
func PrefetchValue[T any](value *T) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}
