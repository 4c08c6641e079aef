package limits

// MaxTransactionBytes follows from the limit of a request, and leaves room in it for a stream's fields.
const MaxTransactionBytes = MaxAppendRequestBytes - MaxNameBytes - MaxSourceCheckpointBytes - MaxSourceStatusBytes - 128
