package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/history"
)

// edit changes a valid history.
type edit func(t *testing.T, steps []step)

// replaceText replaces text in the request and the response of one step.
func replaceText(name, text, replacement string) edit {
	return func(t *testing.T, steps []step) {
		s := findStep(t, steps, name)
		if !strings.Contains(s.request+s.response, text) {
			t.Fatalf("step %q does not contain %q", name, text)
		}
		s.request, s.response = strings.ReplaceAll(s.request, text, replacement), strings.ReplaceAll(s.response, text, replacement)
	}
}

func replaceStep(replacement step) edit {
	return func(t *testing.T, steps []step) { *findStep(t, steps, replacement.name) = replacement }
}

func failStep(name string, code codes.Code, reason string, metadata map[string]string) edit {
	return func(t *testing.T, steps []step) {
		findStep(t, steps, name).failure = &history.Error{Code: code, Reason: reason, Metadata: metadata}
	}
}

func clearFailure(name string) edit {
	return func(t *testing.T, steps []step) { findStep(t, steps, name).failure = nil }
}

// violationCases holds, for each promise, changes that break it.
var violationCases = map[checker.Promise]map[string][]edit{
	checker.Durability: {
		"lost transaction":    {replaceStep(buildMarkerScan(4, 0))},
		"lost chunk":          {replaceStep(buildMarkerScan(6, 0))},
		"out of source order": {replaceText("other partition", "partition: 0", "partition: 1")},
	},
	checker.Snapshot: {
		"features from a later generation":           {replaceText("old read", oldFeatures, newFeatures)},
		"edge from a later generation":               {replaceText("old read", phoneStep, phoneStep+routerStep)},
		"lost part of a staged transaction":          {replaceText("staged read", `walk {start {id: "staged" written_generation: 11}}`, "")},
		"edge to a missing node":                     {replaceText("old read", walkStart, walkStart+`steps {hop: 1 source_id: "ann" edge_written_generation: 2}`)},
		"reverse edge missing":                       {replaceText("reverse hop", ownerStep, "")},
		"reverse edge written at another generation": {replaceText("reverse hop", "edge_written_generation: 3", "edge_written_generation: 2")},
		"reverse hop follows the edges' direction":   {replaceText("later reverse hop", walkStart, walkStart+phoneStep+routerStep)},
		"wrong value":                                {replaceText("new read", "number_value: 2", "number_value: 3")},
		"backfill overwrites a live event":           {replaceText("read after backfill", `"router" written_generation: 3`, `"router" written_generation: 6 type: "outdated"`)},
		"no generation":                              {replaceStep(buildRead("new read", 6, featureQuery, 0, ""))},
	},
	checker.Monotonic: {
		"session goes backwards":         {replaceStep(buildRead("session read", 5, fullQuery+` session_token: "session-3"`, 2, oldContents))},
		"bounded session goes backwards": {replaceText("bounded read", "max_staleness", `session_token: "session-3" max_staleness`)},
		"publication goes backwards":     {replaceStep(buildRead("new read", 6, featureQuery, 2, oldFeatures))},
		"announcement goes backwards":    {replaceText("second announcement", "3", "1")},
	},
	checker.NoFallback: {
		"silent fallback":             {replaceStep(buildRead("new read", 6, featureQuery, 2, oldFeatures))},
		"bound exceeded":              {replaceText("bounded read", "seconds: 5", "seconds: 11")},
		"unknown staleness":           {replaceText("bounded read", "staleness {seconds: 5}", "")},
		"error names no store":        {failStep("store error", codes.Unavailable, "STORE_UNAVAILABLE", nil)},
		"error names an unused store": {failStep("store error", codes.Unavailable, "STORE_LAGGING", map[string]string{"store": "graph", "shard": "0"})},
	},
	checker.Leases: {
		"early expiry":       {failStep("lease read", codes.FailedPrecondition, "LEASE_EXPIRED", nil)},
		"another generation": {replaceText("lease read", formatMetadata(2)+oldContents, formatMetadata(3)+newContents)},
		"short lease":        {replaceText("new read", "seconds: 60", "seconds: 30")},
	},
	checker.Atomicity: {
		"partial transaction": {replaceText("session read", newFeatures, oldFeatures)},
		"applied twice":       {replaceStep(buildMarkerScan(2, 8))},
		"two receipts":        {replaceText("retry", "offset: 11", "offset: 12")},
		"two originals":       {replaceText("retry", "duplicate: true", "")},
		"refused but applied": {failStep("unknown outcome", codes.ResourceExhausted, "OVERLOADED", nil)},
	},
	checker.Causality: {
		"across partitions":    {replaceText("other partition", "generation: 4", "generation: 1"), replaceStep(buildMarkerScan(4, 1))},
		"unknown outcome":      {replaceStep(buildMarkerScan(5, 1))},
		"chunk before its cut": {replaceStep(buildMarkerScan(6, 13))},
		"gap in a stream":      {replaceText("second append", "first_sequence: 2", "first_sequence: 7"), replaceText("retry", "first_sequence: 2", "first_sequence: 7")},
	},
	checker.ExactSearch: {
		"missing document":   {replaceText("old read", documentB, documentC)},
		"short result":       {replaceText("old read", documentB, "")},
		"retracted document": {replaceText("session read", documentB+documentC, documentA+documentB)},
		"tie in wrong order": {replaceText("old read", documentA+documentB, documentB+documentA)},
		"wrong score":        {replaceText("old read", "score: 2", "score: 2.0000002")},
	},
	checker.SourceLag: {
		"lag omitted":                      {replaceText("lagging read", "seconds: 4", "seconds: 3")},
		"default read of a lagging source": {replaceStep(buildRead("source error", 30, featureQuery, 13, newFeatures))},
		"lease of a stricter read":         {replaceText("tolerant read", "max_staleness {seconds: 9}", "")},
		"bounded read refused":             {replaceText("source error", featureQuery, featureQuery+" max_staleness {seconds: 9}")},
		"error without a lag":              {replaceStep(step{"source marker", 30, history.CreateSourceMarker, "", `marker: 12`, nil})},
		"error names no source":            {failStep("source error", codes.FailedPrecondition, "SOURCE_LAGGING", map[string]string{"stream": "s"})},
	},
	checker.Isolation: {"probe refused": {failStep("lagging read", codes.ResourceExhausted, "OVERLOADED", nil)}},
	checker.Staging: {
		"partial generation published": {replaceStep(step{"second announcement", 22, history.WatchGenerations, "", "generation: 11", nil})},
		"part before another write":    {replaceStep(buildMarkerScan(7, 5))},
		"part after the receipt":       {replaceStep(buildMarkerScan(7, 14))},
		"backfill begins inside":       {replaceText("next begin", "begin_generation: 8", "begin_generation: 11")},
		"abandoned part visible":       {replaceStep(buildMarkerScan(8, 14))},
	},
	checker.Pages: {
		"silent truncation": {replaceText("session read", `edge_types: "owns"`, `edge_types: "owns" page_size: 1`), replaceText("session read", routerStep, "")},
		"repeated step":     {replaceText("second page", routerStep, phoneStep)},
	},
	checker.Predicates: {
		"node filter ignored":   {replaceText("hop filter", walkStart, walkStart+phoneStep)},
		"bound not included":    {replaceText("hop filter", "OPERATOR_LESS_THAN", "OPERATOR_AT_MOST")},
		"numbers read as texts": {replaceText("hop filter", `values: "7"`, `values: "10"`)},
		"edge filter ignored":   {replaceText("old read", `"owns"`, `"owns" filters {hop: 1 edge {property: "p" operator: OPERATOR_EXISTS}}`)},
		"negation ignored":      {replaceText("document predicate", documentB, documentA+documentC)},
		"match missing":         {replaceText("document predicate", documentB, "")},
	},
	checker.Entities: {
		"key has not moved":               {replaceText("moved key", newKey, oldKey)},
		"key missing":                     {replaceText("moved key", newKey, "")},
		"features of the previous entity": {replaceText("moved key", newKey, newKey+annFeatures)},
		"walk from another entity":        {replaceText("read by key", walkStart+phoneStep, "")},
		"nodes of another hop":            {replaceText("read by key", `entities {key `+numberKey+`} `, "")},
		"second entity missing":           {replaceText("moved key", `entities {key `+numberKey+`}}`, `entities {key `+numberKey+`} entities {id: "ann"}}`)},
	},
	checker.Vectors: {
		"vector outlives its text": {replaceText("named search", namedA, strings.Replace(fetchedC, "}", " score: 1}", 1)+namedA)},
		"incompleteness hidden":    {replaceText("named search", "missing_vector_count: 2", "")},
		"default vector searched":  {replaceText("named search", namedOwnB, ownB)},
	},
	checker.OwnDocuments: {
		"returned without an owner": {replaceText("old read", documentB, ownB)},
		"returned to another owner": {replaceText("own search", `k: 3 owner_id: "ann"`, `k: 3 owner_id: "bob"`)},
		"left out":                  {replaceText("own search", ownB+documentB, documentB+documentC)},
		"not that of the key":       {replaceText("own search", `k: 3 owner_id: "ann"`, `k: 3 owner {key {name: "number" value: "0"}}`)},
		"fetch incomplete":          {replaceText("fetch", `"absent"`, `"b"`)},
	},
	checker.WalkFilters: {"filter ignored": {replaceText("filtered search", documentA, documentA+documentB)}},
	checker.Staleness:   {"understated": {replaceText("bounded read", "seconds: 5", "seconds: 4")}},
	checker.Streams: {
		"sequence forgotten":   {replaceText("reopen", `next_sequence: 3 source_checkpoint: "2a"`, `next_sequence: 2 source_checkpoint: "1"`)},
		"wrong checkpoint":     {replaceText("reopen", `"2a"`, `"2b"`)},
		"checkpoint lost":      {replaceText("reopen", `"2a"`, `"2"`)},
		"epoch reused":         {replaceText("reopen", "epoch: 2", "epoch: 1")},
		"fenced write applied": {failStep("fenced append", codes.Unavailable, "", nil), replaceStep(buildMarkerScan(3, 8))},
	},
	checker.Backfills: {
		"chunk after the end":       {replaceStep(buildMarkerScan(6, 8))},
		"chunk ahead of its stream": {replaceText("chunk", `checkpoint: "2"`, `checkpoint: "3"`), replaceText("repeated chunk", `checkpoint: "2"`, `checkpoint: "3"`)},
		"staged chunk forgotten":    {replaceText("end", "next_sequence: 2", "next_sequence: 1")},
	},
	checker.Retries: {
		"end refused":          {failStep("repeated end", codes.FailedPrecondition, "BACKFILL_ENDED", nil)},
		"staged chunk refused": {failStep("repeated chunk", codes.FailedPrecondition, "BACKFILL_ENDED", nil)},
		"another final state":  {replaceText("repeated end", "end_generation: 7", "end_generation: 8")},
	},
	checker.InitialLoad: {
		"partial load visible": {replaceText("open cluster", "2", "3")},
		"closed again":         {failStep("store error", codes.FailedPrecondition, "CLUSTER_CLOSED", nil)},
	},
	checker.Restore: {
		"later write":                {replaceText("restored read", oldFeatures, newFeatures)},
		"stream skips a transaction": {replaceText("restored stream", "next_sequence: 2", "next_sequence: 3")},
		"later checkpoint":           {replaceText("restored stream", `"1"`, `"2"`)},
		"old token accepted":         {clearFailure("restored lease")},
		"old epoch accepted":         {clearFailure("restored epoch")},
	},
	checker.Errors: {
		"complete reverse edges become incomplete": {failStep("later reverse hop", codes.FailedPrecondition, "REVERSE_EDGES_INCOMPLETE", nil)},
		"internal error":          {failStep("store error", codes.Internal, "INTERNAL", nil)},
		"halt on the right disks": {failStep("fenced append", codes.DataLoss, "HISTORY_MISMATCH", nil)},
		"wrong code":              {failStep("expired lease", codes.Unavailable, "LEASE_EXPIRED", nil)},
	},
}

func TestAcceptsValidHistory(t *testing.T) {
	report := checkHistory(t, buildHistory(t, buildValidSteps()))
	for _, entry := range checker.Promises {
		if result := report.Results[entry.Promise]; result.CheckCount == 0 || result.ViolationCount > 0 {
			t.Errorf("promise %s has the result %+v, expected checks and no violation", entry.Promise, result)
		}
	}
}

func TestRejectsEachViolation(t *testing.T) {
	for _, entry := range checker.Promises {
		if len(violationCases[entry.Promise]) == 0 && entry.Promise != checker.Recovery {
			t.Errorf("promise %s has no case", entry.Promise)
		}
		for name, edits := range violationCases[entry.Promise] {
			t.Run(string(entry.Promise)+"/"+name, func(t *testing.T) {
				steps := buildValidSteps()
				for _, apply := range edits {
					apply(t, steps)
				}
				if report := checkHistory(t, buildHistory(t, steps)); report.Results[entry.Promise].ViolationCount == 0 {
					t.Errorf("the checker found no violation of %s:\n%s", entry.Promise, report)
				}
			})
		}
	}
}

func TestAcceptsHaltOnlyOnWrongDisks(t *testing.T) {
	steps := buildValidSteps()
	failStep("fenced append", codes.DataLoss, "HISTORY_MISMATCH", nil)(t, steps)
	for endSecond, expectedCount := range map[time.Duration]int{9: 1, 11: 0} {
		recorded := buildHistory(t, steps)
		recorded.Faults = []*history.Fault{
			{Time: 8 * time.Second, Kind: history.WrongOutboxDisks},
			{Time: endSecond * time.Second, Kind: history.RightOutboxDisks},
		}
		if count := checkHistory(t, recorded).CountViolations(); count != expectedCount {
			t.Errorf("with wrong disks until second %d there are %d violations, expected %d", endSecond, count, expectedCount)
		}
	}
}

func TestRejectsCrashAndIncompleteScan(t *testing.T) {
	recorded := buildHistory(t, buildValidSteps())
	recorded.Failures, recorded.IsComplete = []string{"a node crashed"}, false
	if result := checkHistory(t, recorded).Results[checker.Recovery]; result.ViolationCount != 2 {
		t.Errorf("the result is %+v, expected 2 violations", result)
	}
}

func TestRefusesTokenWithoutOrigin(t *testing.T) {
	steps := slices.DeleteFunc(buildValidSteps(), func(s step) bool { return s.name == "first page" })
	if _, err := checker.Check(buildHistory(t, steps)); err == nil {
		t.Error("Check accepted a page_token that no response carried")
	}
}
