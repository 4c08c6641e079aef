package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// The checks, each named after its promise.
const (
	checkSaved        = "P1 the final scan has each acknowledged write that no undetectable rollback has discarded"
	checkRefusal      = "P1 refused disks, and a cold start without the marked location, acknowledge nothing"
	checkContents     = "P2 a response equals the model at its generation, also in a discarded branch"
	checkMonotonic    = "P3 a default read contains every earlier publication that is not discarded"
	checkSession      = "P3 a read contains the generation of each session token"
	checkDiscarded    = "P3 a discarded token gets no answer from another branch"
	checkBound        = "P4 staleness is within max_staleness"
	checkStoreError   = "P4 a store error names a store that the read uses"
	checkLease        = "P5 a lease gets its generation, and does not expire early"
	checkAppliedOnce  = "P6 a transaction has one generation in a branch"
	checkCausality    = "P7 a write contains every write that was acknowledged before it and is not discarded"
	checkSourceBound  = "P9 no answer pairs a write with a source that is older than the bound"
	checkSourceAge    = "P9 staleness covers each source whose data the read uses"
	checkSourceError  = "P9 SOURCE_LAGGING names a stream whose data the read uses"
	checkSourceLags   = "P9 a default read gets SOURCE_LAGGING only if the source is at least half its bound behind (timing)"
	checkMarkAnswered = "invalid items: no read that needs a mark is answered"
	checkMarkError    = "invalid items: INVALID_ITEM names the row and column of a mark"
	checkMarkCurrent  = "invalid items: that mark is current, and the read needs it"
	checkReplay       = "replay: a restore at a logged read's generation gives its digest, and the model's answer"
	checkGroupRead    = "schema: no read that names a group outside its generation's schema is answered"
	checkGroupError   = "schema: a read is refused only for such a group"
	checkError        = "errors: the reason is documented for the situation"
	checkRecovery     = "recovery: no process ends by itself, and service resumes after each episode"
)

// clockRateTolerance is the relative error that the lag and staleness may have.
const clockRateTolerance = 0.001

// read is one GetContext call. response is nil if it failed.
type read struct {
	*history.Call
	request  *genpinv1.GetContextRequest
	response *genpinv1.GetContextResponse
}

// grant describes a lease token. Several reads can get the same one.
type grant struct {
	generation uint64
	expiry     time.Duration
	// sourceBound is the highest lag that any of those reads has allowed.
	sourceBound time.Duration
}

// sighting is a generation that a client has received.
type sighting struct {
	time       time.Duration
	generation uint64
}

type checker struct {
	*report
	model
	searchTotals
	scoreModel
	refusals       []interval
	transactions   map[string]*transaction
	reads, replays []read
	exports        []exportedData
	dataSets       map[string]*dataSetModel
	firstSeen      map[uint64]time.Duration
	sessions       map[string]uint64
	leases         map[string]grant
	// publications and receipts ascend by time.
	publications, receipts []sighting
}

func decodeMessage[M proto.Message](encoded []byte, message M) M {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(err) // The recorder has encoded it.
	}
	return message
}

func decodeRead(call *history.Call) read {
	r := read{Call: call, request: decodeMessage(call.Request, &genpinv1.GetContextRequest{})}
	if call.Error == nil {
		r.response = decodeMessage(call.Response, &genpinv1.GetContextResponse{})
	}
	return r
}

func checkHistory(recorded *history.History) *report {
	c := &checker{
		report: newReport(), refusals: listIntervals(recorded.Faults, refusalStart, refusalEnd),
		model: model{
			versions: map[itemKey][]version{}, groupNames: map[string]map[string]bool{},
			additions: map[string]map[uint64]bool{}, drops: map[string]map[uint64]bool{},
		},
		scoreModel: scoreModel{
			replacements: map[uint64]*scoreChange{}, snapshotTokens: map[string]string{},
			snapshotLifetimes: map[string]interval{},
		},
		searchTotals: searchTotals{firstAnswers: map[string]string{}},
		transactions: map[string]*transaction{}, firstSeen: map[uint64]time.Duration{},
		sessions: map[string]uint64{}, leases: map[string]grant{}, dataSets: map[string]*dataSetModel{},
	}
	for _, fault := range recorded.Faults {
		c.coverage["faults: "+fault.Kind]++
	}
	c.require(checkRecovery, recorded.IsComplete && len(recorded.Failures) == 0, "%q", recorded.Failures)
	for _, call := range recorded.Calls {
		c.indexCall(call)
	}
	for _, r := range c.reads {
		c.indexRead(r)
	}
	for _, sightings := range [][]sighting{c.publications, c.receipts} {
		slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.time, b.time) })
	}
	c.ancestry = newAncestry(c.firstSeen, recorded.Faults)
	c.coverage["epochs"] = len(c.epochs)
	c.addTransactions(c.transactions)
	c.checkTransactions()
	c.buildScoreStates()
	for _, r := range c.reads {
		c.checkSnapshotRead(r)
		if r.response != nil {
			c.checkResponse(r)
		} else {
			c.checkFailure(r)
		}
	}
	c.checkRecall()
	for name, set := range c.dataSets {
		c.checkDataSet(name, set)
	}
	for _, data := range c.exports {
		c.checkExportedData(data)
	}
	for _, r := range c.replays {
		c.checkReplayedRead(r)
	}
	c.checkFileScans(recorded)
	c.checkTokenLimits(recorded.Calls)
	return c.report
}

func (c *checker) noteGeneration(generation uint64, call *history.Call) {
	c.firstSeen[generation] = min(cmp.Or(c.firstSeen[generation], call.Received), call.Received)
}

func (c *checker) indexCall(call *history.Call) {
	if call.Error != nil {
		c.coverage[fmt.Sprint("errors: ", call.Method, " ", cmp.Or(call.Error.Reason, call.Error.Code.String()))]++
	}
	switch call.Method {
	case history.Append, teamAppend:
		c.indexAppend(call)
	case history.GetContext, teamRead:
		c.reads = append(c.reads, decodeRead(call))
	case replayRead:
		c.replays = append(c.replays, decodeRead(call))
	case writeDataSet:
		c.indexDataSetWrite(call)
	case exportCluster:
		if call.Error == nil {
			data := decodeExport(call)
			c.exports = append(c.exports, data)
			c.noteGeneration(data.Generation, call)
		}
	case history.BeginBackfill, history.StageBackfillChunk, history.EndBackfill, createSnapshot, deleteSnapshot:
		c.indexReplacementCall(call)
	case history.ExtendSchema, dropFromSchema:
		for _, group := range decodeMessage(call.Response, &genpinv1.Schema{}).FeatureGroups {
			addToSet(c.additions, group.Name, group.FirstGeneration)
			c.noteGeneration(group.FirstGeneration, call)
			if group.EndGeneration != 0 {
				addToSet(c.drops, group.Name, group.EndGeneration)
				c.noteGeneration(group.EndGeneration, call)
			}
		}
	}
}

func (c *checker) indexAppend(call *history.Call) {
	events := decodeMessage(call.Request, &genpinv1.AppendRequest{}).Transactions[0].Events
	stamp := getStamp(cmp.Or(events[0].GetPutFeatures().GetValues(), events[0].GetPutEdge().GetProperties()))
	if c.transactions[stamp] == nil {
		c.transactions[stamp] = &transaction{stamp: stamp, events: events, generations: map[uint64]bool{}}
	}
	receipt := decodeMessage(call.Response, &genpinv1.AppendResponse{})
	if index := findInterval(c.refusals, call.Sent); index >= 0 && call.Received < c.refusals[index].end {
		c.require(
			checkRefusal,
			call.Error != nil || receipt.Duplicate,
			"%s got {%v} at %v",
			stamp,
			receipt,
			call.Received,
		)
	}
	if call.Error != nil {
		return
	}
	c.sessions[receipt.SessionToken] = receipt.Generation
	c.noteGeneration(receipt.Generation, call)
	if !receipt.IsUpperBound {
		c.transactions[stamp].generations[receipt.Generation] = true
		c.transactions[stamp].receiptGeneration = receipt.Generation
		c.receipts = append(c.receipts, sighting{call.Received, receipt.Generation})
	}
}

func (c *checker) indexRead(r read) {
	if r.response == nil {
		return
	}
	generation := r.response.Generation
	c.noteGeneration(generation, r.Call)
	c.sessions[r.response.SessionToken] = generation
	c.publications = append(c.publications, sighting{r.Received, generation})
	if r.request.LeaseToken == "" && r.response.LeaseToken != "" {
		earlier := c.leases[r.response.LeaseToken]
		c.leases[r.response.LeaseToken] = grant{
			generation:  generation,
			expiry:      max(earlier.expiry, r.Sent+r.response.LeaseDuration.AsDuration()),
			sourceBound: max(earlier.sourceBound, cmp.Or(r.request.MaxStaleness.AsDuration(), maxSourceLag)),
		}
	}
	visitItems(r.request, r.response, func(_ itemKey, writtenGeneration uint64, values *structpb.Struct) {
		if t := c.transactions[getStamp(values)]; t != nil {
			t.generations[writtenGeneration] = true
			c.noteGeneration(writtenGeneration, r.Call)
		}
	})
}

// findLatest returns the highest of the last sightings before start that no rollback before end has discarded.
func (c *checker) findLatest(sightings []sighting, start, end time.Duration) (generation uint64) {
	const windowSize = 64
	count := sort.Search(len(sightings), func(index int) bool { return sightings[index].time >= start })
	remainingCount := windowSize
	for index := count - 1; index >= 0 && remainingCount > 0; index-- {
		if candidate := sightings[index].generation; !c.isDiscardedAt(candidate, end) {
			generation = max(generation, candidate)
			remainingCount--
		}
	}
	return generation
}

func (c *checker) checkTransactions() {
	for _, t := range c.transactions {
		generations := slices.Sorted(maps.Keys(t.generations))
		isRepeated := false
		for index, generation := range generations {
			isRepeated = isRepeated ||
				slices.ContainsFunc(
					generations[:index],
					func(other uint64) bool { return c.contains(generation, other) },
				)
		}
		c.require(checkAppliedOnce, !isRepeated, "%s is in generations %d", t.stamp, generations)
		if t.receiptGeneration != 0 {
			earlier := c.findLatest(c.receipts, parseStampTime(t.stamp), c.firstSeen[t.receiptGeneration])
			c.require(
				checkCausality,
				c.contains(t.receiptGeneration, earlier),
				"%s is in generation %d, which lacks %d",
				t.stamp,
				t.receiptGeneration,
				earlier,
			)
		}
	}
}

func (r read) String() string {
	return fmt.Sprintf(
		"read {%v} on %s from %v to %v returned generation %d, error %v",
		r.request,
		r.Node,
		r.Sent,
		r.Received,
		r.response.GetGeneration(),
		r.Error,
	)
}

func (r read) isDefault() bool { return r.request.LeaseToken == "" && r.request.MaxStaleness == nil }

func (r read) selectsGroup(name string) bool {
	query := r.request.Features
	return query != nil && (len(query.Groups) == 0 || slices.Contains(query.Groups, name))
}

// listSources returns those of featureSource and edgeSource whose data the read uses.
func (r read) listSources() (streams []string) {
	if r.selectsGroup(featureSource) {
		streams = append(streams, featureSource)
	}
	if slices.Contains(r.request.Walk.GetEdgeTypes(), edgeSource) {
		streams = append(streams, edgeSource)
	}
	return streams
}

// listTokenGenerations returns the generations of the read's tokens.
func (c *checker) listTokenGenerations(r read) (generations []uint64) {
	for token := range strings.FieldsFuncSeq(r.request.SessionToken, func(character rune) bool { return character == '.' }) {
		generations = append(generations, c.sessions[token])
	}
	if r.request.LeaseToken != "" {
		generations = append(generations, c.leases[r.request.LeaseToken].generation)
	}
	return generations
}

func (c *checker) checkItems(r read) {
	generation := r.response.Generation
	var items []string
	visitItems(r.request, r.response, func(key itemKey, writtenGeneration uint64, values *structpb.Struct) {
		items = append(items, formatItem(key, writtenGeneration, values, nil))
	})
	items = append(items, fmt.Sprint(r.response.InvalidDocumentCount, " invalid documents"))
	expected := c.computeAnswer(r.request, generation)
	c.require(checkMarkAnswered, len(expected.markStamps) == 0, "%v: needs %v", r, expected.markStamps)
	c.require(checkGroupRead, !expected.hasUnknownGroup, "%v", r)
	c.require(checkContents, slices.Equal(items, expected.items), "%v: has %q, expected %q", r, items, expected.items)
}

func (c *checker) checkContent(r read) {
	switch {
	case r.getDataSet() != "":
		set := c.getDataSetModel(r.getDataSet())
		set.reads = append(set.reads, r)
	case r.isCorpusSearch():
		c.checkSearch(r)
	case r.isScoreRead():
		c.checkScoreRead(r)
	default:
		c.checkItems(r)
	}
}

// checkReplayedRead leaves the content of a data set to the command's comparison of digests.
func (c *checker) checkReplayedRead(r read) {
	contentChecker := *c
	contentChecker.report = newReport()
	if r.response != nil && r.getDataSet() == "" {
		contentChecker.checkContent(r)
	}
	c.require(checkReplay, r.response != nil && len(contentChecker.examples) == 0, "%v: %s", r, contentChecker.examples)
}

func (c *checker) checkResponse(r read) {
	generation := r.response.Generation
	c.checkContent(r)
	if t := c.transactions[r.request.Features.GetEntityId()]; t != nil && t.receiptGeneration != 0 {
		if c.getEpoch(t.receiptGeneration).branch == trunk {
			c.require(
				checkSaved,
				len(r.response.Features) == 1,
				"%s of generation %d is missing",
				t.stamp,
				t.receiptGeneration,
			)
		} else {
			c.coverage["acknowledged writes in discarded branches"]++
		}
	}
	for _, required := range c.listTokenGenerations(r) {
		switch {
		case r.request.LeaseToken != "":
			c.require(checkLease, generation == required, "%v for a lease on %d", r, required)
		case c.isDiscardedAt(required, r.Sent):
			c.require(checkDiscarded, c.contains(generation, required), "%v for a session at %d", r, required)
		default:
			c.require(checkSession, c.contains(generation, required), "%v for a session at %d", r, required)
		}
	}
	if r.isDefault() {
		published := c.findLatest(c.publications, r.Sent, r.Received)
		isCurrent := c.contains(generation, published) && !c.isDiscardedAt(generation, r.Sent)
		c.require(checkMonotonic, isCurrent, "%v after %d", r, published)
	}
	if bound := r.request.MaxStaleness; bound != nil {
		isWithinBound := r.response.Staleness != nil && r.response.Staleness.AsDuration() <= bound.AsDuration()
		c.require(checkBound, isWithinBound, "%v with staleness %v", r, r.response.Staleness)
	}
	c.checkSources(r)
}

// getSourcePosition returns the time up to which generation has the commits of the source of stream, or 0.
func (c *checker) getSourcePosition(stream string, generation uint64) time.Duration {
	kind := map[string]string{featureSource: "row", edgeSource: "edge"}[stream]
	return parseStampTime(c.getVersion(itemKey{kind, formatOwner(0), stream}, generation).stamp)
}

func (c *checker) checkSources(r read) {
	generation := r.response.Generation
	var lastWriteTime time.Duration
	for index := range ownerCount {
		stamp := c.getVersion(itemKey{"row", formatOwner(index), baseGroup}, generation).stamp
		lastWriteTime = max(lastWriteTime, parseStampTime(stamp))
	}
	bound := cmp.Or(r.request.MaxStaleness.AsDuration(), c.leases[r.request.LeaseToken].sourceBound, maxSourceLag)
	for _, stream := range r.listSources() {
		position := c.getSourcePosition(stream, generation)
		if position == 0 {
			continue // The stream may not have been opened yet.
		}
		lag := lastWriteTime - position
		c.require(
			checkSourceBound,
			float64(lag)*(1-clockRateTolerance) <= float64(bound),
			"%v: %s lags by %v, above %v",
			r,
			stream,
			lag,
			bound,
		)
		if staleness := r.response.Staleness; staleness != nil {
			age := r.Sent - position
			c.require(checkSourceAge, float64(age)*(1-clockRateTolerance) <= float64(staleness.AsDuration()),
				"%v: staleness is %v, but %s is %v old", r, staleness.AsDuration(), stream, age)
		}
	}
}

func (c *checker) checkFailure(r read) {
	failure := r.Error
	lease, isLeased := c.leases[r.request.LeaseToken]
	hasDiscardedToken := slices.ContainsFunc(c.listTokenGenerations(r), func(generation uint64) bool {
		return c.isDiscardedAt(generation, r.Received)
	})
	if hasDiscardedToken {
		c.require(checkDiscarded, true, "")
	}
	// A token is unknown to old disks too.
	hasWrongDisks := slices.ContainsFunc(
		c.refusals,
		func(i interval) bool { return i.start <= r.Received && r.Sent <= i.end },
	)
	isDocumented := true
	switch failure.Reason {
	case "INVALID_ITEM":
		c.checkInvalidItem(r)
	case "INVALID_ARGUMENT":
		namesAddedGroup := slices.ContainsFunc(r.request.Features.GetGroups(), func(name string) bool {
			return strings.HasPrefix(name, addedPrefix)
		})
		isUnknown := !isLeased || hasDiscardedToken || c.computeAnswer(r.request, lease.generation).hasUnknownGroup
		c.require(checkGroupError, namesAddedGroup && isUnknown, "%v", r)
	case "SOURCE_LAGGING":
		stream := failure.Metadata["stream"]
		isUsed := slices.Contains(r.listSources(), stream) || stream == kafkaSource && r.selectsGroup(kafkaSource)
		c.require(checkSourceError, isUsed && r.request.MaxStaleness == nil, "%v", r)
		if r.isDefault() && stream != kafkaSource {
			published := c.findLatest(c.publications, r.Sent, r.Received)
			position := c.getSourcePosition(stream, published)
			age := r.Received - position
			// The lag is unknown before the first marker.
			isLagging := position == 0 || age >= maxSourceLag/2
			c.require(checkSourceLags, isLagging, "%v, but the source is only %v behind", r, age)
		}
	case "STORE_UNAVAILABLE", "STORE_LAGGING":
		isUsed := map[string]bool{
			"feature":  r.request.Features != nil,
			"graph":    r.request.Walk != nil,
			"document": r.request.Documents != nil,
		}
		c.require(checkStoreError, isUsed[failure.Metadata["store"]], "%v", r)
	case "LEASE_EXPIRED", "GENERATION_NOT_PUBLISHED":
		if isLeased && !hasDiscardedToken && !hasWrongDisks {
			c.require(
				checkLease,
				lease.expiry <= r.Received,
				"%v, but its lease on %d lasts until %v",
				r,
				lease.generation,
				lease.expiry,
			)
		}
	case "HISTORY_MISMATCH":
		isDocumented = hasDiscardedToken || hasWrongDisks
	case "STALENESS_EXCEEDED":
		isDocumented = r.request.MaxStaleness != nil
	case "COORDINATOR_UNAVAILABLE", "OVERLOADED":
	default:
		isDocumented = failure.Reason == "" &&
			(failure.Code == codes.Unavailable || failure.Code == codes.DeadlineExceeded)
	}
	c.require(checkError, isDocumented, "%v", r)
}

// checkInvalidItem checks the mark at the lease's generation, or else that it was not yet replaced when the read began.
func (c *checker) checkInvalidItem(r read) {
	stamp := r.Error.Metadata["row"]
	isNeededAt := func(generation uint64) bool {
		return slices.Contains(c.computeAnswer(r.request, generation).markStamps, stamp)
	}
	marking := c.transactions[stamp]
	c.require(checkMarkError, marking != nil && r.Error.Metadata["column"] == "stamp", "%v with %v", r, r.Error.Metadata)
	if marking == nil {
		return
	}
	isCurrent := true
	if lease, isLeased := c.leases[r.request.LeaseToken]; isLeased {
		isCurrent = isNeededAt(lease.generation)
	} else if r.isDefault() {
		published := c.findLatest(c.publications, r.Sent, r.Received)
		isCurrent = !c.containsAny(published, marking.generations) || isNeededAt(published) ||
			slices.ContainsFunc(c.listLaterGenerations(published, r), isNeededAt)
	}
	c.require(checkMarkCurrent, isCurrent, "%v with %v", r, r.Error.Metadata)
}

// listLaterGenerations returns the descendants of ancestor that r may have used, and that have a transaction.
// One of them can add the edge that leads r to an earlier mark.
func (c *checker) listLaterGenerations(ancestor uint64, r read) (generations []uint64) {
	for _, t := range c.transactions {
		for generation := range t.generations {
			isReadable := parseStampTime(t.stamp) < r.Received && !c.isDiscardedAt(generation, r.Sent)
			if isReadable && c.contains(generation, ancestor) {
				generations = append(generations, generation)
			}
		}
	}
	return generations
}
