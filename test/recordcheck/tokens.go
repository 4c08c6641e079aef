package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	teamToken          = "the-token-of-the-limited-team"
	teamStream         = "team-0"
	teamReadsPerSecond = 10
)

// These calls have teamToken. Its limits permit the first three, and forbid the others.
const (
	teamOpenStream, teamAppend, teamRead                history.Method = "TeamOpenStream", "TeamAppend", "TeamRead"
	forbiddenOpenStream, forbiddenAppend, forbiddenRead history.Method = "ForbiddenOpenStream", "ForbiddenAppend", "ForbiddenRead"
)

// credentialSet is empty for a cluster without TLS.
type credentialSet struct {
	tlsConfig          *tls.Config
	administratorToken string
}

// enableSecurity gives config TLS, the default tokens and teamToken.
func enableSecurity(config *cluster.Config, directory string) (c credentialSet, err error) {
	config.Security = cluster.Security{TLSDirectory: filepath.Join(directory, "tls"), TokenFile: filepath.Join(directory, "tokens.yaml")}
	if err := security.Generate(config, nil); err != nil {
		return c, err
	}
	tokens, err := os.ReadFile(config.Security.TokenFile)
	tokens = fmt.Appendf(tokens, "- {name: team, token: %s, scopes: [read, append], streams: [team-*], feature_groups: [%s], reads_per_second: %d}\n",
		teamToken, baseGroup, teamReadsPerSecond)
	if err := errors.Join(err, os.WriteFile(config.Security.TokenFile, tokens, 0o600)); err != nil {
		return c, err
	}
	c.tlsConfig, c.administratorToken, err = audit.LoadCredentials(config.Security)
	return c, err
}

// runTeamWriter alternates forbidden and permitted appends. The final scan reads the markers of both.
func (c *clients) runTeamWriter(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		_ = c.call(forbiddenOpenStream, &genpinv1.OpenStreamRequest{Stream: formatOwner(0)}, &genpinv1.StreamState{})
		state := &genpinv1.StreamState{}
		isOpen := c.repeatCall(ctx, teamOpenStream, &genpinv1.OpenStreamRequest{Stream: teamStream}, state)
		for sequence := state.NextSequence; isOpen && sequence < state.NextSequence+10; sequence++ {
			buildRequest := func(events ...*genpinv1.Event) *genpinv1.AppendRequest {
				transaction := &genpinv1.Transaction{Events: append(c.buildMarker(c.newStamp(teamStream)), events...)}
				return &genpinv1.AppendRequest{
					Stream: teamStream, Epoch: state.Epoch, FirstSequence: sequence, Transactions: []*genpinv1.Transaction{transaction},
				}
			}
			owner := formatOwner(random.IntN(ownerCount))
			forbidden := buildRequest(pickElement(random, drawOwnerEvents(random, owner, "forbidden")[1:]...))
			if random.IntN(4) == 0 {
				forbidden = &genpinv1.AppendRequest{Transactions: buildRequest().Transactions}
			}
			_ = c.call(forbiddenAppend, forbidden, &genpinv1.AppendResponse{})
			isOpen = c.repeatCall(ctx, teamAppend, buildRequest(), &genpinv1.AppendResponse{}) &&
				wait.Sleep(ctx, drawDuration(random, 100*time.Millisecond)) == nil
		}
	}
}

// runTeamReader reads several times faster than teamReadsPerSecond allows.
func (c *clients) runTeamReader(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, drawDuration(random, 10*time.Millisecond)) == nil {
		method := teamRead
		query := &genpinv1.FeatureQuery{EntityId: formatOwner(0), Groups: []string{baseGroup}}
		if random.IntN(4) == 0 {
			method = forbiddenRead
			query.Groups = pickElement(random, nil, []string{wideGroup}, []string{baseGroup, wideGroup})
		}
		_ = c.call(method, &genpinv1.GetContextRequest{Features: query}, &genpinv1.GetContextResponse{})
	}
}
