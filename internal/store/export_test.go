package store

// MaxConcurrentBatches exposes the limit to the external tests.
const MaxConcurrentBatches = maxConcurrentBatches
