package main

import (
	"time"

	"github.com/bilmora/genpin/test/audit/history"
)

const (
	checkForbidden = "token limits: no call outside a token's streams and groups succeeds"
	checkPermitted = "token limits: no call within them is denied"
	checkReadRate  = "token limits: a gateway answers at most reads_per_second, over 10 s with 2 s of bursts"
)

// checkTokenLimits leaves it to checkContents that the marker of a forbidden append does not exist.
func (c *checker) checkTokenLimits(calls []*history.Call) {
	// A gateway allows a burst of one second, and another after its restart.
	const window, burstDuration = 10 * time.Second, 2 * time.Second
	const maxReadCount = int(teamReadsPerSecond * (window + burstDuration) / time.Second)
	answeredReads := map[string][]*history.Call{}
	for _, call := range calls {
		switch call.Method {
		case forbiddenOpenStream, forbiddenAppend, forbiddenRead:
			c.require(checkForbidden, call.Error != nil, "%s succeeded on %s at %v", call.Method, call.Node, call.Sent)
		case teamOpenStream, teamAppend, teamRead:
			isDenied := call.Error != nil && (call.Error.Reason == "PERMISSION_DENIED" || call.Error.Reason == "UNAUTHENTICATED")
			c.require(checkPermitted, !isDenied, "%s on %s at %v: %v", call.Method, call.Node, call.Sent, call.Error)
		}
		if call.Method == teamRead && call.Error == nil {
			earlier := answeredReads[call.Node]
			isWithinRate := len(earlier) < maxReadCount || call.Received-earlier[len(earlier)-maxReadCount].Sent >= window
			c.require(checkReadRate, isWithinRate, "%s has answered over %d reads in %v at %v", call.Node, maxReadCount, window, call.Received)
			answeredReads[call.Node] = append(earlier, call)
		}
	}
}
