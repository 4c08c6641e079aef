package client

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	// maxPooledResponseBytes keeps the buffers of unusually large responses out of the pool.
	maxPooledResponseBytes = 256 << 10
	// maxCacheStateBytes bounds what the cache adds to a request, including its repetition.
	maxCacheStateBytes = 32
)

// encodedDocument is a Document of a response, in parts that alias the response or the cache.
type encodedDocument struct {
	// precedingFields are those of the response between the previous document and this one.
	precedingFields []byte
	// body has the fields before the score, and header the first two: id and written_generation.
	body   []byte
	header []byte
	// ranking has the other fields except cache_action, which is the last.
	ranking []byte
	action  genpinv1.CacheAction
	// key is that of the body in the cache, and cached is the cache's own copy, or nil.
	key    uint64
	cached *cachedBody
}

// responseExpander restores the bodies that a gateway has omitted from a response.
type responseExpander struct {
	documents []encodedDocument
	expanded  []byte
}

var responseExpanderPool = sync.Pool{New: func() any { return &responseExpander{} }}

// expandResponse returns response as it is without a cache, or false if cache lacks a body. The result is valid until release.
func (e *responseExpander) expandResponse(cache *DocumentCache, response []byte) ([]byte, bool) {
	var historyID uint64
	// rest is the part of response after the last document.
	rest := response
	fields := wire.Reader{Rest: response}
	for unread := fields.Rest; historyID == 0 && fields.Next(); unread = fields.Rest {
		switch fields.Number {
		case fieldnumber.GetContextResponseDocuments:
			document := splitDocument(fields.Bytes)
			document.precedingFields = rest[:len(rest)-len(unread)]
			rest = fields.Rest
			e.documents = append(e.documents, document)
		case fieldnumber.GetContextResponseCacheHistoryID:
			historyID = fields.Integer
			rest = rest[:len(rest)-len(unread)]
		}
	}
	if historyID == 0 {
		return response, true
	}
	if !cache.exchangeBodies(historyID, e.documents) {
		return nil, false
	}
	for _, document := range e.documents {
		e.expanded = append(e.expanded, document.precedingFields...)
		size := len(document.body) + len(document.ranking)
		e.expanded = wire.AppendHeader(e.expanded, fieldnumber.GetContextResponseDocuments, size)
		e.expanded = append(e.expanded, document.body...)
		e.expanded = append(e.expanded, document.ranking...)
	}
	e.expanded = append(e.expanded, rest...)
	e.expanded = append(e.expanded, fields.Rest...)
	return e.expanded, true
}

func (e *responseExpander) release() {
	clear(e.documents)
	e.documents = e.documents[:0]
	e.expanded = wire.Recycle(e.expanded, maxPooledResponseBytes)
	responseExpanderPool.Put(e)
}

func splitDocument(encoded []byte) encodedDocument {
	document := encodedDocument{body: encoded}
	fields := wire.Reader{Rest: encoded}
	for start := 0; fields.Next(); start = len(encoded) - len(fields.Rest) {
		switch fields.Number {
		case fieldnumber.DocumentWrittenGeneration:
			document.header = encoded[:len(encoded)-len(fields.Rest)]
		case fieldnumber.DocumentScore:
			document.body = encoded[:start]
			document.ranking = encoded[start:]
		case fieldnumber.DocumentCacheAction:
			document.ranking = encoded[min(len(document.body), start):start]
			document.action = genpinv1.CacheAction(fields.Integer)
		}
	}
	return document
}

// useDocumentCache lets the gateway omit the bodies of read's documents, if request has a search that returns them.
func (c *Client) useDocumentCache(read *pendingRead, request *genpinv1.GetContextRequest) {
	cache := c.options.DocumentCache
	query := request.GetDocuments()
	returnsBodies := query != nil && !query.OmitText && len(query.Ids) == 0
	hasRoom := len(read.encodedRequest)+maxCacheStateBytes <= limits.MaxReadRequestBytes
	if !returnsBodies || !hasRoom || cache.limitBytes <= 0 || request.DocumentCache != nil {
		return
	}
	read.encodedRequest = wire.AppendBytes(read.encodedRequest, fieldnumber.GetContextRequestDocumentCache, *cache.encodedState.Load())
	cached := &cachedRead{
		client: c, first: read, encodedRequest: read.encodedRequest, deadline: time.Now().Add(read.timeout), callback: read.callback,
		startAddedBytes: cache.addedBytes.Load(),
	}
	read.callback = cached.handleResponse
}

// cachedRead is a read that uses the document cache.
type cachedRead struct {
	client *Client
	first  *pendingRead
	// encodedRequest is that of first, which the router clears.
	encodedRequest []byte
	deadline       time.Time
	callback       EncodedReadCallback
	isRepeated     bool
	// startAddedBytes is the argument of DocumentCache.observeLag.
	startAddedBytes int64
}

func (r *cachedRead) handleResponse(response []byte, err error) {
	if err != nil {
		r.callback(nil, err)
		return
	}
	expander := responseExpanderPool.Get().(*responseExpander)
	defer expander.release()
	cache := r.client.options.DocumentCache
	cache.observeLag(r.startAddedBytes)
	expanded, isComplete := expander.expandResponse(cache, response)
	cache.savedBytes.Add(int64(len(expanded) - len(response)))
	switch {
	case isComplete:
		r.callback(expanded, nil)
	case r.isRepeated:
		r.callback(nil, &Error{Code: codes.Internal, Message: "the gateway has omitted a body despite needs_all_bodies"})
	default:
		cache.repeatedReadCount.Add(1)
		r.repeatWithAllBodies()
	}
}

// repeatWithAllBodies is needed if the response that had a body was lost or is late, or the body has been evicted.
func (r *cachedRead) repeatWithAllBodies() {
	r.isRepeated = true
	// A decoder merges this second occurrence of the field into the first.
	addition, _ := (&genpinv1.DocumentCache{NeedsAllBodies: true}).MarshalVT()
	encodedRequest := append([]byte(nil), r.encodedRequest...)
	r.client.reads.startReads(&pendingRead{
		encodedRequest: wire.AppendBytes(encodedRequest, fieldnumber.GetContextRequestDocumentCache, addition),
		traceparent:    r.first.traceparent,
		kind:           r.first.kind,
		timeout:        time.Until(r.deadline),
		callback:       r.handleResponse,
	})
}
