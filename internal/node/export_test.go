package node

// GetMaxAnonymousConnections depends on the process's limit of descriptors.
func GetMaxAnonymousConnections() int { return newAnonymousConnections().maxCount }
