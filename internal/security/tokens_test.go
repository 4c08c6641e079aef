package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBadTokenFileIsRefusedWithoutRevealingSecrets(t *testing.T) {
	const secret = "s3cret-s3cret-s3cret-s3cret"
	for content, expected := range map[string]string{
		"": "expected a YAML list",
		"- {name: a, token: SECRET, scopes: [read], streams: }":           `streams of token "a" is empty`,
		"- {name: a, token: SECRET, scopes: [read], feature_groups: []}":  `feature_groups of token "a" is empty`,
		"- {name: a, token: SECRET, scopes: [read], reads_per_second: 0}": `reads_per_second of token "a" is empty or 0`,
		"- {name: a, token: SECRET, scopes: [read], stream: [a]}":         "line 1: expected a YAML list",
		"- SECRET":  "line 1: expected a YAML list",
		"- SECRET:": "line 1: expected a YAML list",
		"[]\n---\n- {name: a, token: SECRET, scopes: [read]}":                                     "expected a YAML list",
		"- {name: a, token: s3cret, scopes: [read]}":                                              `token "a" must have at least 20 characters`,
		"- {name: a, token: SECRET, scopes: [internal]}":                                          `token "a" has scopes [internal]`,
		"- {name: a, token: SECRET}":                                                              `token "a" has scopes []`,
		"- {name: a, token: SECRET, scopes: [read]}\n- {name: b, token: SECRET, scopes: [admin]}": `token "b" has the same secret`,
	} {
		path := filepath.Join(t.TempDir(), "tokens.yaml")
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "SECRET", secret)), 0o600))
		_, err := LoadTokens(path)
		require.ErrorContains(t, err, expected)
		assert.NotContains(t, err.Error(), "s3cret")
	}
}
