package values

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Replicas of two releases must agree on what is a time.
func TestTimeScannerAcceptsExactlyItsGrammar(t *testing.T) {
	grammar := regexp.MustCompile(`^(\d{4,7})-(\d\d)-(\d\d)` +
		`(?:[Tt ](\d\d):(\d\d)(?::(\d\d)(?:\.(\d+))?)?(?:[Zz]|([-+])(\d\d)(?::?(\d\d)(?::(\d\d))?)?)?)?( BC)?$`)
	choices := [][]string{
		{"2030", "0001", "1234567"}, {"-01-31"}, {"", "T08:15", "t08:15", " 08:15"}, {"", ":59"}, {"", ".5", ".1234567890"},
		{"", "Z", "z", "+01", "-0130", "+01:30"}, {"", ":07"}, {"", " BC"},
	}
	const alphabet = "09:-+. TZBC\n"
	random := rand.New(rand.NewPCG(1, 1))
	matchCount := 0
	for range 50_000 {
		var text []byte
		for _, parts := range choices {
			text = append(text, parts[random.IntN(len(parts))]...)
		}
		for range random.IntN(3) {
			index := random.IntN(len(text))
			text = slices.Replace(text, index, index+random.IntN(2), []byte{alphabet[random.IntN(len(alphabet))]}[:random.IntN(2)]...)
		}
		expected := grammar.FindStringSubmatch(string(text))
		scanner := timeScanner{rest: text}
		require.Equal(t, expected != nil, scanner.scanTime(), "%q", text)
		if expected == nil {
			continue
		}
		matchCount++
		for group, actual := range scanner.groups {
			require.Equal(t, expected[1+group], string(actual), "%q, group %d", text, group)
		}
	}
	require.Greater(t, matchCount, 5000)
}
