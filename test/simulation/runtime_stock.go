//go:build !exactreplay

package simulation

import "runtime/debug"

// configureRuntime cannot seed the stock runtime. It only trades memory for time.
func configureRuntime(uint64) { debug.SetGCPercent(300) }
