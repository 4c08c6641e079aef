package keyword

import (
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const runesPerPage = 256

// runeTraits caches what the tokenizer would otherwise search several of Unicode's tables for.
type runeTraits struct {
	// folded is the result of appendFolded for the character alone, or nil if that keeps it.
	folded *string
	// classes is indexed by Rules.
	classes [Format4Rules + 1]runeClass
	part    partKind
	// beginsSegment is set if normalization treats the text before the character and that from it on separately.
	beginsSegment bool
}

// runePages are computed at their first use.
var runePages [unicode.MaxRune/runesPerPage + 1]atomic.Pointer[[runesPerPage]runeTraits]

// decodeRuneTraits returns those of the first character of text.
func decodeRuneTraits(text []byte) (traits *runeTraits, size int) {
	character, size := utf8.DecodeRune(text)
	page := runePages[character/runesPerPage].Load()
	if page == nil {
		page = computeRunePage(character / runesPerPage)
		runePages[character/runesPerPage].Store(page)
	}
	return &page[character%runesPerPage], size
}

func isSegmentBoundary(text []byte, offset int) bool {
	if offset == len(text) {
		return true
	}
	traits, _ := decodeRuneTraits(text[offset:])
	return traits.beginsSegment
}

func computeRunePage(pageIndex rune) *[runesPerPage]runeTraits {
	var page [runesPerPage]runeTraits
	for offset := range page {
		character := pageIndex*runesPerPage + rune(offset)
		traits := &page[offset]
		for rules := range traits.classes {
			traits.classes[rules] = Rules(rules).computeClass(character)
		}
		traits.part = computePart(character)
		encoded := []byte(string(character))
		// RuneError also stands for invalid bytes, and for those inside a character.
		traits.beginsSegment = character != utf8.RuneError && hasBoundaryBefore(encoded)
		if folded := string(appendFolded(nil, encoded)); folded != string(encoded) {
			traits.folded = &folded
		}
	}
	return &page
}

// hasBoundaryBefore looks at the first character of text, and at the first of its decomposition.
func hasBoundaryBefore(text []byte) bool {
	properties := norm.NFKC.Properties(text)
	decomposition := properties.Decomposition()
	return properties.BoundaryBefore() && (len(decomposition) == 0 || norm.NFKC.Properties(decomposition).BoundaryBefore())
}
