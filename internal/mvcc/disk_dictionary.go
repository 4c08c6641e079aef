package mvcc

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Most nodes are too small to compress by themselves, but repeat the names and types of the others. So each data segment
// has a dictionary, which is the start of its first nodes. It holds nothing that the segment does not, and is deleted with it.
//
//	compressed node: compressedMarker, steps
//	step:            token (3 bytes), [further literal length (uvarint)], literal
//	token:           literal length (lengthBits), match length (lengthBits), offset in the dictionary (dictionaryBits)
//
// A step stands for its literal and then its match. The uvarint follows a literal length of maxTokenLength.
const (
	// compressedMarker is no height of a node.
	compressedMarker = 0xff
	dictionaryBits   = 12
	lengthBits       = 6
	tokenBytes       = 3
	maxTokenLength   = 1<<lengthBits - 1
	minMatchLength   = 4
	// maxSampleBytes is the most that one node adds to a dictionary.
	maxSampleBytes = 512
	// A node is compressed only if that saves 1/minSavingDivisor. A segment gives up if its first trialBytes save less.
	minSavingDivisor = 8
	trialBytes       = 128 << 10
	// A larger node is a single value, which a dictionary does not describe.
	maxCompressedNodeBytes = defaultLeafBytes
)

// nodeCompressor compresses the nodes of one segment. The zero value is ready to use.
type nodeCompressor struct {
	dictionary []byte
	// offsets has, for a hash of minMatchLength bytes, the last offset in dictionary with that hash.
	offsets                [1 << dictionaryBits]uint16
	inputBytes, savedBytes int
	output                 []byte
}

// reset begins a segment. The previous one may keep the dictionary.
func (c *nodeCompressor) reset() { *c = nodeCompressor{output: c.output} }

func hashMatch(data []byte) uint32 {
	const multiplier = 2654435761
	return binary.LittleEndian.Uint32(data) * multiplier >> (32 - dictionaryBits)
}

// compressNode returns node or its compressed form, which is valid until the next call.
func (c *nodeCompressor) compressNode(node []byte) []byte {
	hasGivenUp := c.inputBytes >= trialBytes && c.savedBytes < c.inputBytes/minSavingDivisor
	if hasGivenUp || len(node) > maxCompressedNodeBytes {
		return node
	}
	c.encodeNode(node)
	c.addSample(node)
	c.inputBytes += len(node)
	savedBytes := len(node) - len(c.output)
	if savedBytes <= len(node)/minSavingDivisor {
		return node
	}
	c.savedBytes += savedBytes
	return c.output
}

// addSample only appends to the dictionary, so earlier nodes stay valid.
func (c *nodeCompressor) addSample(node []byte) {
	start := len(c.dictionary)
	c.dictionary = append(c.dictionary, node[:min(len(node), maxSampleBytes, 1<<dictionaryBits-start)]...)
	for offset := start; offset+minMatchLength <= len(c.dictionary); offset++ {
		c.offsets[hashMatch(c.dictionary[offset:])] = uint16(offset)
	}
}

// encodeNode sets output.
func (c *nodeCompressor) encodeNode(node []byte) {
	c.output = append(c.output[:0], compressedMarker)
	dictionary := c.dictionary
	literalStart := 0
	for index := 0; index+minMatchLength <= len(node) && len(dictionary) >= minMatchLength; {
		offset := int(c.offsets[hashMatch(node[index:])])
		if binary.LittleEndian.Uint32(dictionary[offset:]) != binary.LittleEndian.Uint32(node[index:]) {
			index++
			continue
		}
		for index > literalStart && offset > 0 && node[index-1] == dictionary[offset-1] {
			index--
			offset--
		}
		length := countEqualBytes(node[index:min(index+maxTokenLength, len(node))], dictionary[offset:])
		c.appendStep(node[literalStart:index], offset, length)
		index += length
		literalStart = index
	}
	if literalStart < len(node) {
		c.appendStep(node[literalStart:], 0, 0)
	}
}

// countEqualBytes returns the length of the common prefix.
func countEqualBytes(first, second []byte) (count int) {
	limit := min(len(first), len(second))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(first[count:]) ^ binary.LittleEndian.Uint64(second[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && first[count] == second[count] {
		count++
	}
	return count
}

func (c *nodeCompressor) appendStep(literal []byte, offset, matchLength int) {
	token := min(len(literal), maxTokenLength) | matchLength<<lengthBits | offset<<(2*lengthBits)
	c.output = append(c.output, byte(token), byte(token>>8), byte(token>>16))
	if len(literal) >= maxTokenLength {
		c.output = binary.AppendUvarint(c.output, uint64(len(literal)-maxTokenLength))
	}
	c.output = append(c.output, literal...)
}

// appendDecompressed appends the node that steps stand for, up to the first malformed step.
func appendDecompressed(node, steps, dictionary []byte) []byte {
	for len(steps) >= tokenBytes {
		token := int(binary.LittleEndian.Uint16(steps)) | int(steps[2])<<16
		steps = steps[tokenBytes:]
		literalLength := token & maxTokenLength
		if literalLength == maxTokenLength {
			further, width := binary.Uvarint(steps)
			literalLength += int(min(further, maxCompressedNodeBytes))
			steps = steps[max(width, 0):]
		}
		matchStart := token >> (2 * lengthBits)
		matchEnd := matchStart + token>>lengthBits&maxTokenLength
		if literalLength > len(steps) || matchEnd > len(dictionary) {
			break
		}
		node = append(append(node, steps[:literalLength]...), dictionary[matchStart:matchEnd]...)
		steps = steps[literalLength:]
	}
	return node
}

// DecompressSegment returns the contents of a segment file followed by its compressed nodes in plain form, for a search of the
// files for a value. The file may be incomplete, so it builds the dictionary as the writer did. It verifies no checksum.
func DecompressSegment(contents []byte) []byte {
	plain := slices.Clone(contents)
	var compressor nodeCompressor
	for len(contents) > checksumBytes {
		var node []byte
		if node, contents = consumeField(contents[checksumBytes:], len(contents)); len(node) == 0 {
			break
		}
		if start := len(plain); node[0] == compressedMarker {
			plain = appendDecompressed(plain, node[1:], compressor.dictionary)
			node = plain[start:]
		}
		if len(node) <= maxCompressedNodeBytes {
			compressor.addSample(node)
		}
	}
	return plain
}

// appendNode appends the node of a block to buffer. It also returns the length of the block's payload.
func (s *DiskSession) appendNode(buffer []byte, read blockRead) (_ []byte, payloadLength int, err error) {
	start := len(buffer)
	if buffer, err = s.appendBlock(buffer, read); err != nil {
		return buffer, 0, err
	}
	payloadLength = len(buffer) - start
	if buffer[start] == compressedMarker {
		s.steps = append(s.steps[:0], buffer[start+1:]...)
		buffer = appendDecompressed(buffer[:start], s.steps, read.segment.dictionary)
	}
	return buffer, payloadLength, nil
}
