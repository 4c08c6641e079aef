package client

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/token"
)

// Session makes reads that never go backwards and that see the writes it was told about.
type Session struct {
	client *Client

	mutex sync.Mutex
	// parts has the newest token of each epoch that no read has confirmed yet, and usually one element. A higher
	// generation of another epoch does not imply a lower one, which a rollback may have discarded.
	parts []sessionPart
	token string
}

type sessionPart struct {
	generation uint64
	token      string
}

// NewSession returns a session that has seen nothing yet.
func (c *Client) NewSession() *Session { return &Session{client: c} }

// Observe makes later reads see at least the generation of an append receipt or a response.
func (s *Session) Observe(source interface {
	GetGeneration() uint64
	GetSessionToken() string
}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateParts(nil, source.GetGeneration(), source.GetSessionToken())
}

// updateParts adds generation, which is known to descend from ancestors. The caller holds the mutex.
func (s *Session) updateParts(ancestors []sessionPart, generation uint64, sessionToken string) {
	implies := func(part sessionPart) bool {
		return part.generation >= generation && lineage.IsNear(part.generation, generation)
	}
	isImplied := generation == 0 || slices.ContainsFunc(s.parts, implies)
	if isImplied && len(s.parts) <= 1 {
		return
	}
	parts := slices.DeleteFunc(slices.Clone(s.parts), func(part sessionPart) bool {
		isAncestor := lineage.IsNear(part.generation, generation) || slices.Contains(ancestors, part)
		return part.generation < generation && isAncestor
	})
	if !isImplied {
		parts = append(parts, sessionPart{generation, strings.Clone(sessionToken)})
	}
	s.parts = parts
	s.token = parts[0].token
	for _, part := range parts[1:] {
		s.token += token.SessionSeparator + part.token
	}
}

// GetToken returns the session token, for another process to continue the session; "" at first.
func (s *Session) GetToken() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.token
}

// GetContext is Client.GetContext at or above the generations of both the session and request.SessionToken.
func (s *Session) GetContext(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	s.mutex.Lock()
	sentParts, sessionToken := s.parts, s.token
	s.mutex.Unlock()
	request = copyRequest(request)
	if request.SessionToken == "" || request.SessionToken == sessionToken {
		request.SessionToken = sessionToken
	} else if sessionToken != "" {
		request.SessionToken += token.SessionSeparator + sessionToken
	}
	response, err := s.client.GetContext(ctx, request)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.updateParts(sentParts, response.Generation, response.SessionToken)
	}
	return response, err
}

// Snapshot pins all its reads to the generation of the first one that succeeds, for the length of its lease.
type Snapshot struct {
	client  *Client
	session *Session

	pinLock    chan struct{} // held during the first read; guards the fields below
	leaseToken string
	expiry     time.Time
}

// NewSnapshot returns a snapshot that is not pinned yet.
func (c *Client) NewSnapshot() *Snapshot { return c.NewSession().NewSnapshot() }

// NewSnapshot returns a snapshot whose first read is a read of the session.
func (s *Session) NewSnapshot() *Snapshot {
	return &Snapshot{client: s.client, session: s, pinLock: make(chan struct{}, 1)}
}

// GetContext reads at the snapshot's generation. request.MaxStaleness applies to the first read only.
func (s *Snapshot) GetContext(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	select {
	case s.pinLock <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if leaseToken := s.leaseToken; leaseToken != "" {
		<-s.pinLock
		request = copyRequest(request)
		request.LeaseToken, request.MaxStaleness = leaseToken, nil
		return s.client.GetContext(ctx, request)
	}
	defer func() { <-s.pinLock }()
	sendTime := time.Now()
	response, err := s.session.GetContext(ctx, request)
	if err == nil {
		s.leaseToken, s.expiry = strings.Clone(response.LeaseToken), sendTime.Add(response.LeaseDuration.AsDuration())
	}
	return response, err
}

// GetExpiry returns the time until which the snapshot stays readable; zero before the first read.
func (s *Snapshot) GetExpiry() time.Time {
	s.pinLock <- struct{}{}
	defer func() { <-s.pinLock }()
	return s.expiry
}

// Walk yields every step of a walk at the snapshot's generation, fetching pages as needed.
// An error ends the sequence.
func (s *Snapshot) Walk(ctx context.Context, query *genpinv1.WalkQuery) iter.Seq2[*genpinv1.WalkStep, error] {
	return func(yield func(*genpinv1.WalkStep, error) bool) {
		page := proto.CloneOf(query)
		for {
			response, err := s.GetContext(ctx, &genpinv1.GetContextRequest{Walk: page})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, step := range response.Walk.GetSteps() {
				if !yield(step, nil) {
					return
				}
			}
			if page.PageToken = response.Walk.GetNextPageToken(); page.PageToken == "" {
				return
			}
		}
	}
}

// copyRequest returns a shallow copy, so that the caller's request is not modified.
func copyRequest(request *genpinv1.GetContextRequest) *genpinv1.GetContextRequest {
	return &genpinv1.GetContextRequest{
		Features: request.Features, Walk: request.Walk, Documents: request.Documents,
		SessionToken: request.SessionToken, LeaseToken: request.LeaseToken, MaxStaleness: request.MaxStaleness,
	}
}
