//go:build !amd64

package wire

func skipUnescapedBlocks([]byte) int { return 0 }
