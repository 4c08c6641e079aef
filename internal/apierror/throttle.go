package apierror

import "time"

const (
	// ThrottleTimeout is how long after a gateway's refusal the Go client can fail reads without sending them.
	ThrottleTimeout = 500 * time.Millisecond
	// ThrottleMessage is the message of those failures, whose reason is Overloaded.
	ThrottleMessage = "the gateway is refusing this client's reads, so this one was not sent; retry with backoff"
)
