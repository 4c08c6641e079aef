package security

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/yamlfile"
)

// Scope is what a token grants or a method requires.
type Scope string

// The scopes that a token can have. None implies another.
const (
	ScopeRead   Scope = "read"
	ScopeAppend Scope = "append"
	ScopeAdmin  Scope = "admin"
)

// Requirements that no token has as a scope.
const (
	// ScopeNone admits every caller.
	ScopeNone Scope = "none"
	// ScopeAny admits every valid token.
	ScopeAny Scope = "any"
	// ScopeInternal admits only client certificates.
	ScopeInternal Scope = "internal"
)

const minSecretLength = 20

var (
	tokenScopes       = []Scope{ScopeRead, ScopeAppend, ScopeAdmin}
	lineNumberPattern = regexp.MustCompile(`^:(\d+):`)
)

// Token is one entry of the token file.
type Token struct {
	Name   string  `yaml:"name"`
	Secret string  `yaml:"token"`
	Scopes []Scope `yaml:"scopes,flow"`
	// Streams, unless empty, are the only streams and backfills that the token may use. A final "*" matches any text.
	Streams []string `yaml:"streams,flow,omitempty"`
	// FeatureGroups, unless empty, are all that the token may write, and the only features that it may read.
	FeatureGroups []string `yaml:"feature_groups,flow,omitempty"`
	// The rates apply to each node. 0 is no limit.
	ReadsPerSecond  uint32 `yaml:"reads_per_second,omitempty"`
	EventsPerSecond uint32 `yaml:"events_per_second,omitempty"`
}

// limitKeys are those of Token's limits.
var limitKeys = []string{"streams", "feature_groups", "reads_per_second", "events_per_second"}

// LoadTokens reads a token file.
func LoadTokens(path string) ([]Token, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read token file: %w", err)
	}
	return parseTokens(path, content)
}

func parseTokens(path string, content []byte) ([]Token, error) {
	var tokens []Token
	var entries []map[string]any
	if err := cmp.Or(yamlfile.Decode("token file", "", content, &tokens), yamlfile.Decode("token file", "", content, &entries)); err != nil {
		// The decoder's message may quote a secret, so only its line number is kept.
		location := path
		if match := lineNumberPattern.FindStringSubmatch(err.Error()); match != nil {
			location += " line " + match[1]
		}
		return nil, fmt.Errorf("%s: expected a YAML list of entries with the keys name, token and scopes, and optionally %s",
			location, strings.Join(limitKeys, ", "))
	}
	if len(tokens) != len(entries) {
		return nil, fmt.Errorf("%s has an empty entry", path)
	}
	for index, token := range tokens {
		// The decoder takes an empty limit for an absent one, which would permit everything.
		limitValues := []int{len(token.Streams), len(token.FeatureGroups), int(token.ReadsPerSecond), int(token.EventsPerSecond)}
		for position, key := range limitKeys {
			if _, isPresent := entries[index][key]; isPresent && limitValues[position] == 0 {
				return nil, fmt.Errorf("%s: %s of token %q is empty or 0; give it a value, or remove it for no limit", path, key, token.Name)
			}
		}
		if len(token.Secret) < minSecretLength {
			return nil, fmt.Errorf("%s: token %q must have at least %d characters", path, token.Name, minSecretLength)
		}
		if len(token.Scopes) == 0 || slices.ContainsFunc(token.Scopes, func(scope Scope) bool { return !slices.Contains(tokenScopes, scope) }) {
			return nil, fmt.Errorf("%s: token %q has scopes %v, expected one or more of %v", path, token.Name, token.Scopes, tokenScopes)
		}
		if slices.ContainsFunc(tokens[:index], func(other Token) bool { return other.Secret == token.Secret }) {
			return nil, fmt.Errorf("%s: token %q has the same secret as an earlier entry", path, token.Name)
		}
	}
	return tokens, nil
}
