package keyword

import (
	"bytes"
	"encoding/binary"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

const (
	// A longer term than maxTermBytes is replaced by its beginning and its hash. Format4Rules truncate it.
	maxTermBytes = 64
	// maxRetainedBytes bounds the scratch memory between texts, because each shard has a tokenizer.
	maxRetainedBytes = 1 << 20
	// A segment of several characters is folded together with what follows, because each call of appendFolded allocates.
	minFoldedBytes = 128
	// partSeparator, the invisible separator, divides a normalized word into parts.
	partSeparator = '\u2063'
)

var encodedPartSeparator = []byte(string(partSeparator))

var caseFolder = cases.Fold()

type runeClass uint8

const (
	separatorRune runeClass = iota
	wordRune
	// A joinerRune between two words makes them a compound too.
	joinerRune
	// An unspacedRune belongs to a script that does not separate its words.
	unspacedRune
	// An innerRune continues a word, but begins none.
	innerRune
)

var asciiClasses = func() (classes [utf8.RuneSelf]runeClass) {
	for character := range classes {
		if unicode.IsLetter(rune(character)) || unicode.IsDigit(rune(character)) {
			classes[character] = wordRune
		}
	}
	for _, joiner := range "-_." {
		classes[joiner] = joinerRune
	}
	return classes
}()

// kanaSigns has the letters and marks of Japanese that Unicode assigns to no script, such as the prolonged sound mark.
var kanaSigns = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x3006, Hi: 0x3006, Stride: 1}, {Lo: 0x3031, Hi: 0x3035, Stride: 1}, {Lo: 0x303c, Hi: 0x303c, Stride: 1},
	{Lo: 0x3099, Hi: 0x309a, Stride: 1}, {Lo: 0x30fc, Hi: 0x30fc, Stride: 1},
	{Lo: 0xff70, Hi: 0xff70, Stride: 1}, {Lo: 0xff9e, Hi: 0xff9f, Stride: 1},
}}

// classifyRune returns the class of the first character of text.
func (r Rules) classifyRune(text []byte) (class runeClass, size int) {
	if text[0] < utf8.RuneSelf {
		return asciiClasses[text[0]], 1
	}
	return r.classifyMultibyteRune(text)
}

func (r Rules) classifyMultibyteRune(text []byte) (class runeClass, size int) {
	traits, size := decodeRuneTraits(text)
	return traits.classes[r], size
}

func (r Rules) computeClass(character rune) runeClass {
	isCurrent := r == CurrentRules
	switch {
	case character < utf8.RuneSelf:
		return asciiClasses[character]
	case unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai), isCurrent && unicode.Is(kanaSigns, character):
		return unspacedRune
	// Unicode counts this apostrophe as a letter, and the frame of a keycap as a mark.
	case isCurrent && (character == '\u02bc' || unicode.Is(unicode.Me, character)):
		return separatorRune
	case unicode.In(character, unicode.Letter, unicode.Number):
		return wordRune
	case isCurrent && (character == partSeparator || unicode.IsMark(character)):
		return innerRune
	case unicode.IsMark(character):
		return wordRune
	}
	return separatorRune
}

// partKind is a kind of characters that is a part of its own in a word with others.
type partKind uint8

const (
	noPart partKind = iota
	plainPart
	// A symbolPart has characters such as "™", "²" and "①", which NFKC turns into letters or digits.
	symbolPart
	// Korean attaches its particles to foreign words and numbers.
	hangulPart
	// A character of inheritedPart has the kind of its predecessor.
	inheritedPart
)

// computePart takes a character that is not normalized.
func computePart(character rune) partKind {
	decomposition := norm.NFKC.PropertiesString(string(character)).Decomposition()
	if len(decomposition) > 0 && unicode.In(character, unicode.Symbol, unicode.No, unicode.Nl, unicode.Lm) {
		if first, _ := utf8.DecodeRune(decomposition); CurrentRules.computeClass(first) == wordRune {
			return symbolPart
		}
	}
	if unicode.Is(unicode.Hangul, character) {
		return hangulPart
	}
	switch CurrentRules.computeClass(character) {
	case wordRune:
		return plainPart
	case innerRune:
		return inheritedPart
	}
	return noPart
}

// appendSeparatedParts appends text with a partSeparator wherever the partKind changes within a word.
func appendSeparatedParts(destination, text []byte) []byte {
	for previous := noPart; len(text) > 0; {
		traits, size := decodeRuneTraits(text)
		kind := traits.part
		if kind == inheritedPart {
			kind = previous
		}
		if kind != previous && kind != noPart && previous != noPart {
			destination = append(destination, encodedPartSeparator...)
		}
		destination = append(destination, text[:size]...)
		previous, text = kind, text[size:]
	}
	return destination
}

// tokenizer splits texts into terms, after NFKC normalization and case folding:
//   - each run of letters and digits is a word;
//   - words that single hyphens, underscores or periods join are also one compound, so that "E-4012" gives "e", "4012"
//     and "e-4012";
//   - the parts of a word are terms too, so that "CO₂" gives "co2", "co" and "2";
//   - in a script without spaces, each character is a word, and each adjacent pair a compound.
//
// The zero value is ready for use. It is not safe for concurrent use.
type tokenizer struct {
	rules Rules
	// dependsOnRules is false if the last text has the same terms under all Rules.
	dependsOnRules bool
	// hasParts is set if normalized has a partSeparator.
	hasParts bool
	// Scratch memory.
	normalized, separated, term []byte
}

func (t *tokenizer) normalize(text []byte) {
	t.normalized = t.normalized[:0]
	t.dependsOnRules = false
	t.hasParts = false
	for index, character := range text {
		if character >= utf8.RuneSelf {
			t.normalizeUnicode(text)
			return
		}
		t.normalized = append(t.normalized, character)
		if 'A' <= character && character <= 'Z' {
			t.normalized[index] += 'a' - 'A'
		}
	}
}

func (t *tokenizer) normalizeUnicode(text []byte) {
	t.normalized = t.normalized[:0]
	t.dependsOnRules = true
	if t.rules == CurrentRules {
		t.separated = appendSeparatedParts(t.separated[:0], text)
		t.hasParts = bytes.Contains(t.separated, encodedPartSeparator)
		text = t.separated
	}
	for len(text) > 0 {
		traits, end := decodeRuneTraits(text)
		switch {
		case !traits.beginsSegment || !isSegmentBoundary(text, end):
			for end = min(minFoldedBytes, len(text)); !isSegmentBoundary(text, end); {
				end++
			}
			t.normalized = appendFolded(t.normalized, text[:end])
		case traits.folded == nil:
			t.normalized = append(t.normalized, text[:end]...)
		default:
			t.normalized = append(t.normalized, *traits.folded...)
		}
		text = text[end:]
	}
}

// appendFolded defines the normalization. The result for a text is that for each of its segments in turn (runeTraits).
func appendFolded(destination, text []byte) []byte {
	for _, character := range string(norm.NFKC.Bytes(caseFolder.Bytes(norm.NFKC.Bytes(text)))) {
		switch character {
		// Editors replace a typed hyphen with these: hyphen, figure dash, en dash and minus sign.
		case '\u2010', '\u2012', '\u2013', '\u2212':
			destination = append(destination, '-')
		// A soft hyphen, a word joiner and a byte order mark are invisible.
		case '\u00ad', '\u2060', '\ufeff':
		// Folding turns the Turkish capital "İ" into "i" and a combining dot.
		case '\u0307':
			if !bytes.HasSuffix(destination, []byte("i")) {
				destination = utf8.AppendRune(destination, character)
			}
		default:
			// A variation selector, as after an emoji, is a mark and would be part of a word.
			// ToLower is for Cherokee, whose cases caseFolder swaps.
			if !unicode.Is(unicode.Variation_Selector, character) {
				destination = utf8.AppendRune(destination, unicode.ToLower(character))
			}
		}
	}
	return destination
}

// visitTerms calls visit with each occurrence of a term, which is valid until the next call. It returns the number of words.
func (t *tokenizer) visitTerms(text []byte, visit func(term []byte)) (wordCount int) {
	t.normalize(text)
	text = t.normalized
	emit := func(start, end int) { visit(t.buildTerm(text[start:end])) }
	for offset := 0; offset < len(text); {
		class, size := t.rules.classifyRune(text[offset:])
		switch class {
		case wordRune:
			compoundStart := offset
			partCount := 0
			for isJoined := true; isJoined; partCount++ {
				wordStart := offset + min(partCount, 1)
				offset = t.findWordEnd(text, wordStart)
				emit(wordStart, offset)
				if t.hasParts {
					t.visitParts(text[wordStart:offset], visit)
				}
				isJoined = t.hasClass(text, offset, joinerRune) && t.hasClass(text, offset+1, wordRune)
			}
			if partCount > 1 {
				emit(compoundStart, offset)
			}
			wordCount += partCount
		case unspacedRune:
			emit(offset, offset+size)
			if t.hasClass(text, offset+size, unspacedRune) {
				_, nextSize := utf8.DecodeRune(text[offset+size:])
				emit(offset, offset+size+nextSize)
			}
			wordCount++
			offset += size
		default:
			offset += size
		}
	}
	if cap(t.normalized) > maxRetainedBytes {
		t.normalized = nil
		t.separated = nil
	}
	return wordCount
}

// visitParts does nothing for a word of one part.
func (t *tokenizer) visitParts(word []byte, visit func(term []byte)) {
	for part := range bytes.SplitSeq(word, encodedPartSeparator) {
		if len(part) > 0 && len(part) < len(word) {
			visit(t.buildTerm(part))
		}
	}
}

// buildTerm returns the term of a piece of t.normalized. It is valid until the next call.
func (t *tokenizer) buildTerm(piece []byte) []byte {
	if t.hasParts && bytes.Contains(piece, encodedPartSeparator) {
		piece = bytes.ReplaceAll(piece, encodedPartSeparator, nil)
	}
	if len(piece) <= maxTermBytes {
		return piece
	}
	t.dependsOnRules = true
	if t.rules == Format4Rules {
		return piece[:maxTermBytes]
	}
	t.term = binary.BigEndian.AppendUint64(append(t.term[:0], piece[:maxTermBytes]...), xxhash.Sum64(piece))
	return t.term
}

func (t *tokenizer) hasClass(text []byte, offset int, expected runeClass) bool {
	if offset >= len(text) {
		return false
	}
	class, _ := t.rules.classifyRune(text[offset:])
	return class == expected
}

func (t *tokenizer) findWordEnd(text []byte, offset int) int {
	for offset < len(text) {
		class, size := t.rules.classifyRune(text[offset:])
		if class != wordRune && class != innerRune {
			break
		}
		offset += size
	}
	return offset
}
