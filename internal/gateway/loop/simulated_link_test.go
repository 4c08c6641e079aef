package loop

// IsReceiving is false because a simulated response arrives all at once.
func (*simulatedLink) IsReceiving() bool { return false }
