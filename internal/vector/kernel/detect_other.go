//go:build !amd64

package kernel

func detectAcceleratedSets() []*Set { return nil }
