//go:build !amd64 && !arm64

package kernel

func detectAcceleratedSets() []*Set { return nil }
