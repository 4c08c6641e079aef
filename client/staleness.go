package client

import (
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// isPinned reports whether a token fixes the generation of request.
func isPinned(request *genpinv1.GetContextRequest) bool {
	return request.GetLeaseToken() != "" || request.GetWalk().GetPageToken() != ""
}

// applyMaxStaleness returns request, or a copy, as Options.MaxStaleness describes it.
func (c *Client) applyMaxStaleness(request *genpinv1.GetContextRequest) *genpinv1.GetContextRequest {
	maxStaleness := c.options.MaxStaleness
	if maxStaleness == 0 || request == nil || isPinned(request) || request.MaxStaleness.AsDuration() != 0 {
		return request
	}
	asksForNewest := request.MaxStaleness != nil
	request = copyRequest(request)
	request.MaxStaleness = nil
	if !asksForNewest {
		request.MaxStaleness = durationpb.New(maxStaleness)
	}
	return request
}
