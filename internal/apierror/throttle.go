package apierror

// ThrottleMessage is the message of a read that the Go client fails with Overloaded, without sending it.
const ThrottleMessage = "the gateway is refusing this client's reads, so this one was not sent; retry with backoff"
