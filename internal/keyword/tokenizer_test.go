package keyword

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
)

func TestTermsOfTextsAsPeopleTypeThem(t *testing.T) {
	for text, expected := range map[string]string{
		"Error E-4012.":                    "error e 4012 e-4012",
		"(e\u20114012), E\u20134012":       "e 4012 e-4012 e 4012 e-4012",
		"Ｅ－４０１２":                           "e 4012 e-4012",
		"v1.2.3 a--b -c_":                  "v1 2 3 v1.2.3 a b c",
		"STRASSE Straße":                   "strasse strasse",
		"Cafe\u0301 CAFÉ":                  "café café",
		"\ufeffro\u00adam\u00a0ing":        "roam ing",
		"SIM卡错误":                           "sim 卡 卡错 错 错误 误",
		"\u26a0\ufe0fWarning \u2764\ufe0f": "warning",
		"葛\U000e0100飾":                     "葛 葛飾 飾",
		"İSTANBUL İstanbul":                "istanbul istanbul",
		"ᏣᎳᎩ ꮳꮃꭹ":                          "ꮳꮃꭹ ꮳꮃꭹ",
		"?! \xff":                          "",
		strings.Repeat("a", 100):           strings.Repeat("a", maxTermBytes),
	} {
		var terms []string
		new(tokenizer).visitTerms([]byte(text), func(term []byte) { terms = append(terms, string(term)) })
		require.Equal(t, expected, strings.Join(terms, " "), text)
	}
}

func TestLongQueriesAreRefused(t *testing.T) {
	var distinct strings.Builder
	for character := range 300 {
		distinct.WriteString(string(rune('一'+character)) + " ")
	}
	for _, text := range []string{distinct.String(), strings.Repeat("a ", 1<<14)} {
		_, err := ParseQuery("text", text)
		require.Equal(t, apierror.LimitExceeded, err.Reason)
	}
}

func TestLengthIsRoundedDownByAtMostOneSixteenth(t *testing.T) {
	for wordCount := range 250_000 {
		rounded := encodeLength(wordCount).getWordCount()
		require.True(t, rounded <= wordCount && wordCount-rounded <= wordCount/16, "%d became %d", wordCount, rounded)
	}
	require.EqualValues(t, 255, encodeLength(1<<30))
}
