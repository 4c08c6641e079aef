package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Promise names a guarantee of docs/guarantees.md.
type Promise string

// The promises. Those without a number are, in full:
//
//   - pages: The pages of a walk are its steps at one generation, each once. A walk is never cut short silently.
//   - walk filters: A filter takes its values from the whole walk, whatever the page.
//   - predicates: A walk has exactly the steps, and a search ranks exactly the documents, that match the read's
//     predicates at its generation.
//   - keys and entities: A unique key, and each entity that a read names, is resolved at the read's generation.
//   - named vectors: A search uses a vector only while its document has the text that it was computed from, and counts
//     the documents that it skips.
//   - own documents: A read returns an own document only if it names its owner, and ranks it with the shared ones.
//   - staleness: staleness is never below the true age of the data that the read uses.
//   - streams: Opening a stream fences its previous producer. A stream's state covers every acknowledged transaction
//     and checkpoint.
//   - staged transactions: No published generation holds only some parts, and abandoned parts are never visible. A
//     resumed transaction keeps every acknowledged part. The items of a commit above 8 MiB can have a
//     written_generation below that of its receipt.
//   - backfills: Chunks become visible atomically, in order, not before their live stream's checkpoint, and by
//     end_generation. They never overwrite a later live write or delete.
//   - backfill retries: A retried EndBackfill or staged chunk gets the backfill's one final state, for each store's
//     last 64 ended backfills.
//   - initial load: No read sees a generation before the one that opened the cluster.
//   - restore: A restored cluster has the data and stream positions of one generation of the lost one, unless you keep
//     later writes, and refuses its tokens and producers.
//   - errors: A failure has a documented reason and code.
//   - recovery: Once the faults end, every node recovers by itself, every shard move ends, and every replica serves
//     every key. Only a node with wrong disks that may hold the only copy of something waits for an operator.
const (
	Durability   Promise = "P1"
	Snapshot     Promise = "P2"
	Monotonic    Promise = "P3"
	NoFallback   Promise = "P4"
	Leases       Promise = "P5"
	Atomicity    Promise = "P6"
	Causality    Promise = "P7"
	ExactSearch  Promise = "P8"
	SourceLag    Promise = "P9"
	Isolation    Promise = "P10"
	Pages        Promise = "pages"
	WalkFilters  Promise = "walk filters"
	Predicates   Promise = "predicates"
	Entities     Promise = "keys and entities"
	Staleness    Promise = "staleness"
	Streams      Promise = "streams"
	Staging      Promise = "staged transactions"
	Backfills    Promise = "backfills"
	Retries      Promise = "backfill retries"
	InitialLoad  Promise = "initial load"
	Restore      Promise = "restore"
	Errors       Promise = "errors"
	Recovery     Promise = "recovery"
	Vectors      Promise = "named vectors"
	OwnDocuments Promise = "own documents"
)

// Promises lists every promise with the unit in which its checks are counted.
var Promises = []struct {
	Promise Promise
	Unit    string
}{
	{Durability, "acknowledged transactions and chunks"},
	{Snapshot, "reads"},
	{Monotonic, "reads and announcements"},
	{NoFallback, "max_staleness reads and store errors"},
	{Leases, "reads within a lease"},
	{Atomicity, "transactions, refused ones included"},
	{Causality, "applied transactions"},
	{ExactSearch, "searches"},
	{SourceLag, "reads that lack a commit of a source"},
	{Isolation, "reads beside misbehaving clients and one impaired node"},
	{Pages, "later pages"},
	{WalkFilters, "searches"},
	{Predicates, "walks and searches"},
	{Entities, "keys, features and walks"},
	{Vectors, "searches"},
	{OwnDocuments, "searches and fetches"},
	{Staleness, "reads"},
	{Streams, "stream states"},
	{Staging, "staged transactions, abandoned ones included"},
	{Backfills, "chunks and backfill states"},
	{Retries, "calls that were repeated after a later backfill began"},
	{InitialLoad, "reads of a cluster that started closed"},
	{Restore, "reads and stream states of a restored cluster"},
	{Errors, "errors"},
	{Recovery, "final scans"},
}

const maxExampleCount = 5

// Result is the outcome for one promise.
type Result struct {
	CheckCount     int      `json:"check_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// Report is the outcome of a check.
type Report struct {
	Seed    uint64              `json:"seed"`
	Results map[Promise]*Result `json:"results"`
	// FaultCounts is by kind, and ErrorCounts by method and reason.
	FaultCounts map[string]int `json:"fault_counts"`
	ErrorCounts map[string]int `json:"error_counts"`
	// Coverage counts the rare cases that the history contains.
	Coverage map[string]int `json:"coverage"`
}

func newReport(seed uint64) *Report {
	report := &Report{Seed: seed, Results: map[Promise]*Result{}, FaultCounts: map[string]int{}, ErrorCounts: map[string]int{}, Coverage: map[string]int{}}
	for _, entry := range Promises {
		report.Results[entry.Promise] = &Result{}
	}
	return report
}

func (r *Report) countCheck(promise Promise) {
	r.Results[promise].CheckCount++
}

func (r *Report) addViolation(promise Promise, format string, arguments ...any) {
	result := r.Results[promise]
	if result.ViolationCount++; len(result.Examples) < maxExampleCount {
		result.Examples = append(result.Examples, fmt.Sprintf(format, arguments...))
	}
}

// mergeReport adds the counts and examples of other.
func (r *Report) mergeReport(other *Report) {
	for promise, addition := range other.Results {
		result := r.Results[promise]
		result.CheckCount += addition.CheckCount
		result.ViolationCount += addition.ViolationCount
		result.Examples = append(result.Examples, addition.Examples[:min(len(addition.Examples), maxExampleCount-len(result.Examples))]...)
	}
	for _, pair := range [][2]map[string]int{{r.FaultCounts, other.FaultCounts}, {r.ErrorCounts, other.ErrorCounts}, {r.Coverage, other.Coverage}} {
		for name, count := range pair[1] {
			pair[0][name] += count
		}
	}
}

// CountViolations returns the number of violations of all promises.
func (r *Report) CountViolations() int {
	count := 0
	for _, result := range r.Results {
		count += result.ViolationCount
	}
	return count
}

// String formats the report as a table, followed by the counts and by examples of the violations.
func (r *Report) String() string {
	faultCount := 0
	for _, count := range r.FaultCounts {
		faultCount += count
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECKED\tFAULTS\tVIOLATIONS")
	for _, entry := range Promises {
		result := r.Results[entry.Promise]
		fmt.Fprintf(table, "%s\t%d %s\t%d\t%d\n", entry.Promise, result.CheckCount, entry.Unit, faultCount, result.ViolationCount)
	}
	table.Flush()
	fmt.Fprintf(&text, "seed: %d\nfaults: %s\nerrors: %s\ncoverage: %s\n", r.Seed, formatCounts(r.FaultCounts), formatCounts(r.ErrorCounts), formatCounts(r.Coverage))
	for _, entry := range Promises {
		for _, example := range r.Results[entry.Promise].Examples {
			fmt.Fprintf(&text, "VIOLATION of %s: %s\n", entry.Promise, example)
		}
	}
	return text.String()
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(name, " ", counts[name]))
	}
	return strings.Join(parts, ", ")
}
