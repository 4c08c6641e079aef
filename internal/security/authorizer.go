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
	"google.golang.org/grpc/metadata"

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
		grants[hash].rights.Store(newRights(token, a.operations))
	}
	a.grants.Store(&grants)
	for hash, grant := range previous {
		if grants[hash] == nil {
			grant.rights.Store(nil)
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

// FindGrant returns the grant of an Authorization header. It is nil, which permits everything, if a is nil or the header
// is not a bearer token; Authorize has then admitted the call without one.
func (a *Authorizer) FindGrant(authorization string) *Grant {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if a == nil || !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	if grant := (*a.grants.Load())[sha256.Sum256([]byte(strings.TrimSpace(secret)))]; grant != nil {
		return grant
	}
	return &Grant{}
}

// FindCallGrant is FindGrant for the metadata of an incoming call.
func (a *Authorizer) FindCallGrant(ctx context.Context) *Grant {
	if a == nil {
		return nil
	}
	return a.FindGrant(append(metadata.ValueFromIncomingContext(ctx, "authorization"), "")[0])
}

// Authorize returns a gRPC status error unless the connection or the Authorization header satisfies required.
func (a *Authorizer) Authorize(required Scope, connection *tls.ConnectionState, authorization string) error {
	if required == ScopeNone || connection != nil && len(connection.VerifiedChains) > 0 {
		return nil
	}
	if required == ScopeInternal {
		return apierror.New(apierror.PermissionDenied, "this service is internal and requires a client certificate of the cluster")
	}
	grant := a.FindGrant(authorization)
	if grant == nil {
		return apierror.New(apierror.Unauthenticated, "the header \"authorization: Bearer <token>\" is required")
	}
	if _, err := grant.getRights(required); err != nil {
		return err
	}
	return nil
}
