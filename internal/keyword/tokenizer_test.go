package keyword

import (
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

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
	} {
		require.Equal(t, expected, formatTerms(CurrentRules, text), text)
		require.Equal(t, expected, formatTerms(Format4Rules, text), text)
	}
}

func formatTerms(rules Rules, text string) string {
	var terms []string
	(&tokenizer{rules: rules}).visitTerms([]byte(text), func(term []byte) { terms = append(terms, string(term)) })
	return strings.Join(terms, " ")
}

func TestNeighbouringCharactersHideNoWord(t *testing.T) {
	for _, test := range []struct{ text, expected, expectedInFormat4 string }{
		{"ラー404", "ラ ラー ー 404", "ラ ー404"},
		{"ｻﾞｰID", "ザ ザー ー id", "ザ ーid"},
		{"Galaxy™ S9", "galaxytm galaxy tm s9", "galaxytm s9"},
		{"plan¹² step①", "plan12 plan 12 step1 step 1", "plan12 step1"},
		{"CO₂-free", "co2 co 2 free co2-free", "co2 free co2-free"},
		{"①step №5", "1step 1 step no5 no 5", "1step no5"},
		{"ⓗⓘ ﬁne 漢⼀", "hi fine 漢 漢一 一", "hi fine 漢 漢一 一"},
		{"ID를", "id를 id 를", "id를"},
		{"´quoted´ Johnʼs", "quoted john s", "\u0301quoted \u0301 johnʼs"},
		{"1\ufe0f\u20e3Open", "1 open", "1\u20e3open"},
		{"\u2063a\u2063", "a a", "a"},
	} {
		require.Equal(t, test.expected, formatTerms(CurrentRules, test.text), test.text)
		require.Equal(t, test.expectedInFormat4, formatTerms(Format4Rules, test.text), test.text)
	}
}

func TestLongWordsWithOneBeginningDiffer(t *testing.T) {
	beginning := strings.Repeat("a", maxTermBytes)
	require.Equal(t, beginning, formatTerms(Format4Rules, beginning+"b"))
	require.Equal(t, formatTerms(CurrentRules, beginning+"B"), formatTerms(CurrentRules, beginning+"b"))
	require.NotEqual(t, formatTerms(CurrentRules, beginning+"c"), formatTerms(CurrentRules, beginning+"b"))
	require.NotEqual(t, beginning, formatTerms(CurrentRules, beginning+"b"))
}

// Other tables split some texts differently, so replicas of two builds would disagree. They need new Rules, and the
// earlier Rules then need a copy of these tables.
func TestUnicodeTablesArePinned(t *testing.T) {
	require.Equal(t, []string{"15.0.0", "15.0.0", "15.0.0"}, []string{unicode.Version, norm.Version, cases.UnicodeVersion})
}

func TestLongQueriesAreRefused(t *testing.T) {
	var distinct strings.Builder
	for character := range 300 {
		distinct.WriteString(string(rune('一'+character)) + " ")
	}
	for _, text := range []string{distinct.String(), strings.Repeat("a ", 1<<14)} {
		_, err := CurrentRules.ParseQuery("text", text)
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
