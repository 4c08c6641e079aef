package security

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

// TokenPollInterval is how often a node reads its token file. A change takes effect at the second read that finds it,
// so that a file which is being written, and may still lack a limit, does not.
const TokenPollInterval = time.Second

var errUnknownToken = apierror.New(apierror.Unauthenticated, "the bearer token is not accepted by this node")

// Authorizer checks callers against the tokens of a file. It is safe for concurrent use.
type Authorizer struct {
	// grants is keyed by the hash of a secret, so that the time of a lookup reveals nothing about secrets.
	grants     atomic.Pointer[map[[sha256.Size]byte]*Grant]
	operations *prometheus.CounterVec
	isInvalid  prometheus.Gauge
	// CheckNode, if set before the first Authorize, returns why the certificate of the named node is refused, or nil.
	CheckNode func(name string) error
}

// NewAuthorizer returns an Authorizer that accepts tokens, and registers its metrics.
func NewAuthorizer(tokens []Token, registry prometheus.Registerer) *Authorizer {
	a := &Authorizer{
		operations: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "genpin_token_operations_total", Help: "Reads and appended events by token, and its refused or delayed requests.",
		}, []string{"token", "operation"}),
		isInvalid: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "genpin_token_file_invalid", Help: "1 while the token file is unreadable or invalid, so that its last valid content applies.",
		}),
	}
	registry.MustRegister(a.operations, a.isInvalid)
	a.grants.Store(&map[[sha256.Size]byte]*Grant{})
	a.setTokens(tokens)
	return a
}

// setTokens also applies to the calls in progress. It must not run concurrently with itself.
func (a *Authorizer) setTokens(tokens []Token) {
	previous := *a.grants.Load()
	grants := map[[sha256.Size]byte]*Grant{}
	for _, token := range tokens {
		hash := sha256.Sum256([]byte(token.Secret))
		grants[hash] = previous[hash]
		if grants[hash] == nil {
			grants[hash] = &Grant{}
		}
		grants[hash].setRights(newRights(token, a.operations))
	}
	a.grants.Store(&grants)
	for hash, grant := range previous {
		if grants[hash] == nil {
			grant.setRights(nil)
		}
	}
}

// FollowFile applies each valid change of the token file at path, until ctx ends.
func (a *Authorizer) FollowFile(ctx context.Context, path string, logger *slog.Logger) {
	var previous, examined []byte
	for hasExamined := false; wait.SleepAligned(ctx, TokenPollInterval) == nil; {
		content, err := os.ReadFile(path)
		isStable := bytes.Equal(content, previous)
		previous = content
		if !isStable || hasExamined && bytes.Equal(content, examined) {
			continue
		}
		var tokens []Token
		if err == nil {
			tokens, err = parseTokens(path, content)
		}
		if err != nil {
			a.isInvalid.Set(1)
			logger.Error("keeping the previous tokens", "error", err)
		} else {
			a.isInvalid.Set(0)
			a.setTokens(tokens)
			logger.Info("read the token file", "token_count", len(tokens))
		}
		examined = content
		hasExamined = true
	}
}

// Authorize returns a gRPC status error unless the connection or the Authorization header satisfies required. It is the
// only reader of that header. If a is nil, the cluster has no authentication.
func (a *Authorizer) Authorize(required Scope, connection *tls.ConnectionState, authorization string) (Admission, error) {
	if a == nil {
		return Admission{grant: insecureGrant}, nil
	}
	if name := GetNodeName(connection); name != "" && required != ScopeNone && a.CheckNode != nil {
		if err := a.CheckNode(name); err != nil {
			return Admission{}, err
		}
	}
	scheme, secret, _ := strings.Cut(authorization, " ")
	hasToken := strings.EqualFold(scheme, "Bearer")
	hasCertificate := connection != nil && len(connection.VerifiedChains) > 0
	grant := (*a.grants.Load())[sha256.Sum256([]byte(strings.TrimSpace(secret)))]
	switch {
	case required == ScopeNone:
		return Admission{}, nil
	case hasCertificate && hasToken:
		return Admission{grant: grant}, nil
	case hasCertificate:
		return Admission{grant: certificateGrant}, nil
	case required == ScopeInternal:
		return Admission{}, apierror.New(apierror.PermissionDenied, "this service is internal and requires a client certificate of the cluster")
	case !hasToken:
		return Admission{}, apierror.New(apierror.Unauthenticated, "the header \"authorization: Bearer <token>\" is required")
	case grant == nil:
		return Admission{}, errUnknownToken
	}
	current, err := grant.getRights(required)
	if err != nil {
		return Admission{}, err
	}
	return Admission{grant: grant, lifetime: current.lifetime}, nil
}
