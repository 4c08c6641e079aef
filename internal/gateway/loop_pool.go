package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/gateway/loop"
	"github.com/bilmora/genpin/internal/gateway/scaling"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

// unusedLoopTimeout ends a loop that takes no reads, which closes its connections.
const unusedLoopTimeout = 10 * time.Second

// stepShare is the part of a saturated loop's time that its steps take. The goroutine that runs a step also decodes its
// input and writes its output, and the loop mostly waits for it meanwhile.
const stepShare = 0.65

const (
	// A caller with burstReadCount unanswered reads has a burst, and one with fewer than lightReadCount is light.
	burstReadCount = limits.MaxExecutingReads
	lightReadCount = 16
	// The spare loop takes maxSpareSelections submissions between two of its statuses, and none while it has maxSpareReads.
	maxSpareSelections = 256
	maxSpareReads      = 128
)

// loopPool runs as many main loops as the load needs. See journal/gateway-loops.md.
//
// Each loop has its own connections, confirmations and limits, and a read stays in the loop that took it. The first loop
// always runs, and speaks for the gateway in its health check. A further one takes reads from its first confirmation
// on, except while it is impaired and the first is not. So an outage that affects them all costs no capacity.
//
// A loop's steps and links are FIFO, so a read would wait for the executing reads of another caller's burst. During a
// burst, one more loop than the load needs is therefore spare: it takes only the reads of light callers, as far as it has room.
type loopPool struct {
	clock     clock
	dialer    *node.Dialer
	overflow  *driver
	processor *secondProcessor
	metrics   *metrics
	// selected has the drivers that take new reads. It is immutable, and never empty.
	selected atomic.Pointer[[]*driver]
	// spare is nil unless a spare loop takes reads. spareSelectionCount submissions have gone to it since its last status.
	spare               atomic.Pointer[driver]
	spareSelectionCount atomic.Int64
	// hasBurst is set if a caller has had a burst since the last rescale.
	hasBurst atomic.Bool
	// startResize is resize on a goroutine of its own.
	startResize func()
	// options are those of the loops after the first.
	options loop.Options
	// getMinLoopCount is nil outside tests.
	getMinLoopCount func() int

	// updateMutex orders the start of a loop against updates and stop. It is never taken within a step.
	updateMutex wait.Mutex
	// routes is the latest update with routes, without its publication.
	routes    *genpinv1.PublicationUpdate
	isStopped bool

	mutex sync.Mutex
	// members[i] has the driver with index i.
	members []*poolMember
	// isResizing is set while a goroutine starts or ends loops.
	isResizing bool
	// needsSpare is set from a burst until its reads have ended.
	needsSpare bool
	scaler     scaling.Scaler
	processors processorScaler
	scaledAt   time.Duration
}

// poolMember is one loop. The pool's mutex guards the fields after cancel.
type poolMember struct {
	driver *driver
	cancel context.CancelFunc

	hasConfirmed bool
	isImpaired   bool
	readCount    int
	// usedAt is when the loop was last needed or had reads.
	usedAt time.Duration
}

// start runs the first loop with options, whose callbacks only that loop calls.
func (p *loopPool) start(ctx context.Context, options loop.Options) error {
	options.CountLoops = func() int { return len(*p.selected.Load()) }
	p.startResize = func() { go p.resize(ctx) }
	p.options = options
	p.options.OnPublication = func(uint64) {}
	first := p.newMember(0, func() {})
	first.hasConfirmed = true
	p.members = []*poolMember{first}
	p.selected.Store(&[]*driver{first.driver})
	reportStatus := options.OnStatus
	options.OnStatus = func(status loop.Status) {
		p.updateMember(func() { first.isImpaired = status.Impairment != "" })
		status.ReadCount += p.rescale(status.ReadCount)
		reportStatus(status)
	}
	return first.driver.start(ctx, p.dialer, options)
}

func (p *loopPool) newMember(index int, cancel context.CancelFunc) *poolMember {
	added := &driver{clock: p.clock, index: index, overflow: p.overflow, processor: p.processor}
	return &poolMember{driver: added, cancel: cancel, usedAt: p.clock.getTime()}
}

// selectDriver returns the driver for the next reads of c, which has unansweredCount others.
func (p *loopPool) selectDriver(c *caller, unansweredCount int64) *driver {
	if unansweredCount >= burstReadCount && !p.hasBurst.Load() && !p.hasBurst.Swap(true) {
		p.updateMember(func() {
			p.needsSpare = true
			p.resizeIfNeededLocked(false)
		})
	}
	if spare := p.spare.Load(); spare != nil && unansweredCount < lightReadCount && p.spareSelectionCount.Add(1) <= maxSpareSelections {
		return spare
	}
	drivers := *p.selected.Load()
	if len(drivers) == 1 {
		return drivers[0]
	}
	return drivers[c.turn.Add(1)%uint32(len(drivers))]
}

// rescale adapts the number of loops to their recent load, and returns the number of reads in those after the first.
func (p *loopPool) rescale(firstReadCount int) (readCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.clock.getTime()
	var busyTime time.Duration
	for _, member := range p.members {
		busyTime += time.Duration(member.driver.busyTime.Swap(0))
		readCount += member.readCount
	}
	if p.getMinLoopCount != nil {
		p.scaler.MinCount = p.getMinLoopCount()
	}
	p.scaler.ObservePeriod(time.Duration(float64(busyTime)/stepShare), now-p.scaledAt)
	p.needsSpare = p.hasBurst.Swap(false) || p.needsSpare && firstReadCount+readCount >= burstReadCount/2
	p.processors.rescale(p.countNeededLoopsLocked(), p.processor.takeRequest(), now-p.scaledAt)
	p.scaledAt = now
	for index, member := range p.members {
		if index < p.countNeededLoopsLocked() || member.readCount > 0 {
			member.usedAt = now
		}
	}
	p.selectDriversLocked()
	p.resizeIfNeededLocked(now-p.members[len(p.members)-1].usedAt > unusedLoopTimeout)
	return readCount
}

func (p *loopPool) countNeededLoopsLocked() int {
	if p.needsSpare {
		return min(p.scaler.GetCount()+1, largeLoop)
	}
	return p.scaler.GetCount()
}

func (p *loopPool) resizeIfNeededLocked(isLastUnused bool) {
	if !p.isResizing && (isLastUnused || len(p.members) < p.countNeededLoopsLocked()) {
		p.isResizing = true
		p.startResize()
	}
}

func (p *loopPool) selectDriversLocked() {
	drivers := make([]*driver, 0, len(p.members))
	var spare *driver
	for index, member := range p.members[:min(p.countNeededLoopsLocked(), len(p.members))] {
		isWorseThanFirst := member.isImpaired && !p.members[0].isImpaired
		switch {
		case !member.hasConfirmed || isWorseThanFirst:
		case index < p.scaler.GetCount():
			drivers = append(drivers, member.driver)
		case member.readCount < maxSpareReads:
			spare = member.driver
		}
	}
	p.spare.Store(spare)
	if !slices.Equal(drivers, *p.selected.Load()) {
		p.selected.Store(&drivers)
	}
	p.metrics.loops.Set(float64(len(drivers)))
}

// resize starts the loops that are missing, or ends the last one if it is unused.
func (p *loopPool) resize(ctx context.Context) {
	p.updateMutex.Lock()
	defer p.updateMutex.Unlock()
	p.mutex.Lock()
	memberCount := len(p.members)
	neededCount := p.countNeededLoopsLocked()
	last := p.members[memberCount-1]
	isLastUnused := memberCount > neededCount && p.scaledAt-last.usedAt > unusedLoopTimeout
	if isLastUnused {
		p.members = p.members[:memberCount-1]
	}
	p.mutex.Unlock()

	if isLastUnused {
		last.driver.stop()
		last.cancel()
	}
	for index := memberCount; index < neededCount && !p.isStopped; index++ {
		// The only cause is a lack of file descriptors. The next period tries again.
		if p.startLoop(ctx, index) != nil {
			break
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isResizing = false
}

// startLoop adds a loop, which takes reads from its first confirmation on. The caller holds updateMutex.
func (p *loopPool) startLoop(ctx context.Context, index int) error {
	ctx, cancel := context.WithCancel(ctx)
	member := p.newMember(index, cancel)
	options := p.options
	options.StartTime = p.clock.getTime()
	options.OnLeader = func(int) {
		p.updateMember(func() {
			member.hasConfirmed = true
			member.isImpaired = false
		})
	}
	options.OnStatus = func(status loop.Status) {
		p.metrics.addCounts(status)
		p.updateMember(func() {
			member.isImpaired = status.Impairment != ""
			member.readCount = status.ReadCount
			if index == p.scaler.GetCount() {
				p.spareSelectionCount.Store(0)
			}
		})
	}
	if err := member.driver.start(ctx, p.dialer, options); err != nil {
		cancel()
		return err
	}
	if p.routes != nil {
		member.driver.applyUpdate(p.routes)
	}
	p.updateMember(func() { p.members = append(p.members, member) })
	return nil
}

func (p *loopPool) updateMember(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.selectDriversLocked()
}

func (p *loopPool) listMembers() []*poolMember {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.members)
}

func (p *loopPool) applyUpdate(update *genpinv1.PublicationUpdate) {
	p.updateMutex.Lock()
	defer p.updateMutex.Unlock()
	if update.Routes != nil {
		p.routes = &genpinv1.PublicationUpdate{Routes: update.Routes}
	}
	for _, member := range p.listMembers() {
		member.driver.applyUpdate(update)
	}
}

// stop fails all reads, present and future. It may be called again.
func (p *loopPool) stop() {
	p.updateMutex.Lock()
	defer p.updateMutex.Unlock()
	p.isStopped = true
	for _, member := range p.listMembers() {
		member.driver.stop()
	}
}
