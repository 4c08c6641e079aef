package wire

import "golang.org/x/sys/cpu"

// skipUnescapedBlocksAVX2 needs at least 32 bytes.
//
//go:noescape
func skipUnescapedBlocksAVX2(text []byte) int

// skipUnescapedBlocks returns a lower bound of countUnescapedBytes.
func skipUnescapedBlocks(text []byte) int {
	if len(text) < 32 || !cpu.X86.HasAVX2 {
		return 0
	}
	return skipUnescapedBlocksAVX2(text)
}
