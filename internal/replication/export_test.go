package replication

// ProbePeers exposes probePeers to the tests that run a group.
var ProbePeers = (*Group).probePeers
