package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	maxConverterCount = 8
	// maxPendingMarkerCount bounds the barriers whose markers are not proven. Beyond it, every second one is dropped.
	maxPendingMarkerCount = 256
	// statusDelay is the age of the oldest unproven marker from which the stream's status says what capture waits for.
	statusDelay = 1500 * time.Millisecond
)

// errNewerSnapshot ends an attempt, so that the next one skips to consumer.newestSnapshot.
var errNewerSnapshot = errors.New("the connector has taken a newer snapshot")

// attempt reads the topics with one client. Only the main goroutine uses the fields that change.
type attempt struct {
	*consumer
	*capture.Sink
	client *kgo.Client
	// topics has that of each table, and then the transaction topic and that of logical messages if there are transactions.
	topics []*topic
	// partitions are those that the client fetches: the first startedCounts of each topic.
	partitions      []*partition
	startedCounts   []int
	barrierTime     time.Time
	barrierRequests chan struct{}
	gapCandidates   chan []gap
	// pendingMarkers are the barriers whose markers are not proven yet, in order. The marker of proven is not reported yet.
	pendingMarkers []*barrier
	proven         *barrier

	sequencer sequencer
	// transactions is the sequencer if there is a transaction topic, and else nil.
	transactions *transactionSequencer
	// positions are those of transactions after the last whole unit.
	positions sourcePositions
	// sweeper is set while the open unit replaces all items.
	sweeper *capture.Sweeper
	batch   batch
	// isStopReported is true once the attempt has logged a stop that a newer snapshot can end.
	isStopReported bool
}

func (a *attempt) run(ctx context.Context) (err error) {
	if a.client, err = kgo.NewClient(a.clientOptions...); err != nil {
		return err
	}
	defer a.client.Close()
	lister, first, err := a.openStream(ctx)
	if err != nil {
		return err
	}
	defer a.releaseMemory()
	converters, err := a.createConverters(ctx)
	if err != nil {
		return err
	}
	if err := a.createSequencer(ctx, converters[0], first); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	unconverted := make(chan *chunk, maxQueuedChunkCount)
	ordered := make(chan *chunk, maxQueuedChunkCount)
	barriers := make(chan *barrier)
	gaps := make(chan gap)
	scans := make(chan logScan)
	a.barrierRequests = make(chan struct{}, 1)
	a.gapCandidates = make(chan []gap, 1)
	source := &fetcher{client: a.client, topicNames: lister.names, unconverted: unconverted, ordered: ordered, converter: converters[0]}
	for _, t := range a.topics {
		source.hasRecords = append(source.hasRecords, t.hasEvents)
	}
	a.startPartitions()
	group.Go(func() error {
		defer close(unconverted)
		return source.run(ctx)
	})
	for _, c := range converters[1:] {
		group.Go(func() error {
			for fetched := range unconverted {
				fetched.err = c.convertChunk(ctx, fetched)
				close(fetched.converted)
				for _, converted := range fetched.records {
					converted.Recycle()
				}
			}
			return nil
		})
	}
	group.Go(func() error { return a.watchTopics(ctx, lister, barriers) })
	group.Go(func() error { return a.probeGaps(ctx, a.gapCandidates, gaps) })
	if a.transactions != nil {
		scan := a.transactions.scan
		group.Go(func() error { return a.scanLog(ctx, scan, scans) })
	}
	group.Go(func() error { return a.applyChanges(ctx, ordered, barriers, gaps, scans) })
	return group.Wait()
}

// releaseMemory frees what is outside the Go heap.
func (a *attempt) releaseMemory() {
	if a.transactions != nil {
		a.transactions.releaseSnapshot()
	}
	for _, t := range a.topics {
		if t.order != nil {
			t.order.release()
		}
	}
}

// openStream checks the topics against the checkpoint, and only then fences a running capture. It returns the first
// barrier.
func (a *attempt) openStream(ctx context.Context) (*barrierLister, *barrier, error) {
	if a.GetWriter() == nil {
		saved, err := a.FetchCheckpoint(ctx)
		if err != nil {
			return nil, nil, err
		}
		if _, _, err := a.restoreState(ctx, saved); err != nil {
			return nil, nil, err
		}
	}
	writer, err := a.OpenWriter(ctx)
	if err == nil {
		err = writer.Reset(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	a.batch = batch{writer: writer, encodeCheckpoint: func() []byte { return encodeCheckpoint(a.topics, a.positions) }}
	return a.restoreState(ctx, writer.GetCheckpoint())
}

func (a *attempt) restoreState(ctx context.Context, encoded []byte) (*barrierLister, *barrier, error) {
	saved, err := decodeCheckpoint(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("stream %q: %w", a.Mapping.Name, err)
	}
	if a.topics, err = saved.restoreTopics(a.Mapping, time.Now()); err != nil {
		return nil, nil, err
	}
	a.positions = saved.Positions
	a.startedCounts = make([]int, len(a.topics))
	lister := &barrierLister{client: a.client, tableCount: len(a.Mapping.Tables)}
	for _, t := range a.topics {
		lister.names = append(lister.names, t.name)
	}
	first, err := a.listBarrier(ctx, lister, false)
	if err == nil && a.registry != nil {
		err = a.registry.Check(ctx)
	}
	if err == nil {
		err = a.checkTopics(first)
	}
	if err == nil {
		err = a.applyBarrier(first)
	}
	return lister, first, err
}

func (a *attempt) createConverters(ctx context.Context) (converters []*converter, err error) {
	if a.catalog == nil {
		reporter := record.Reporter{
			OnInvalid: a.LogInvalidValue,
			OnMissingColumns: func(table *mapping.Table, names []string) {
				if a.Mapping.Debezium == nil {
					a.Logger.Warn("the first record lacks mapped fields, which count as null", "table", table, "fields", names)
				}
			},
		}
		catalog, err := record.NewCatalog(ctx, a.Mapping, timedCluster{a.Sink}, reporter)
		if err != nil {
			return nil, err
		}
		a.catalog = catalog
	}
	// The first is the fetcher's.
	converters = make([]*converter, 1+min(runtime.GOMAXPROCS(0), maxConverterCount))
	for index := range converters {
		if converters[index], err = newConverter(a.Mapping, a.catalog, a.registry, a.skippedRanges); err != nil {
			return nil, err
		}
	}
	return converters, nil
}

func (a *attempt) createSequencer(ctx context.Context, c *converter, first *barrier) error {
	tableCount := len(a.Mapping.Tables)
	if len(a.topics) == tableCount {
		records := &recordSequencer{topics: a.topics}
		records.onMark = func(cause error) { a.LogInvalidValue(mapping.OutcomeMarked, cause) }
		a.sequencer = records
		if isNewStream := len(a.batch.writer.GetCheckpoint()) == 0; !isNewStream || !a.ReplaceExistingItems {
			return nil
		}
		a.Logger.Info("reading the topics as one transaction, which replaces the existing items")
		records.loadEnd = first
		return a.startReplacement(ctx, c.mapper)
	}
	log := a.topics[tableCount].partitions[0]
	a.transactions = newTransactionSequencer(a.topics[:tableCount], log, a.topics[tableCount+1], a.positions, a.newestSnapshot)
	a.sequencer = a.transactions
	if a.transactions.snapshot == nil {
		return a.restoreCatalog(ctx, c, first)
	}
	if a.newestSnapshot.isUnannounced {
		a.Logger.Warn("reading a snapshot that no notification announces, and may not end if a mapped table had under two rows",
			"remedy", a.transactions.describeNotificationSettings())
	} else {
		a.Logger.Info("reading a snapshot of the connector", "row_counts", a.newestSnapshot.rowCounts)
	}
	return a.startReplacement(ctx, c.mapper)
}

// startReplacement makes the first unit replace all items of the mapping.
func (a *attempt) startReplacement(ctx context.Context, mapper *record.Mapper) (err error) {
	a.RecordCopyStart()
	var replacement capture.Replacement
	for _, table := range mapper.Tables {
		replacement.CopiedKeySpaces = append(replacement.CopiedKeySpaces, table.Binding.ListKeySpaces()...)
	}
	// The sweeper adds its deletes to the writer.
	a.batch.isStreaming = true
	a.sweeper, err = a.NewSweeper(ctx, replacement)
	return err
}

// applyChanges is the main goroutine.
func (a *attempt) applyChanges(
	ctx context.Context, chunks <-chan *chunk, barriers <-chan *barrier, gaps <-chan gap, scans <-chan logScan,
) error {
	for {
		var err error
		select {
		case fetched := <-chunks:
			err = a.queueChunk(ctx, fetched)
		case b := <-barriers:
			err = a.queueBarrier(b)
		case found := <-gaps:
			err = a.queueGap(found)
		case scan := <-scans:
			a.transactions.scan = scan
		case <-ctx.Done():
			return ctx.Err()
		}
		if err == nil {
			err = a.runSequencer(ctx)
		}
		if err != nil || len(chunks) == 0 || a.proven != nil {
			if submitErr := a.submitProgress(ctx); err == nil {
				err = submitErr
			}
		}
		if err != nil {
			return err
		}
		a.limitQueues()
	}
}

func (a *attempt) queueChunk(ctx context.Context, fetched *chunk) error {
	if err := wait.Receive(ctx, fetched.converted); err != nil {
		return err
	}
	t := a.topics[fetched.topicIndex]
	if err := errors.Join(fetched.err, checkIdentity(t, fetched.topicID, len(t.partitions))); err != nil {
		return err
	}
	p := t.partitions[fetched.partitionIndex]
	if offset := p.findGap(fetched.changes); offset >= 0 {
		if err := a.acceptGap(p, offset, fetched.stableOffset); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkCompactedIDs(t, fetched.idOutsideKey), checkMovableIDs(t, fetched)); err != nil {
		return err
	}
	if err := queueChanges(p, fetched.changes); err != nil {
		return err
	}
	if fetched.topicIndex == len(a.Mapping.Tables) && p.fetchedOffset > p.endOffset {
		wait.Notify(a.barrierRequests)
	}
	return nil
}

func queueChanges(p *partition, changes []change) error {
	changes, err := p.replayChanges(changes)
	p.push(changes)
	return err
}

func (a *attempt) queueBarrier(b *barrier) error {
	if err := a.applyBarrier(b); err != nil {
		return err
	}
	a.startPartitions()
	if b.marker == 0 {
		return nil
	}
	// Only this goroutine sends, so the channel has room.
	if stalled := a.listStalledPartitions(); len(stalled) > 0 && len(a.gapCandidates) == 0 {
		a.gapCandidates <- stalled
	}
	if len(a.pendingMarkers) == maxPendingMarkerCount {
		for index := range maxPendingMarkerCount / 2 {
			a.pendingMarkers[index] = a.pendingMarkers[2*index]
		}
		a.pendingMarkers = a.pendingMarkers[:maxPendingMarkerCount/2]
	}
	a.pendingMarkers = append(a.pendingMarkers, b)
	if b.time.Sub(a.pendingMarkers[0].time) >= statusDelay {
		a.SetStatus(a.sequencer.describeWait())
	}
	return nil
}

// runSequencer performs steps until the sequencer waits.
func (a *attempt) runSequencer(ctx context.Context) (err error) {
	for err == nil {
		switch next := a.sequencer.getNextStep(); next.kind {
		case waitStep:
			a.proveMarkers()
			return nil
		case applyStep:
			if err = a.applyChange(ctx, next.change); err == nil && next.endsUnit {
				err = a.commitUnit(ctx)
			}
		case commitStep:
			err = a.commitUnit(ctx)
		case restartStep:
			a.newestSnapshot = new(a.transactions.scan.newest)
			return errNewerSnapshot
		case stopStep:
			return a.handleStop(next.err)
		}
	}
	return err
}

// handleStop returns nil if the attempt goes on, to wait for a newer snapshot.
func (a *attempt) handleStop(cause error) error {
	if a.transactions == nil {
		// Another attempt would read the unsettled records again, only to reach the same one.
		return &permanentError{cause}
	}
	if !a.HasProgressed() {
		a.needsSnapshot = a.sweeper != nil || errors.Is(cause, errNoNotification)
		return cause
	}
	if !a.isStopReported {
		a.isStopReported = true
		a.Logger.Error("capture has stopped, and continues with the connector's next snapshot", "cause", cause)
		a.SetStatus(a.sequencer.describeWait())
	}
	return nil
}

func (a *attempt) applyChange(ctx context.Context, applied *change) error {
	if a.sweeper != nil {
		// A delete gives a key that no item has.
		keys := make([]mapping.Key, len(applied.events))
		for index, put := range applied.events {
			keys[index] = mapping.GetPutKey(put)
		}
		a.sweeper.KeepKeys(keys)
	}
	return a.batch.addEvents(ctx, applied.events, applied.eventBytes)
}

func (a *attempt) commitUnit(ctx context.Context) error {
	if a.sweeper != nil {
		if err := a.sweeper.DeleteLeftovers(ctx); err != nil {
			return err
		}
		a.sweeper = nil
	}
	for _, p := range a.partitions {
		p.committed = p.consumed
	}
	if a.transactions != nil {
		a.positions = a.transactions.positions
	}
	a.proveMarkers()
	if err := a.batch.endUnit(ctx); err != nil || a.proven == nil {
		return err
	}
	// The next unit may be staged, and no marker can be reported then.
	return a.submitProgress(ctx)
}

// proveMarkers needs a sequencer whose isProven considers only whole units.
func (a *attempt) proveMarkers() {
	for len(a.pendingMarkers) > 0 && a.sequencer.isProven(a.pendingMarkers[0]) {
		proven := a.pendingMarkers[0]
		a.proven = proven
		for index, retention := range proven.retentions {
			t := a.topics[index]
			t.settleOffsets(proven.topics[index].earlierOffsets)
			t.tombstones = tombstoneGuard{ReadTime: proven.configurationTime.UnixMilli(), Retention: retention}
			t.tombstones.observeRetention(a.pendingMarkers[len(a.pendingMarkers)-1].retentions[index])
		}
		a.pendingMarkers = slices.Delete(a.pendingMarkers, 0, 1)
	}
}

// submitProgress submits the whole units, and then reports the marker that they prove.
func (a *attempt) submitProgress(ctx context.Context) error {
	canReport := a.proven != nil && !a.batch.isStreaming
	// Even without records, the checkpoint gets the topics' ids and offsets, so that a later loss is noticed.
	if canReport && !slices.Equal(a.batch.writer.GetCheckpoint(), a.batch.encodeCheckpoint()) {
		a.batch.hasWholeUnit = true
	}
	if err := a.batch.submitWholeUnits(ctx); err != nil || !canReport {
		return err
	}
	proven := a.proven
	a.proven = nil
	// With transactions, only a new END proves a marker, and the counts show every loss before it.
	if a.transactions == nil {
		if err := a.confirmPositions(ctx, proven); isTransient(err) {
			a.SetStatus("reconnecting: " + err.Error())
			return nil
		} else if err != nil {
			return err
		}
	}
	if err := a.ReportProgress(ctx, proven.marker); err != nil {
		return err
	}
	if len(a.pendingMarkers) == 0 || a.barrierTime.Sub(a.pendingMarkers[0].time) < statusDelay {
		a.SetStatus("")
	}
	return a.completeInitialLoad(ctx)
}

// completeInitialLoad is called whenever the stream has caught up with a marker.
func (a *attempt) completeInitialLoad(ctx context.Context) error {
	if a.isLoadComplete {
		return nil
	}
	if err := a.batch.writer.Flush(ctx); err != nil {
		return err
	}
	if a.transactions != nil && a.positions.Catalog.Position == 0 {
		a.Logger.Warn("no heartbeat has listed the database's tables, so capture would not notice a dropped or replaced table",
			"remedy", a.transactions.describeHeartbeatSetting())
	}
	err := a.CompleteInitialLoad(ctx)
	a.isLoadComplete = err == nil
	return err
}

// timedCluster bounds the calls of a record.Catalog.
type timedCluster struct{ *capture.Sink }

func (c timedCluster) GetOutboxSchema(ctx context.Context) (*genpinv1.Schema, error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	return c.Client.GetOutboxSchema(ctx)
}

func (c timedCluster) ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	return c.Client.ExtendSchema(ctx, addition)
}
