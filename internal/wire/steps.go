package wire

import "runtime"

// AppendInSteps appends data in steps, because one long copy cannot be preempted and would hold up the
// garbage collector, and with it Raft's heartbeats.
func AppendInSteps(output, data []byte) []byte {
	const stepBytes = 256 << 10
	for ; len(data) > stepBytes; data = data[stepBytes:] {
		output = append(output, data[:stepBytes]...)
		runtime.Gosched()
	}
	return append(output, data...)
}
