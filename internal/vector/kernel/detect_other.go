//go:build !amd64

package kernel

func detectAcceleratedSets() []*Set { return nil }

// prefetch has no portable equivalent.
func prefetch(*byte, int) {}
