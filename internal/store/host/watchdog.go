package host

const (
	// A subscription is abandoned after 200 to 300 ms of silence or lag.
	minTimeoutTicks = 2
	// Each expiry doubles the timeout up to maxTimeoutTicks, so that a response which takes longer to build still arrives.
	maxTimeoutTicks = 64
	// The timeout is halved after each recoveryTicks without an expiry.
	recoveryTicks = 30
	// slowTimeoutTicks applies where responses are large, or where there is no other node to move to.
	slowTimeoutTicks = 10
	// catchUpGenerations is the distance from its node's head at which a subscription reads large responses.
	catchUpGenerations = 100
	// After maxLaggingCalls have been abandoned at one generation, which gives the other nodes of a set their turn, the
	// links are taken to be slow, and a call lasts while its response arrives at half of referenceRate or more.
	maxLaggingCalls = 2
)

// subscriptionProgress describes the current call of a subscription.
type subscriptionProgress struct {
	// byteCount includes the bytes of an incomplete response, which responseCount does not count.
	byteCount, responseCount uint64
	// through is the newest generation received, and nodeHead the newest that the sending node knows.
	through, nodeHead uint64
	// wasBlocked reports that the subscriber waited for the applier at some time since the previous tick.
	wasBlocked bool
}

// watchdog decides when to abandon an outbox node. It is a pure state machine that is driven by ticks.
type watchdog struct {
	hasAlternative bool

	timeoutTicks, healthyTicks int
	previous                   subscriptionProgress
	silentTicks                int
	// lagTicks counts the ticks since lagTarget was known to exist and had not been received.
	lagTarget uint64
	lagTicks  int
	// laggingCallCount calls have been abandoned as behind at laggingGeneration.
	laggingGeneration uint64
	laggingCallCount  int
	// referenceRate is the highest mean rate of those calls, in bytes per tick. Each further one halves it, so that a
	// rate which no link reaches again cannot end all calls.
	referenceRate uint64
	// transferBytes of the incomplete response have arrived in transferTicks.
	transferBytes, transferTicks uint64
	// acceptedProbeBytes arrived in the latest probe that restarted the transfer after laggingGeneration.
	acceptedProbeBytes uint64
}

// acceptProbe reports whether the transfer should restart on a node that sent probeBytes while the current one sent currentBytes.
// Each restart of one transfer needs twice the bytes of the previous one, so links that are fast only at first cannot restart it for ever.
func (w *watchdog) acceptProbe(probeBytes, currentBytes uint64) bool {
	if probeBytes <= max(minProbeRatio*currentBytes, 2*w.acceptedProbeBytes) {
		return false
	}
	w.acceptedProbeBytes = probeBytes
	return true
}

// restartCall must be called when a new call begins.
func (w *watchdog) restartCall() {
	// The first tick of a call may come at once, so it does not count.
	w.previous, w.silentTicks, w.lagTarget, w.lagTicks = subscriptionProgress{}, -1, 0, 0
	w.transferBytes, w.transferTicks = 0, 0
}

// observeTick returns why the call must be abandoned, or "". clusterHead is the newest generation that the
// coordinator knows of.
func (w *watchdog) observeTick(progress subscriptionProgress, clusterHead uint64) (cause string) {
	hasResponse := progress.responseCount != w.previous.responseCount
	rate := progress.byteCount - w.previous.byteCount
	isReceiving := !hasResponse && rate > 0
	if hasResponse {
		w.transferBytes, w.transferTicks = 0, 0
	} else if isReceiving {
		w.transferBytes, w.transferTicks = w.transferBytes+rate, w.transferTicks+1
	}
	if w.silentTicks++; progress.wasBlocked || hasResponse || isReceiving {
		w.silentTicks = 0
	}
	if progress.through != w.laggingGeneration {
		w.laggingGeneration, w.laggingCallCount, w.referenceRate = progress.through, 0, 0
		w.acceptedProbeBytes = 0
	}
	isOnSlowLink := isReceiving && w.laggingCallCount >= maxLaggingCalls && rate >= w.referenceRate/2
	isCatchingUp := progress.through > w.previous.through && progress.nodeHead >= w.lagTarget
	if w.lagTicks++; progress.wasBlocked || progress.through >= w.lagTarget || isCatchingUp || isOnSlowLink {
		w.lagTarget, w.lagTicks = clusterHead, 0
	}
	w.previous = progress

	w.timeoutTicks = max(w.timeoutTicks, minTimeoutTicks)
	timeoutTicks := w.timeoutTicks
	if !w.hasAlternative || progress.nodeHead > progress.through+catchUpGenerations {
		timeoutTicks = max(timeoutTicks, slowTimeoutTicks)
	}
	switch {
	case w.silentTicks >= timeoutTicks:
		cause = "silent"
	case w.lagTicks >= timeoutTicks && w.hasAlternative:
		cause = "behind"
		w.laggingCallCount++
		w.referenceRate = max(w.referenceRate/2, w.transferBytes/max(w.transferTicks, 1))
	}
	if w.healthyTicks++; cause != "" {
		w.timeoutTicks, w.healthyTicks = min(2*w.timeoutTicks, maxTimeoutTicks), 0
	} else if isReceiving {
		// A shorter timeout could end the transfer at a gap between its bytes.
		w.healthyTicks--
	} else if w.healthyTicks >= max(recoveryTicks, 2*w.timeoutTicks) {
		w.timeoutTicks, w.healthyTicks = w.timeoutTicks/2, 0
	}
	return cause
}
