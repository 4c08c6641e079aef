//go:build amd64 || arm64

package arena

// Prefetch starts loading the cache lines of data without waiting for them.
//
//go:noescape
func Prefetch(data []byte)
