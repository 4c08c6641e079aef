package limits

import (
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	quantityPattern = regexp.MustCompile(`(\d[\d,]*(?:\.\d+)?(?:e\d+)?) ?(KiB|MiB|GiB|millisecond|second|minute|hour|day)?`)
	factorsByUnit   = map[string]float64{
		"": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30,
		"millisecond": float64(time.Millisecond),
		"second":      float64(time.Second), "minute": float64(time.Minute), "hour": float64(time.Hour), "day": float64(24 * time.Hour),
	}
)

func readDocumentedValues(t *testing.T) (values []float64) {
	page, err := os.ReadFile("../../docs/limits.md")
	require.NoError(t, err)
	for _, match := range quantityPattern.FindAllStringSubmatch(strings.ReplaceAll(string(page), "10^", "1e"), -1) {
		number, err := strconv.ParseFloat(strings.ReplaceAll(match[1], ",", ""), 64)
		require.NoError(t, err)
		values = append(values, number*factorsByUnit[match[2]])
	}
	return values
}

// Each constant accounts for one number of the page, so adding or changing a limit on one side only fails.
func TestDocumentationListsEveryLimit(t *testing.T) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, "limits.go", nil, 0)
	require.NoError(t, err)
	checked, err := (&types.Config{Importer: importer.ForCompiler(fileSet, "source", nil)}).Check("limits", fileSet, []*ast.File{file}, nil)
	require.NoError(t, err)

	values := readDocumentedValues(t)
	for _, name := range checked.Scope().Names() {
		value, _ := constant.Float64Val(checked.Scope().Lookup(name).(*types.Const).Val())
		if index := slices.Index(values, value); assert.NotEqual(t, -1, index, "docs/limits.md lacks %s = %.0f", name, value) {
			values = slices.Delete(values, index, index+1)
		}
	}
	const streamCountWithAllReceipts = 512 // named in the comment on RetainedReceipts
	assert.Equal(t, []float64{streamCountWithAllReceipts}, values, "numbers in docs/limits.md without a constant")
}
