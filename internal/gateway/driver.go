package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/gateway/fanout"
	"github.com/bilmora/genpin/internal/gateway/loop"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire"
)

// clock is the gateway's monotonic clock. It counts suspension, because it times staleness and leases.
type clock struct{ getTime func() time.Duration }

// getEpoch returns the wall time at which getTime was 0.
func (c clock) getEpoch() time.Time { return time.Now().Add(-c.getTime()) }

const (
	// One goroutine writes at most maxSerialMessages to servers, because each write takes tens of microseconds.
	maxSerialMessages   = 6
	maxPooledInboxBytes = 4 << 20
)

// driver gives a loop its time and I/O. The loop has no goroutine. One that has an input runs a step, and then writes
// that step's output itself; if another is running the loop, it leaves the input in the inbox for that one. So no
// goroutine waits for another, and a read changes threads only where it waits for the network.
type driver struct {
	clock clock
	// index selects this driver's element of caller.clients.
	index int
	// overflow takes the reads that are too large for this loop. It is nil if there are none.
	overflow     *driver
	isOverloaded atomic.Bool
	// busyTime is the CPU time of the steps since the loopPool last took it.
	busyTime atomic.Int64
	// largeWork is set for the loop of large reads. Its steps hold that lock, on goroutines of their own.
	largeWork *largeWorkLock
	processor *secondProcessor

	mutex     sync.Mutex
	isRunning bool
	inbox     inbox

	// The remaining fields belong to the goroutine that has set isRunning.
	loop    *loop.Loop
	meter   stepMeter
	taken   inbox
	now     time.Duration
	alarm   wait.Alarm
	alarmAt time.Duration
	output  *stepOutput
}

// inbox holds the inputs that have arrived during a step.
type inbox struct {
	// hasInput is also set by an alarm, which needs only a step.
	hasInput  bool
	responses []response
	// data holds the bytes of responses.
	data  []byte
	reads []submission
	calls []func()
}

type response struct {
	link *loopLink
	size int
	err  error
}

type submission struct {
	result
	arrivedDuringOverload bool
}

// stepOutput is what a step leaves to be done beside the next step.
type stepOutput struct {
	messages  []outgoingMessage
	results   []result
	oversized []result
	receivers []receiver
}

func (o *stepOutput) isEmpty() bool { return len(o.messages)+len(o.results)+len(o.oversized) == 0 }

type outgoingMessage struct {
	link   *link
	buffer mem.Buffer
}

type result struct {
	caller *caller
	read   *read.Read
}

var stepOutputPool = sync.Pool{New: func() any { return new(stepOutput) }}

// start creates the loop, whose links end with ctx. It completes options with the driver's inputs and outputs.
func (d *driver) start(ctx context.Context, dialer *node.Dialer, options loop.Options) error {
	options.Identity.Index = d.index
	options.Deliver = d.addResult
	options.Connect = func(name, address, method string, receive func([]byte, error)) fanout.Link {
		l := &loopLink{driver: d, receive: receive}
		l.link = newLink(ctx, dialer, name, address, method, l.postResponse)
		return l
	}
	d.meter.getThreadTime = wait.GetThreadTime
	d.isRunning = true
	var err error
	if d.alarm, err = wait.NewAlarm(ctx, func() { d.postInput(func(*inbox) {}) }); err != nil {
		return err
	}
	d.output = new(stepOutput)
	d.loop = loop.New(options)
	d.runSteps()
	return nil
}

// stop fails the loop's reads, present and future. It may be called again.
func (d *driver) stop() {
	alarms := make(chan wait.Alarm, 1)
	d.postCall(func() {
		d.loop.Stop()
		alarms <- d.alarm
		d.alarm = nil
	})
	// Close waits for a call of the alarm's function, so it cannot be part of a step.
	if alarm := <-alarms; alarm != nil {
		alarm.Close()
	}
}

// postInput calls add with the mutex held, and then runs the loop unless another goroutine is doing so.
func (d *driver) postInput(add func(*inbox)) {
	d.mutex.Lock()
	add(&d.inbox)
	d.inbox.hasInput = true
	d.mutex.Unlock()
	if d.largeWork == nil {
		d.runPendingSteps()
	} else if d.tryAcquireLoop() {
		go d.runSteps()
	}
}

func (d *driver) runPendingSteps() {
	if d.tryAcquireLoop() {
		d.runSteps()
	}
}

// tryAcquireLoop sets isRunning if the loop has an input and no other goroutine runs it.
func (d *driver) tryAcquireLoop() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isRunning || !d.inbox.hasInput {
		return false
	}
	d.isRunning = true
	return true
}

func (d *driver) postCall(call func()) {
	d.postInput(func(inbox *inbox) { inbox.calls = append(inbox.calls, call) })
}

// runSteps runs steps until one has an output, and writes that. The caller has set isRunning.
func (d *driver) runSteps() {
	if d.largeWork != nil {
		d.largeWork.Lock()
		defer d.largeWork.Unlock()
	}
	output := d.output
	nextOutput := stepOutputPool.Get().(*stepOutput)
	for {
		d.meter.beginStep()
		d.applyInputs()
		wakeAt := d.loop.EndStep()
		endTime := d.clock.getTime()
		d.busyTime.Add(int64(d.meter.endStep(endTime - d.now)))
		d.setAlarm(wakeAt, endTime)
		if d.loop.CountReads() >= surgeReadCount {
			d.processor.request()
		}
		if isOverloaded := d.loop.IsOverloaded(); isOverloaded != d.isOverloaded.Load() {
			d.isOverloaded.Store(isOverloaded)
		}
		d.mutex.Lock()
		hasInput := d.inbox.hasInput
		if hasInput && output.isEmpty() {
			d.mutex.Unlock()
			continue
		}
		d.output = nextOutput
		d.isRunning = false
		d.mutex.Unlock()
		// The loop is not reserved for this goroutine, which may start late: the next input runs it too.
		if hasInput {
			go d.runPendingSteps()
		}
		d.writeOutput(output)
		return
	}
}

func (d *driver) applyInputs() {
	d.mutex.Lock()
	d.taken, d.inbox = d.inbox, d.taken
	d.mutex.Unlock()

	d.now = d.clock.getTime()
	d.loop.BeginStep(d.now)
	data := d.taken.data
	for _, received := range d.taken.responses {
		if !received.link.isClosed {
			received.link.receive(data[:received.size], received.err)
		}
		data = data[received.size:]
	}
	for _, call := range d.taken.calls {
		call()
	}
	for _, submitted := range d.taken.reads {
		d.loop.Submit(submitted.caller.getClient(d.index), submitted.read, submitted.arrivedDuringOverload)
		submitted.caller.recordSubmission()
	}
	d.taken = inbox{
		responses: clearSlice(d.taken.responses),
		data:      wire.Recycle(d.taken.data, maxPooledInboxBytes),
		reads:     clearSlice(d.taken.reads),
		calls:     clearSlice(d.taken.calls),
	}
}

func (d *driver) setAlarm(wakeAt, now time.Duration) {
	if d.alarm != nil && (wakeAt < d.alarmAt || d.alarmAt <= d.now) {
		d.alarmAt = wakeAt
		d.alarm.Set(max(wakeAt-now, time.Microsecond))
	}
}

// writeOutput does not block on any socket.
func (d *driver) writeOutput(output *stepOutput) {
	messages := output.messages
	for ; len(messages) > maxSerialMessages; messages = messages[maxSerialMessages:] {
		go sendMessages(slices.Clone(messages[:maxSerialMessages]))
	}
	sendMessages(messages)
	for _, finished := range output.results {
		if receiver := finished.caller.receiver; receiver.addResult(finished.read) {
			output.receivers = append(output.receivers, receiver)
		}
	}
	for _, receiver := range output.receivers {
		receiver.flushResults()
	}
	for _, oversized := range output.oversized {
		oversized.read.Err = nil
		d.processor.request()
		d.overflow.submitReads(oversized.caller, d.overflow.isOverloaded.Load(), oversized.read)
	}
	*output = stepOutput{
		messages:  clearSlice(output.messages),
		results:   clearSlice(output.results),
		oversized: clearSlice(output.oversized),
		receivers: clearSlice(output.receivers),
	}
	stepOutputPool.Put(output)
}

func sendMessages(messages []outgoingMessage) {
	for _, message := range messages {
		message.link.send(message.buffer)
	}
}

// clearSlice returns values with length 0, and without references.
func clearSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}

// addResult runs inside a step.
func (d *driver) addResult(owner any, r *read.Read) {
	c := owner.(*caller)
	if r.Err == read.ErrOversized {
		d.output.oversized = append(d.output.oversized, result{caller: c, read: r})
		return
	}
	r.PrefetchResults()
	r.UnsentBytes = r.GetRetainedBytes()
	c.unsent.acquireBytes(c, r.UnsentBytes)
	d.output.results = append(d.output.results, result{caller: c, read: r})
}

// submitReads does not retain the slice.
func (d *driver) submitReads(c *caller, arrivedDuringOverload bool, reads ...*read.Read) {
	c.inboxCount.Add(int64(len(reads)))
	d.postInput(func(inbox *inbox) {
		for _, r := range reads {
			inbox.reads = append(inbox.reads, submission{result{caller: c, read: r}, arrivedDuringOverload})
		}
	})
}

func (d *driver) applyUpdate(update *genpinv1.PublicationUpdate) {
	d.postCall(func() { d.loop.ApplyUpdate(update) })
}

// loopLink is the loop's side of a link. Send and Close run inside steps.
type loopLink struct {
	driver   *driver
	link     *link
	receive  func(response []byte, err error)
	isClosed bool
}

func (l *loopLink) Send(message []byte) {
	output := l.driver.output
	output.messages = append(output.messages, outgoingMessage{link: l.link, buffer: mem.Copy(message, direct.BufferPool)})
}

func (l *loopLink) Close() {
	l.isClosed = true
	l.link.close()
}

func (l *loopLink) postResponse(encoded []byte, err error) {
	l.driver.postInput(func(inbox *inbox) {
		inbox.responses = append(inbox.responses, response{link: l, size: len(encoded), err: err})
		inbox.data = append(inbox.data, encoded...)
	})
}
