package keyword

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

// Replicas of two releases must find the same terms, so normalizing by segments must change no result.
func TestSegmentsAreNormalizedLikeTheWholeText(t *testing.T) {
	normalizer := tokenizer{rules: Format4Rules}
	checkText := func(text string) {
		normalizer.normalizeUnicode([]byte(text))
		if expected := appendFolded(nil, []byte(text)); !bytes.Equal(expected, normalizer.normalized) {
			t.Fatalf("%+q is normalized to %+q, expected %+q", text, normalizer.normalized, expected)
		}
	}
	marks := []string{"\xff", "\xe2\x82", "\u00ad", "\ufe0f", strings.Repeat("\u0301", 29)}
	var others []string
	for character := range rune(0x30000) {
		text := string(character)
		if properties := norm.NFKC.PropertiesString(text); !hasBoundaryBefore([]byte(text)) {
			marks = append(marks, text)
		} else if !properties.BoundaryAfter() && !unicode.Is(unicode.Hangul, character) || len(properties.Decomposition()) > 0 || unicode.IsUpper(character) {
			others = append(others, text)
		} else if character%64 != 0 {
			continue
		}
		for _, previous := range []string{"I", "\u1100", "\uac00", "\u30ab", strings.Repeat("\u0316", minFoldedBytes/2+26)} {
			checkText(previous + text + "a")
		}
		checkText(text + "\u0345\u0307")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var text strings.Builder
		// The first call of appendFolded ends within the random characters.
		text.WriteString("a\u0301" + strings.Repeat(" ", minFoldedBytes-random.IntN(16)))
		for range 8 {
			source := [][]string{marks, others}[random.IntN(2)]
			text.WriteString(source[random.IntN(len(source))])
		}
		checkText(text.String())
	}
}

// K1386
func TestExpandedCharactersAreNotNormalizedOneByOne(t *testing.T) {
	var normalizer tokenizer
	text := []byte(strings.Repeat("\ufdfa Ж ㌖", 1000))
	// A single run would also count an occasional allocation of the runtime.
	require.Zero(t, testing.AllocsPerRun(10, func() { normalizer.visitTerms(text, func([]byte) {}) }))
}

func BenchmarkIndexing(b *testing.B) {
	for name, unit := range map[string]string{
		"english": "Reset the router ", "russian": "Перезагрузите маршрутизатор ", "hindi": "राउटर को रीसेट करें क्या ", "thai": "รีเซ็ตเราเตอร์ที่นี่",
		"ligature": "\ufdfa", "marked ligature": "\ufdfa\u0301", "marks": "a\u0301", "squared kana": "㌖", "symbols": "a㎯",
	} {
		b.Run(name, func(b *testing.B) {
			text := []byte(strings.Repeat(unit, 100_000/len(unit)))
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				new(Index).Insert(Row{ID: []byte("a"), Text: text, Created: 1})
			}
		})
	}
}
