package main

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const checkPlanted = "planted: a corrupted record is rejected"

// corruption changes a read so that it violates check, or reports that the read is unsuitable.
type corruption struct {
	check string
	apply func(r *read) bool
}

func failRead(r *read, reason string, metadata map[string]string) bool {
	r.Error = &history.Error{Code: codes.FailedPrecondition, Reason: reason, Metadata: metadata}
	return true
}

// selectAlso adds a group to a read that names its groups.
func selectAlso(r *read, group string) bool {
	query := r.request.Features
	if len(query.GetGroups()) != 1 {
		return false
	}
	query.Groups = append(query.Groups, group)
	return true
}

var corruptions = []corruption{
	{checkSaved, func(r *read) bool {
		r.response.Features = nil
		return strings.Contains(r.request.Features.GetEntityId(), "/")
	}},
	{checkContents, func(r *read) bool { r.response.InvalidDocumentCount++; return true }},
	{
		checkMonotonic,
		func(r *read) bool { r.response.Generation -= min(100, r.response.Generation); return r.isDefault() },
	},
	{checkBound, func(r *read) bool {
		r.request.MaxStaleness = durationpb.New(time.Nanosecond)
		return r.request.LeaseToken == ""
	}},
	{checkLease, func(r *read) bool { return r.request.LeaseToken != "" && failRead(r, "LEASE_EXPIRED", nil) }},
	{checkAppliedOnce, func(r *read) bool {
		for _, document := range r.response.Documents {
			document.WrittenGeneration--
		}
		return len(r.response.Documents) > 0
	}},
	{checkSourceBound, func(r *read) bool { return r.isDefault() && selectAlso(r, featureSource) }},
	{checkSourceAge, func(r *read) bool { r.response.Staleness = durationpb.New(0); return len(r.listSources()) > 0 }},
	{checkSourceError, func(r *read) bool {
		return len(r.listSources()) == 0 && failRead(r, "SOURCE_LAGGING", map[string]string{"stream": featureSource})
	}},
	{checkMarkAnswered, func(r *read) bool { return selectAlso(r, markedGroup) }},
	{checkMarkError, func(r *read) bool { return failRead(r, "INVALID_ITEM", map[string]string{"row": "none"}) }},
	{checkGroupRead, func(r *read) bool { return selectAlso(r, addedPrefix+"never") }},
	{checkGroupError, func(r *read) bool { return r.request.Features == nil && failRead(r, "INVALID_ARGUMENT", nil) }},
	{checkError, func(r *read) bool { return r.isDefault() && failRead(r, "HISTORY_MISMATCH", nil) }},
}

// searchCorruptions apply to searches of the corpus with at least one hit.
var searchCorruptions = []corruption{
	{checkSearchRepeats, func(r *read) bool { r.response.Documents[0].Score++; return r.request.LeaseToken != "" }},
	{checkSearchHits, func(r *read) bool { r.response.Documents[0].Text += " stale"; return true }},
	{checkSearchExact, func(r *read) bool { r.request.Documents.Exact = true; return r.request.Documents.Text == "" }},
}

// scoreCorruptions apply to reads of scoreGroup with at least one row.
var scoreCorruptions = []corruption{
	{checkScores, func(r *read) bool { r.response.Features = r.response.Features[1:]; return true }},
	{checkSnapshot, func(r *read) bool { return r.request.LeaseToken != "" && failRead(r, "LEASE_EXPIRED", nil) }},
}

// checkWithCorruptions shows that the checks can fail: it gives each successful read one corruption, and requires more
// violations of each corruption's check than the record itself has. It returns the report of both.
func checkWithCorruptions(recorded *history.History) *report {
	results := make(chan *report)
	go func() { results <- checkHistory(recorded) }()
	corrupted := *recorded
	corrupted.Calls = slices.Clone(recorded.Calls)
	hasSearches := false
	hasScores := false
	for index, call := range recorded.Calls {
		if call.Method != history.GetContext || call.Error != nil {
			continue
		}
		r := read{
			Call: &history.Call{}, request: decodeMessage(call.Request, &genpinv1.GetContextRequest{}),
			response: decodeMessage(call.Response, &genpinv1.GetContextResponse{}),
		}
		choices := corruptions
		if r.isCorpusSearch() && len(r.response.Documents) > 0 {
			choices = searchCorruptions
			hasSearches = true
		}
		if r.isScoreRead() && len(r.response.Features) > 0 {
			choices = scoreCorruptions
			hasScores = true
		}
		// Half of the reads stay intact, so that the model keeps its evidence.
		if choice := index % (2 * len(choices)); choice < len(choices) && choices[choice].apply(&r) {
			corrupted.Calls[index], _ = history.NewCall(
				call.Method,
				call.Node,
				call.Sent,
				call.Received,
				r.request,
				r.response,
				r.Error,
			)
		}
	}
	counts := checkHistory(&corrupted).violationCounts
	result := <-results
	expected := corruptions
	if hasSearches {
		expected = slices.Concat(corruptions, searchCorruptions)
	}
	if hasScores {
		expected = slices.Concat(expected, scoreCorruptions)
	}
	for _, c := range expected {
		result.require(checkPlanted, counts[c.check] > result.violationCounts[c.check], "%s", c.check)
	}
	return result
}
