package storewire

// The fields of StoreReadRequest and StoreReadResponse with which a host answers a request in parts.
const (
	RequestAcceptsParts      = 6
	ResponsePostponedQueries = 9
)
