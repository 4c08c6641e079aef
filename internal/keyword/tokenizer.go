package keyword

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// maxTermBytes is the size to which a term is truncated.
const maxTermBytes = 64

var caseFolder = cases.Fold()

type runeClass uint8

const (
	separatorRune runeClass = iota
	wordRune
	// A joinerRune between two words makes them a compound too.
	joinerRune
	// An unspacedRune belongs to a script that does not separate its words.
	unspacedRune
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

func classifyRune(text []byte) (class runeClass, size int) {
	if text[0] < utf8.RuneSelf {
		return asciiClasses[text[0]], 1
	}
	character, size := utf8.DecodeRune(text)
	switch {
	case unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai):
		return unspacedRune, size
	case unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark):
		return wordRune, size
	}
	return separatorRune, size
}

// tokenizer splits texts into terms, after NFKC normalization and case folding:
//   - each run of letters and digits is a word;
//   - words that single hyphens, underscores or periods join are also one compound, so that "E-4012" gives "e", "4012"
//     and "e-4012";
//   - in a script without spaces, each character is a word, and each adjacent pair a compound.
//
// The zero value is ready for use. It is not safe for concurrent use.
type tokenizer struct{ normalized []byte }

func (t *tokenizer) normalize(text []byte) {
	t.normalized = t.normalized[:0]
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
	for _, character := range string(norm.NFKC.Bytes(caseFolder.Bytes(norm.NFKC.Bytes(text)))) {
		switch character {
		// Editors replace a typed hyphen with these: hyphen, figure dash, en dash and minus sign.
		case '\u2010', '\u2012', '\u2013', '\u2212':
			t.normalized = append(t.normalized, '-')
		// A soft hyphen, a word joiner and a byte order mark are invisible.
		case '\u00ad', '\u2060', '\ufeff':
		// Folding turns the Turkish capital "İ" into "i" and a combining dot.
		case '\u0307':
			if !bytes.HasSuffix(t.normalized, []byte("i")) {
				t.normalized = utf8.AppendRune(t.normalized, character)
			}
		default:
			// A variation selector, as after an emoji, is a mark and would be part of a word.
			// ToLower is for Cherokee, whose cases caseFolder swaps.
			if !unicode.Is(unicode.Variation_Selector, character) {
				t.normalized = utf8.AppendRune(t.normalized, unicode.ToLower(character))
			}
		}
	}
}

// visitTerms calls visit with each occurrence of a term, which is valid until the next call. It returns the number of words.
func (t *tokenizer) visitTerms(text []byte, visit func(term []byte)) (wordCount int) {
	t.normalize(text)
	text = t.normalized
	emit := func(start, end int) { visit(text[start:min(end, start+maxTermBytes)]) }
	for offset := 0; offset < len(text); {
		class, size := classifyRune(text[offset:])
		switch class {
		case wordRune:
			compoundStart := offset
			partCount := 0
			for isJoined := true; isJoined; partCount++ {
				wordStart := offset + min(partCount, 1)
				offset = findWordEnd(text, wordStart)
				emit(wordStart, offset)
				isJoined = hasClass(text, offset, joinerRune) && hasClass(text, offset+1, wordRune)
			}
			if partCount > 1 {
				emit(compoundStart, offset)
			}
			wordCount += partCount
		case unspacedRune:
			emit(offset, offset+size)
			if hasClass(text, offset+size, unspacedRune) {
				_, nextSize := utf8.DecodeRune(text[offset+size:])
				emit(offset, offset+size+nextSize)
			}
			wordCount++
			offset += size
		default:
			offset += size
		}
	}
	return wordCount
}

func hasClass(text []byte, offset int, expected runeClass) bool {
	if offset >= len(text) {
		return false
	}
	class, _ := classifyRune(text[offset:])
	return class == expected
}

func findWordEnd(text []byte, offset int) int {
	for offset < len(text) {
		class, size := classifyRune(text[offset:])
		if class != wordRune {
			break
		}
		offset += size
	}
	return offset
}
