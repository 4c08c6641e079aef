package main

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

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
		return isMarkerRead(r.request)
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

// listDataSetCorruptions applies to a read of a data set with at least one item.
func listDataSetCorruptions(name string) []corruption {
	versionCheck, ageCheck := getDataSetChecks(name)
	return []corruption{
		{versionCheck, func(r *read) bool {
			r.response.Features = r.response.Features[min(1, len(r.response.Features)):]
			r.response.Documents = r.response.Documents[min(1, len(r.response.Documents)):]
			return true
		}},
		{ageCheck, func(r *read) bool { r.response.Staleness = durationpb.New(0); return true }},
	}
}

// markCorruption applies to a read with INVALID_ITEM. A second later, its mark has usually been replaced.
var markCorruption = corruption{checkMarkCurrent, func(r *read) bool {
	r.Sent += time.Second
	r.Received += time.Second
	return r.isDefault()
}}

var replayCorruption = corruption{checkReplay, func(r *read) bool { r.response.InvalidDocumentCount++; return true }}

func listCorruptions(r read) []corruption {
	switch {
	case r.Error != nil && r.Error.Reason == "INVALID_ITEM":
		return []corruption{markCorruption}
	case r.Error != nil:
		return nil
	case r.Method == replayRead:
		return []corruption{replayCorruption}
	case r.getDataSet() != "" && len(r.response.Features)+len(r.response.Documents) > 0:
		return listDataSetCorruptions(r.getDataSet())
	case r.isCorpusSearch() && len(r.response.Documents) > 0:
		return searchCorruptions
	case r.isScoreRead() && len(r.response.Features) > 0:
		return scoreCorruptions
	}
	return corruptions
}

func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err) // Every message is valid.
	}
	return encoded
}

// corruptCall may change the call at index of the record. It returns the checks that such calls must violate.
func corruptCall(call *history.Call, index int) (checks []string) {
	switch call.Method {
	case history.GetContext, replayRead:
		changed := *call
		r := decodeRead(&changed)
		choices := listCorruptions(r)
		// Half of the reads stay intact, so that the model keeps its evidence.
		if choice := index % max(2*len(choices), 1); choice < len(choices) && choices[choice].apply(&r) {
			changed.Request = encodeMessage(r.request)
			changed.Response = encodeMessage(r.response)
			*call = changed
		}
		for _, choice := range choices {
			checks = append(checks, choice.check)
		}
	case exportCluster:
		if call.Error == nil {
			data := decodeExport(call)
			delete(data.Items["nodes"], formatOwner(0))
			encoded, _ := json.Marshal(data) // It was decoded from JSON.
			call.Response = encodeMessage(wrapperspb.Bytes(encoded))
			return []string{checkExport}
		}
	case scanFiles:
		call.Request = encodeMessage(&genpinv1.ErasureStatus{ErasedGeneration: math.MaxUint64})
		call.Sent += erasureDeadline
		return []string{checkErased, checkDeadline}
	case forbiddenAppend:
		call.Error = nil
		return []string{checkForbidden}
	case teamOpenStream:
		call.Error = &history.Error{Reason: "PERMISSION_DENIED"}
		return []string{checkPermitted}
	case teamRead:
		call.Error = nil
		return []string{checkReadRate}
	}
	return checks
}

// checkWithCorruptions shows that the checks can fail: it corrupts a copy of the record, and requires more violations
// of each corruption's check than the record itself has. It returns the report of both.
func checkWithCorruptions(recorded *history.History) *report {
	results := make(chan *report)
	go func() { results <- checkHistory(recorded) }()
	corrupted := *recorded
	corrupted.Calls = slices.Clone(recorded.Calls)
	expectedChecks := map[string]bool{}
	for _, choice := range corruptions {
		expectedChecks[choice.check] = true
	}
	for index, call := range recorded.Calls {
		corrupted.Calls[index] = new(*call)
		for _, check := range corruptCall(corrupted.Calls[index], index) {
			expectedChecks[check] = true
		}
	}
	counts := checkHistory(&corrupted).violationCounts
	result := <-results
	for check := range expectedChecks {
		result.require(checkPlanted, counts[check] > result.violationCounts[check], "%s", check)
	}
	return result
}
