package tablefile

import (
	"encoding/csv"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/transform"
)

func TestQuotedCellsKeepEveryByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var expected [][]string
	var content strings.Builder
	for range 2000 {
		var text []byte
		for range random.IntN(12) {
			text = append(text, "\r\n\",x"[random.IntN(5)])
		}
		expected = append(expected, []string{"1", string(text)})
		content.WriteString(`1,"` + strings.ReplaceAll(string(text), `"`, `""`) + "\"\r\n")
	}
	whole := transform.NewReader(strings.NewReader(content.String()), &returnProtector{})
	bytewise := transform.NewReader(iotest.OneByteReader(strings.NewReader(content.String())), &returnProtector{})
	for _, reader := range []*transform.Reader{whole, bytewise} {
		actual, err := csv.NewReader(reader).ReadAll()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireNodes(t, `[{"id": 1, "a": "x\r\ny"}]`, "id", writeFile(t, "id,a\r\n1,\"x\r\ny\"\r\n"))
}

func TestDelimiterIsTheOneThatFitsTheRows(t *testing.T) {
	for content, expected := range map[string]string{
		"id;Revenue, EUR\r\n1;3,5\r\n":          `{"id": 1, "Revenue, EUR": 3.5}`,
		"id;Revenue, EUR, net\r\n1;12\r\n":      `{"id": 1, "Revenue, EUR, net": 12}`,
		"\"Monthly\nrevenue\";id\r\n3,5;1\r\n":  `{"id": 1, "Monthly\nrevenue": 3.5}`,
		"id,a;b;c\n1,x\n":                       `{"id": 1, "a;b;c": "x"}`,
		"id,\"Name, first\"\n1, with a space\n": `{"id": 1, "Name, first": " with a space"}`,
	} {
		requireNodes(t, "["+expected+"]", "id", writeFile(t, content))
	}
}
