package security

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/apierror"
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
}

// LoadTokens reads a token file.
func LoadTokens(path string) ([]Token, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read token file: %w", err)
	}
	var tokens []Token
	if err := yamlfile.Decode("token file", "", content, &tokens); err != nil {
		// The decoder's message may quote a secret, so only its line number is kept.
		location := path
		if match := lineNumberPattern.FindStringSubmatch(err.Error()); match != nil {
			location += " line " + match[1]
		}
		return nil, fmt.Errorf("%s: expected a YAML list of entries with the keys name, token and scopes", location)
	}
	for index, token := range tokens {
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

// Authorizer checks callers against a fixed set of tokens.
type Authorizer struct {
	// scopes is keyed by the hash of a secret, so that the time of a lookup reveals nothing about secrets.
	scopes map[[sha256.Size]byte][]Scope
}

// NewAuthorizer returns an Authorizer that accepts tokens.
func NewAuthorizer(tokens []Token) *Authorizer {
	authorizer := &Authorizer{scopes: map[[sha256.Size]byte][]Scope{}}
	for _, token := range tokens {
		authorizer.scopes[sha256.Sum256([]byte(token.Secret))] = token.Scopes
	}
	return authorizer
}

// Authorize returns a gRPC status error unless the connection or the Authorization header satisfies required.
func (a *Authorizer) Authorize(required Scope, connection *tls.ConnectionState, authorization string) error {
	if required == ScopeNone || connection != nil && len(connection.VerifiedChains) > 0 {
		return nil
	}
	if required == ScopeInternal {
		return apierror.New(apierror.PermissionDenied, "this service is internal and requires a client certificate of the cluster")
	}
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return apierror.New(apierror.Unauthenticated, "the header \"authorization: Bearer <token>\" is required")
	}
	scopes, isKnown := a.scopes[sha256.Sum256([]byte(strings.TrimSpace(secret)))]
	if !isKnown {
		return apierror.New(apierror.Unauthenticated, "the bearer token is not accepted by this node")
	}
	if required != ScopeAny && !slices.Contains(scopes, required) {
		return apierror.New(apierror.PermissionDenied, "the bearer token has scopes %v, but the call requires %s", scopes, required)
	}
	return nil
}
